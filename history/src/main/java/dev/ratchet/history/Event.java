package dev.ratchet.history;

import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import dev.ratchet.model.RunId;
import dev.ratchet.model.Stamp;
import dev.ratchet.state.change.Author;
import dev.ratchet.state.change.Name;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one change did to one entry.
 *
 * @param oldName null unless it is a rename, or an undelete with edits
 * @param newName null unless it is one of those, or an add
 */
public record Event(
    long entry,
    Stamp stamp,
    Author author,
    String server,
    Kind kind,
    @Nullable Name oldName,
    @Nullable Name newName,
    List<ValueChange> values) {
  /** The order is part of the format. */
  public enum Kind {
    ADD,
    MODIFY,
    RENAME,
    DELETE,
    UNDELETE,
    /** It joined or left a group, whose own event says the same. */
    MEMBERSHIP,
    /**
     * An undo begins. Only cn=config has these, from format 6 on. The author's command has the
     * span.
     */
    UNDO,
    /** A step of the change log, from format 6 on. No query or scan gives one. */
    CUT
  }

  private static final List<Kind> KINDS = List.of(Kind.values());

  public Event with(List<ValueChange> others) {
    return new Event(entry, stamp, author, server, kind, oldName, newName, others);
  }

  /** Reads what {@link #writeBody} wrote. */
  static Event readBody(long entry, RunId origin, long originUsn, ByteReader in) {
    long time = in.varLong();
    return new Event(
        entry,
        new Stamp(time + in.signedVarLong(), time, origin, originUsn),
        Author.read(in),
        in.text(),
        KINDS.get(in.varInt()),
        in.flag() ? Name.read(in) : null,
        in.flag() ? Name.read(in) : null,
        in.list(ValueChange::read));
  }

  /** All but what its key in a store says. */
  ByteWriter writeBody(ByteWriter out) {
    author.write(
        out.varLong(stamp.timeMillis()).signedVarLong(stamp.version() - stamp.timeMillis()));
    out.text(server).varLong(KINDS.indexOf(kind));
    writeName(oldName, out);
    writeName(newName, out);
    return out.list(values, ValueChange::write);
  }

  private static void writeName(@Nullable Name name, ByteWriter out) {
    out.flag(name != null);
    if (name != null) {
      name.write(out);
    }
  }

  static Event read(ByteReader in) {
    return readBody(in.varLong(), RunId.read(in), in.varLong(), in);
  }

  void write(ByteWriter out) {
    stamp.origin().write(out.varLong(entry));
    writeBody(out.varLong(stamp.originUsn()));
  }
}
