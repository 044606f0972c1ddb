package dev.ratchet.history;

import dev.ratchet.model.RunId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Sorts new events into the stretches that {@link EventBlocks} needs: each of one run, with no
 * change missing within.
 */
final class Stretches {
  private record End(RunId origin, long usn) {}

  private final List<List<Event>> all = new ArrayList<>();
  private final Map<End, List<Event>> byEnd = new HashMap<>();
  private final Map<List<Hole>, List<Event>> byHoles = new HashMap<>();

  /** The stretch for a change from the journal, which follows that of the change before it. */
  List<Event> from(RunId origin, long previousUsn, long usn) {
    List<Event> stretch =
        Objects.requireNonNullElseGet(byEnd.remove(new End(origin, previousUsn)), this::begin);
    byEnd.put(new End(origin, usn), stretch);
    return stretch;
  }

  /**
   * The stretch for what one of this keeper's holes has in common with a part that another has
   * supplied.
   */
  List<Event> filling(Hole own, Hole supplied) {
    return byHoles.computeIfAbsent(List.of(own, supplied), _ -> begin());
  }

  List<List<Event>> all() {
    return all;
  }

  private List<Event> begin() {
    all.add(new ArrayList<>());
    return all.getLast();
  }
}
