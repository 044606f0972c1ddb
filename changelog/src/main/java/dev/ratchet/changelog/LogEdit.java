package dev.ratchet.changelog;

import dev.ratchet.history.ValueChange;
import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import dev.ratchet.schema.AttributeType;
import dev.ratchet.security.access.ReadAccess;
import dev.ratchet.state.change.EntryId;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;

/** What a {@link LogRecord} does to one attribute. */
public record LogEdit(Verb verb, String attribute, List<Value> values) {
  /** The order is part of the format. */
  public enum Verb {
    ADD,
    DELETE,
    REPLACE
  }

  /** A value as clients see it, and the entry that it names or {@link EntryId#NONE}. */
  @SuppressWarnings("ArrayRecordComponent") // They are never compared.
  public record Value(byte[] bytes, long entry) {
    public static Value plain(byte[] bytes) {
      return new Value(bytes, EntryId.NONE);
    }
  }

  private static final List<Verb> VERBS = List.of(Verb.values());

  /** The log has no secret, and nothing that only servers write. */
  public static boolean covers(AttributeType type) {
    return type.userModifiable() && !ReadAccess.secret(type);
  }

  /** The edits of one attribute in an event, with its values as {@code shown}. */
  static List<LogEdit> of(ValueChange change, Function<byte[], Value> shown) {
    List<Value> after = change.after().stream().map(shown).toList();
    return switch (change.form()) {
      case SECRET -> List.of();
      case REPLACED, REPLACED_UNKNOWN ->
          List.of(new LogEdit(Verb.REPLACE, change.attribute(), after));
      case EDITED, RELISTED ->
          difference(change.attribute(), change.before().stream().map(shown).toList(), after);
    };
  }

  static List<LogEdit> difference(String attribute, List<Value> removed, List<Value> added) {
    return Stream.of(
            new LogEdit(Verb.DELETE, attribute, removed), new LogEdit(Verb.ADD, attribute, added))
        .filter(edit -> !edit.values.isEmpty())
        .toList();
  }

  int weight() {
    return attribute.length() + values.stream().mapToInt(value -> 8 + value.bytes.length).sum();
  }

  static LogEdit read(ByteReader in) {
    return new LogEdit(
        VERBS.get(in.varInt()),
        in.text(),
        in.list(from -> new Value(from.bytes(), from.varLong())));
  }

  void write(ByteWriter out) {
    out.varLong(VERBS.indexOf(verb))
        .text(attribute)
        .list(values, (value, to) -> to.bytes(value.bytes).varLong(value.entry));
  }
}
