package dev.ratchet.reconcile.undo;

import dev.ratchet.history.Event;
import dev.ratchet.history.ValueChange;
import dev.ratchet.model.Stamp;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Puts an entry's events in the order in which servers merge them. That is the order of stamps, but
 * an undo's write only passes the versions of the edits that it takes back, which can be far below
 * that of their change. So it goes directly behind that change.
 */
final class ReplayOrder {
  /** {@code behind} counts the steps from the event that has the stamp {@code anchor}. */
  private record Placed(Event event, Stamp anchor, int behind) {}

  private static final Comparator<Placed> BY_PLACE =
      Comparator.comparing(Placed::anchor).thenComparingInt(Placed::behind);

  private ReplayOrder() {}

  static List<Event> of(List<Event> events, Function<String, Meanings> meanings) {
    List<Event> byStamp = events.stream().sorted(Comparator.comparing(Event::stamp)).toList();
    if (events.stream().allMatch(event -> UndoSpan.of(event.author().command()) == null)) {
      return byStamp;
    }
    List<Event> byTime = new ArrayList<>(byStamp);
    byTime.sort(Comparator.comparingLong(event -> event.stamp().timeMillis()));
    Map<Object, List<Placed>> writers = new HashMap<>();
    List<Placed> all = new ArrayList<>(events.size());
    for (Event event : byTime) {
      List<List<Placed>> earlier =
          merging(event, meanings)
              .distinct()
              .map(part -> writers.computeIfAbsent(part, _ -> new ArrayList<>(2)))
              .toList();
      Placed placed = place(event, earlier);
      earlier.forEach(list -> list.add(placed));
      all.add(placed);
    }
    return all.stream().sorted(BY_PLACE).map(Placed::event).toList();
  }

  private static Placed place(Event event, List<List<Placed>> earlier) {
    Placed own = new Placed(event, event.stamp(), 0);
    if (!(UndoSpan.of(event.author().command()) instanceof UndoSpan span)) {
      return own;
    }
    return earlier.stream()
        .flatMap(List::stream)
        .filter(other -> span.takesBack(other.event) && BY_PLACE.compare(other, own) > 0)
        .max(BY_PLACE)
        .map(last -> new Placed(event, last.anchor, last.behind + 1))
        .orElse(own);
  }

  /** What it writes that has a version of its own: each attribute, and each member. */
  private static Stream<Object> merging(Event event, Function<String, Meanings> meanings) {
    return event.values().stream()
        .flatMap(change -> merging(change, meanings.apply(change.attribute())));
  }

  private static Stream<Object> merging(ValueChange change, Meanings meanings) {
    return meanings.areMembers()
        ? Stream.concat(change.before().stream(), change.after().stream())
            .map(value -> List.of(change.attribute(), meanings.of(value)))
        : Stream.of(change.attribute());
  }
}
