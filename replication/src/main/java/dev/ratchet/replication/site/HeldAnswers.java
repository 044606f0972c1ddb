package dev.ratchet.replication.site;

import dev.ratchet.model.SessionWaiter;
import dev.ratchet.replication.identity.LocalRun;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.function.Predicate;

/** The answers that wait until the whole site shows what they depend on. */
final class HeldAnswers {
  private record Held(long usn, long order, long since, SessionWaiter waiter) {}

  private final LocalRun self;
  private final PriorityQueue<Held> held =
      new PriorityQueue<>(Comparator.comparingLong(Held::usn).thenComparingLong(Held::order));
  private long count;
  private volatile long commonUsn = -1;

  HeldAnswers(LocalRun self) {
    this.self = self;
  }

  /** Safe on any thread. */
  long commonUsn() {
    return commonUsn;
  }

  /** What the next answer waits for, or -1. */
  long firstUsn() {
    return held.isEmpty() ? -1 : held.element().usn;
  }

  void await(long usn, SessionWaiter waiter) {
    held.add(new Held(usn, count++, self.now(), waiter));
  }

  void advance(long usn) {
    // Safety rule: answer-only-common.
    commonUsn = usn;
    while (!held.isEmpty() && held.element().usn <= usn) {
      held.remove().waiter.finish(true);
      self.again();
    }
  }

  /** Fails those that rest on a change from the first USN on, and before the second. */
  void refuse(long fromUsn, long untilUsn) {
    refuse(it -> it.usn >= fromUsn && it.usn < untilUsn);
  }

  void expire() {
    refuse(it -> self.now() - it.since > self.timing().answer());
  }

  private void refuse(Predicate<Held> chosen) {
    if (held.isEmpty()) {
      return;
    }
    List<Held> refused = held.stream().filter(chosen).toList();
    held.removeAll(Set.copyOf(refused));
    refused.forEach(it -> it.waiter.finish(false));
  }

  void abandon() {
    while (!held.isEmpty()) {
      held.remove().waiter.finish(false);
    }
  }
}
