package dev.ratchet.changelog;

import dev.ratchet.history.Event;
import dev.ratchet.history.ValueChange;
import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import dev.ratchet.model.RunId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;

/**
 * A {@link LogRecord} as a {@link Cut} stores it.
 *
 * @param record has only the edits that name entries, if the history has the others
 * @param usn of the change whose event has the other edits, or 0
 */
record Item(LogRecord record, RunId origin, long usn) {
  static Item whole(LogRecord record) {
    return new Item(record, RunId.IMPORT, 0);
  }

  Item under(long scopes) {
    return new Item(record.under(scopes), origin, usn);
  }

  /** Adds the event's edits of the attributes that the item lacks. */
  LogRecord completedBy(Event event) {
    List<LogEdit> edits = new ArrayList<>();
    for (ValueChange change : event.values()) {
      if (record.edits().stream().noneMatch(own -> own.attribute().equals(change.attribute()))) {
        edits.addAll(LogEdit.of(change, LogEdit.Value::plain));
      }
    }
    edits.addAll(record.edits());
    return record.with(edits);
  }

  /** In lists of about that many bytes, of which there is at least one. No value is divided. */
  static List<List<Item>> inParts(List<Item> items, int bytes) {
    return groups(
        items.stream().flatMap(item -> item.divided(bytes)).toList(),
        item -> item.record.weight(),
        bytes);
  }

  /** The first has all the attributes, and modifies bring the values that it has no room for. */
  private Stream<Item> divided(int bytes) {
    if (record.weight() <= bytes || !record.kind().edits()) {
      return Stream.of(this);
    }
    List<LogEdit> pieces = new ArrayList<>();
    for (LogEdit edit : record.edits()) {
      LogEdit.Verb verb = edit.verb();
      for (List<LogEdit.Value> values : groups(edit.values(), LogEdit.Value::weight, bytes)) {
        pieces.add(new LogEdit(verb, edit.attribute(), values));
        verb = verb == LogEdit.Verb.REPLACE ? LogEdit.Verb.ADD : verb;
      }
    }
    // An add needs its classes, and so begins with what is small.
    boolean isAdd = record.kind() == LogRecord.Kind.ADD;
    pieces.sort(Comparator.comparingInt(edit -> isAdd ? edit.weight() : 0));
    List<List<LogEdit>> edits = groups(pieces, LogEdit::weight, bytes);
    List<LogEdit> first = new ArrayList<>(edits.getFirst());
    record.edits().forEach(edit -> first.add(LogEdit.none(edit.attribute())));
    return Stream.concat(
        Stream.of(new Item(record.with(first), origin, usn)),
        edits.stream()
            .skip(1)
            .map(more -> whole(record.asModify(isAdd ? LogEdit.asAdds(more) : more))));
  }

  private static <T> List<List<T>> groups(List<T> all, ToIntFunction<T> weight, int bytes) {
    List<List<T>> groups = new ArrayList<>(List.of(new ArrayList<>()));
    long held = 0;
    for (T each : all) {
      int more = weight.applyAsInt(each);
      if (held > 0 && held + more > bytes) {
        groups.add(new ArrayList<>());
        held = 0;
      }
      groups.getLast().add(each);
      held += more;
    }
    return groups;
  }

  static Item read(ByteReader in) {
    return new Item(LogRecord.read(in), RunId.read(in), in.varLong());
  }

  void write(ByteWriter out) {
    record.write(out);
    origin.write(out);
    out.varLong(usn);
  }
}
