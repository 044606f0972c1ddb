package dev.ratchet.changelog;

import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * What one number stands for, before any caller's rights are applied.
 *
 * @param name the entry's name just before
 * @param newName null unless the entry gets another
 */
public record LogRecord(
    Kind kind,
    long entry,
    UUID uuid,
    long millis,
    Where name,
    @Nullable Where newName,
    List<LogEdit> edits) {
  /** A DN, and the entry that it lay directly below. Read rules follow that through its renames. */
  public record Where(String dn, long parent) {
    private static Where read(ByteReader in) {
      return new Where(in.text(), in.varLong());
    }

    private void write(ByteWriter out) {
      out.text(dn).varLong(parent);
    }
  }

  /** The order is part of the format. */
  public enum Kind {
    ADD,
    MODIFY,
    DELETE,
    /** A rename or move that removes the values of the old RDN. */
    RENAME,
    RENAME_KEEPING_VALUES,
    /** A read rule has changed. It tells of no entry. */
    RULES
  }

  private static final List<Kind> KINDS = List.of(Kind.values());

  LogRecord with(List<LogEdit> other) {
    return new LogRecord(kind, entry, uuid, millis, name, newName, other);
  }

  int weight() {
    return 64 + 2 * name.dn.length() + edits.stream().mapToInt(LogEdit::weight).sum();
  }

  static LogRecord read(ByteReader in) {
    return new LogRecord(
        KINDS.get(in.varInt()),
        in.varLong(),
        new UUID(in.fixed64(), in.fixed64()),
        in.varLong(),
        Where.read(in),
        in.flag() ? Where.read(in) : null,
        in.list(LogEdit::read));
  }

  void write(ByteWriter out) {
    out.varLong(KINDS.indexOf(kind))
        .varLong(entry)
        .fixed64(uuid.getMostSignificantBits())
        .fixed64(uuid.getLeastSignificantBits())
        .varLong(millis);
    name.write(out);
    out.flag(newName != null);
    if (newName != null) {
      newName.write(out);
    }
    out.list(edits, LogEdit::write);
  }
}
