package dev.ratchet.reconcile.undo;

import dev.ratchet.history.Event;
import dev.ratchet.history.Gap;
import dev.ratchet.history.History;
import dev.ratchet.history.Query;
import dev.ratchet.history.ValueChange;
import dev.ratchet.model.RunId;
import dev.ratchet.model.Stamp;
import dev.ratchet.schema.Schema;
import dev.ratchet.schema.Types;
import dev.ratchet.state.change.MemberKind;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Reads the events that bear on the undo of an entry, with each attribute's present name. */
record EntryEvents(History history, Query undone, Schema schema) {
  static boolean precedes(Stamp stamp, Query undone) {
    return stamp.timeMillis() < undone.sinceMillis() || stamp.origin().equals(RunId.IMPORT);
  }

  /** A new list of those from the start of the undone span on. */
  List<Event> since(long entry) {
    List<Event> events = new ArrayList<>();
    var _ =
        history.forEach(
            new Query(entry, null, undone.sinceMillis(), Long.MAX_VALUE, ""),
            event -> events.add(with(event, _ -> true)));
    return events;
  }

  /**
   * The earlier changes of what the author has written, which the author's server may not have
   * seen. Those before a gap say nothing, since they may have been overwritten in it. Nor do those
   * up to an earlier undo, whose backdated stamp may sort before what it undid.
   */
  List<Event> before(long entry, List<Event> later) {
    Set<String> written =
        later.stream()
            .filter(event -> EntryPast.isUndone(event, undone))
            .filter(event -> event.kind() == Event.Kind.MODIFY || event.kind() == Event.Kind.RENAME)
            .flatMap(event -> event.values().stream())
            .filter(change -> change.form() != ValueChange.Form.SECRET)
            .map(ValueChange::attribute)
            // Spent ends are cleared away without an event.
            .filter(attribute -> !attribute.equals(Types.MEMBER_END.name()))
            .collect(Collectors.toSet());
    if (written.isEmpty() || undone.sinceMillis() == 0) {
      return List.of();
    }
    List<Event> events = new ArrayList<>();
    List<Gap> gaps =
        history.forEach(
            new Query(entry, null, 0, undone.sinceMillis() - 1, ""),
            event -> {
              Event part = with(event, written::contains);
              if (!part.values().isEmpty()
                  || event.kind() == Event.Kind.RENAME
                  || event.kind() == Event.Kind.UNDELETE) {
                events.add(part);
              }
            });
    long lastGap = gaps.stream().mapToLong(Gap::toMillis).max().orElse(0);
    long lastUndo =
        events.stream()
            .filter(event -> UndoSpan.of(event.author().command()) != null)
            .mapToLong(event -> event.stamp().timeMillis())
            .max()
            .orElse(-1);
    events.removeIf(event -> event.stamp().timeMillis() < Math.max(lastGap, lastUndo + 1));
    return withoutRivals(events, later);
  }

  /** See {@link FoundValues}. Members have no rivals, since they merge one by one. */
  private List<Event> withoutRivals(List<Event> earlier, List<Event> later) {
    Map<String, FoundValues> found = new HashMap<>();
    later.stream()
        .filter(event -> EntryPast.isUndone(event, undone))
        .sorted(Comparator.comparing(Event::stamp))
        .flatMap(event -> event.values().stream())
        .filter(change -> MemberKind.of(change.attribute()) == null)
        .forEach(change -> found.computeIfAbsent(change.attribute(), _ -> new FoundValues(change)));
    List<Event> byStamp = earlier.stream().sorted(Comparator.comparing(Event::stamp)).toList();
    for (Event event : byStamp) {
      for (ValueChange change : event.values()) {
        if (found.get(change.attribute()) instanceof FoundValues values) {
          values.follow(event.stamp(), change);
        }
      }
    }
    return byStamp.stream()
        .map(event ->
            with(
                event,
                name ->
                    !(found.get(name) instanceof FoundValues values)
                        || values.counts(event.stamp())))
        .toList();
  }

  private Event with(Event event, Predicate<String> wanted) {
    Map<String, ValueChange> changes = new LinkedHashMap<>();
    for (ValueChange change : event.values()) {
      String name = schema.attr(change.attribute()).name();
      if (wanted.test(name)) {
        changes.merge(
            name,
            new ValueChange(name, change.form(), change.before(), change.after()),
            EntryEvents::joined);
      }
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
        Stream.concat(one.after().stream(), other.after().stream()).toList());
  }
}
