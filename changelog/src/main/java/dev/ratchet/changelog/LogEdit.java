package dev.ratchet.changelog;

import dev.ratchet.history.ValueChange;
import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import dev.ratchet.schema.Attr;
import dev.ratchet.schema.AttributeType;
import dev.ratchet.schema.Schema;
import dev.ratchet.security.access.ReadAccess;
import dev.ratchet.state.change.EntryId;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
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

    int weight() {
      return 8 + bytes.length;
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

  /** Keeps an {@link Item} from taking its event's values of the attribute. No client sees it. */
  static LogEdit none(String attribute) {
    return new LogEdit(Verb.ADD, attribute, List.of());
  }

  static List<LogEdit> asAdds(List<LogEdit> edits) {
    return edits.stream().map(edit -> new LogEdit(Verb.ADD, edit.attribute, edit.values)).toList();
  }

  static List<LogEdit> difference(String attribute, List<Value> removed, List<Value> added) {
    return Stream.of(
            new LogEdit(Verb.DELETE, attribute, removed), new LogEdit(Verb.ADD, attribute, added))
        .filter(edit -> !edit.values.isEmpty())
        .toList();
  }

  /** Under the names that a search gives, each of which may stand for several stored ones. */
  public static List<LogEdit> asSent(List<LogEdit> edits, Schema schema) {
    Map<Attr, List<LogEdit>> byAttr = new LinkedHashMap<>();
    for (LogEdit edit : edits) {
      if (edit.verb == Verb.REPLACE || !edit.values.isEmpty()) {
        byAttr
            .computeIfAbsent(schema.attr(edit.attribute).asSent(), _ -> new ArrayList<>(1))
            .add(edit);
      }
    }
    List<LogEdit> sent = new ArrayList<>(edits.size());
    byAttr.forEach((attr, all) -> {
      for (Verb verb : List.of(Verb.REPLACE, Verb.DELETE, Verb.ADD)) {
        all.stream()
            .filter(edit -> edit.verb == verb)
            .map(LogEdit::values)
            .reduce(LogEdit::union)
            .ifPresent(values -> sent.add(new LogEdit(verb, attr.name(), values)));
      }
    });
    return sent;
  }

  private static List<Value> union(List<Value> some, List<Value> others) {
    Set<ByteBuffer> seen = new HashSet<>();
    return Stream.concat(some.stream(), others.stream())
        .filter(value -> seen.add(ByteBuffer.wrap(value.bytes)))
        .toList();
  }

  int weight() {
    return attribute.length() + values.stream().mapToInt(Value::weight).sum();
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
