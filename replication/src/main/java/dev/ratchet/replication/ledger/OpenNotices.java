package dev.ratchet.replication.ledger;

import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import dev.ratchet.model.WriteNotice;
import dev.ratchet.replication.record.Control;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** The last word of the highest owner on the conditional writes that are under way. */
public final class OpenNotices {
  private Control.@Nullable Notices latest;
  private BiConsumer<Control.@Nullable Notices, Control.Notices> listener = (_, _) -> {};

  public List<WriteNotice> all() {
    return latest == null ? List.of() : latest.open();
  }

  public Control.@Nullable Notices latest() {
    return latest;
  }

  /** The listener gets the record that counted so far, and the one that replaces it. */
  public void listen(BiConsumer<Control.@Nullable Notices, Control.Notices> onRecord) {
    listener = onRecord;
  }

  void add(Control.Notices record) {
    if (latest == null || !latest.claim().beats(record.claim())) {
      listener.accept(latest, record);
      latest = record;
    }
  }

  void clear() {
    latest = null;
  }

  void write(ByteWriter out) {
    out.flag(latest != null);
    if (latest != null) {
      out.bytes(latest.encode());
    }
  }

  void read(ByteReader in) {
    latest = in.flag() ? (Control.Notices) Control.decode(in.bytes()) : null;
  }
}
