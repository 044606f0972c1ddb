package dev.ratchet.changelog;

import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import dev.ratchet.security.policy.ReadRules;
import dev.ratchet.state.change.EntryId;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * What one number stands for, before any caller's rights are applied.
 *
 * @param name the entry's DN just before
 * @param laterName the DN that a rename gives it. An add or a modify has one if its values were
 *     read only after the entry had moved there.
 * @param scopes the {@link ReadRules#scopesDigest} of the rules that can judge its names
 */
public record LogRecord(
    Kind kind,
    long entry,
    UUID uuid,
    long millis,
    String name,
    @Nullable String laterName,
    List<LogEdit> edits,
    long scopes) {
  /** No rules can judge the names, since a scope's own name was changing. */
  static final long UNSETTLED = 0;

  /** The order is part of the format. */
  public enum Kind {
    ADD,
    MODIFY,
    DELETE,
    /** A rename or move that removes the values of the old RDN. */
    RENAME,
    RENAME_KEEPING_VALUES,
    /** The rights of the accounts that it {@link #concerns} may have changed. */
    RIGHTS;

    public boolean edits() {
      return this == ADD || this == MODIFY;
    }
  }

  private static final List<Kind> KINDS = List.of(Kind.values());

  /** Without any accounts it concerns all. */
  static LogRecord ofRights(long millis, Set<Long> accounts) {
    List<LogEdit.Value> ids =
        accounts.stream().map(id -> new LogEdit.Value(new byte[0], id)).toList();
    List<LogEdit> edits = List.of(new LogEdit(LogEdit.Verb.REPLACE, "", ids));
    return new LogRecord(
        Kind.RIGHTS, EntryId.NONE, new UUID(0, 0), millis, "", null, edits, UNSETTLED);
  }

  /** For a record of {@link Kind#RIGHTS}. */
  public boolean concerns(long account) {
    List<LogEdit.Value> ids = edits.getFirst().values();
    return ids.isEmpty() || ids.stream().anyMatch(id -> id.entry() == account);
  }

  public LogRecord with(List<LogEdit> other) {
    return new LogRecord(kind, entry, uuid, millis, name, laterName, other, scopes);
  }

  LogRecord asModify(List<LogEdit> other) {
    return new LogRecord(Kind.MODIFY, entry, uuid, millis, name, laterName, other, scopes);
  }

  LogRecord under(long other) {
    return new LogRecord(kind, entry, uuid, millis, name, laterName, edits, other);
  }

  int weight() {
    return 64 + 2 * name.length() + edits.stream().mapToInt(LogEdit::weight).sum();
  }

  static LogRecord read(ByteReader in) {
    return new LogRecord(
        KINDS.get(in.varInt()),
        in.varLong(),
        new UUID(in.fixed64(), in.fixed64()),
        in.varLong(),
        in.text(),
        in.flag() ? in.text() : null,
        in.list(LogEdit::read),
        in.fixed64());
  }

  void write(ByteWriter out) {
    out.varLong(KINDS.indexOf(kind))
        .varLong(entry)
        .fixed64(uuid.getMostSignificantBits())
        .fixed64(uuid.getLeastSignificantBits())
        .varLong(millis)
        .text(name)
        .flag(laterName != null);
    if (laterName != null) {
      out.text(laterName);
    }
    out.list(edits, LogEdit::write).fixed64(scopes);
  }
}
