package dev.ratchet.replication.site;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;

/**
 * What a quorum showed a moment ago, of the changes that this site's clients wait for. A server
 * that lacks any of it is <em>behind</em>, and its short leases are not extended.
 */
final class QuorumPace {
  private record Step(int origin, long usn, long at) {}

  private final Deque<Step> recent = new ArrayDeque<>();
  private final Map<Integer, Long> due = new HashMap<>();

  void quorumShows(int origin, long usn, long now) {
    recent.add(new Step(origin, usn, now));
  }

  /** What a quorum showed by then is now expected of everyone. */
  void expect(long shownBy) {
    while (!recent.isEmpty() && recent.element().at <= shownBy) {
      Step step = recent.remove();
      due.merge(step.origin, step.usn, Math::max);
    }
  }

  /** Or it would come to hold every run that has retired. */
  void clear() {
    due.clear();
  }

  boolean isBehind(Reporter reporter) {
    return due.entrySet().stream().anyMatch(it -> reporter.known.get(it.getKey()) && reporter.head(it.getKey()) < it.getValue());
  }
}
