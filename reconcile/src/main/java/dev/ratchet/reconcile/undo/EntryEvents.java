package dev.ratchet.reconcile.undo;

import dev.ratchet.history.Event;
import dev.ratchet.history.Gap;
import dev.ratchet.history.History;
import dev.ratchet.history.Query;
import dev.ratchet.history.ValueChange;
import dev.ratchet.model.RunId;
import dev.ratchet.model.Stamp;
import dev.ratchet.schema.Schema;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * One entry's events, oldest first and with each attribute's present name.
 *
 * @param gapEndMillis the end of the last gap among or after them, or 0
 */
record EntryEvents(List<Event> all, VoidChanges voids, long gapEndMillis) {
  /**
   * An undo and a server give their writes the least versions that will do, but know all before.
   */
  private static final Comparator<Event> OLDEST_FIRST =
      Comparator.comparingLong((Event event) ->
              UndoSpan.isOfUndo(event) || event.author().isServer()
                  ? Math.max(event.stamp().version(), event.stamp().timeMillis())
                  : event.stamp().version())
          .thenComparing(Event::stamp);

  /** What lies before a gap that ended by {@code sinceMillis} may have been overwritten in it. */
  static EntryEvents read(
      History history, long entry, Schema schema, VoidChanges voids, long sinceMillis) {
    List<Event> events = new ArrayList<>();
    List<Gap> gaps =
        history.forEach(
            new Query(entry, null, 0, Long.MAX_VALUE, ""),
            event -> events.add(withPresentNames(event, schema)));
    VoidChanges known = voids.knowing(events);
    long gapEndMillis = 0;
    for (Gap gap : gaps) {
      if (gap.toMillis() < sinceMillis) {
        events.removeIf(event -> event.stamp().timeMillis() < gap.toMillis());
      } else {
        gapEndMillis = Math.max(gapEndMillis, gap.toMillis());
      }
    }
    events.sort(OLDEST_FIRST);
    return new EntryEvents(events, known, gapEndMillis);
  }

  static boolean precedes(Stamp stamp, long sinceMillis) {
    return stamp.timeMillis() < sinceMillis || stamp.origin().equals(RunId.IMPORT);
  }

  boolean isVoid(Event event) {
    return voids.test(event);
  }

  boolean mayLackChangesAfter(Event event) {
    return gapEndMillis >= event.stamp().timeMillis();
  }

  private static Event withPresentNames(Event event, Schema schema) {
    Map<String, ValueChange> changes = new LinkedHashMap<>();
    for (ValueChange change : event.values()) {
      String name = schema.attr(change.attribute()).name();
      changes.merge(
          name,
          new ValueChange(name, change.form(), change.before(), change.after(), change.detail()),
          EntryEvents::joined);
    }
    return new Event(
        event.entry(),
        event.stamp(),
        event.author(),
        event.server(),
        event.kind(),
        event.oldName(),
        event.newName(),
        List.copyOf(changes.values()));
  }

  /** The first write under a new name also empties the old one. */
  private static ValueChange joined(ValueChange one, ValueChange other) {
    return new ValueChange(
        one.attribute(),
        Collections.max(List.of(one.form(), other.form())),
        Stream.concat(one.before().stream(), other.before().stream()).toList(),
        Stream.concat(one.after().stream(), other.after().stream()).toList(),
        other.detail());
  }
}
