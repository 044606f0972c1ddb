package dev.ratchet.replication.site;

import dev.ratchet.model.RunId;
import dev.ratchet.replication.link.AwakeClock;
import dev.ratchet.replication.wire.Message.Lagging;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Tells the panel which servers lack a write of this site that a quorum showed a moment ago. Their
 * short leases then lapse, though they go on asking. Unlike the verdict of {@link Latecomers}, this
 * one ends as soon as a server has caught up.
 */
final class Laggards {
  private record Step(int origin, long usn, long at) {
    boolean isLackedBy(Reporter reporter) {
      return reporter.known.get(origin) && reporter.head(origin) < usn;
    }
  }

  private final AwakeClock clock;
  private final Map<RunId, Reporter> reporters;
  private final Predicate<Reporter> isExcused;
  private final Deque<Step> recent = new ArrayDeque<>();

  /** Of each origin, the last step that has had its time, until every server has taken it. */
  private final Map<Integer, Step> due = new HashMap<>();

  private List<RunId> told = List.of();
  private long toldAt;

  Laggards(AwakeClock clock, Map<RunId, Reporter> reporters, Predicate<Reporter> isExcused) {
    this.clock = clock;
    this.reporters = reporters;
    this.isExcused = isExcused;
  }

  void quorumShows(int origin, long usn) {
    recent.add(new Step(origin, usn, clock.awake()));
  }

  /** The panel forgets a verdict that is not repeated, which is done every {@code repeatMillis}. */
  void advance(List<RunId> panel, long lagMillis, long repeatMillis) {
    while (recent.peek() instanceof Step step
        && (isTakenByAll(step) || clock.reached(step.at + lagMillis))) {
      due.put(step.origin, recent.remove());
    }
    due.values().removeIf(this::isTakenByAll);
    List<RunId> behind = due.isEmpty() ? List.of() : findBehind();
    if (!behind.equals(told) || (!behind.isEmpty() && clock.awake() >= toldAt + repeatMillis)) {
      told = behind;
      toldAt = clock.awake();
      for (RunId run : panel) {
        if (reporters.get(run) instanceof Reporter member) {
          member.mate.send(new Lagging(behind));
        }
      }
    }
  }

  private boolean isTakenByAll(Step step) {
    for (Reporter reporter : reporters.values()) {
      if (step.isLackedBy(reporter)) {
        return false;
      }
    }
    return true;
  }

  private List<RunId> findBehind() {
    return reporters.values().stream()
        .filter(it -> lacksAny(it) && !isExcused.test(it))
        .map(it -> it.mate.run())
        .toList();
  }

  private boolean lacksAny(Reporter reporter) {
    for (Step step : due.values()) {
      if (step.isLackedBy(reporter)) {
        return true;
      }
    }
    return false;
  }
}
