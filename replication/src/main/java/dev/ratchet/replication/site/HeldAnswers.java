package dev.ratchet.replication.site;

import dev.ratchet.model.DoubtedEntries;
import dev.ratchet.model.PassedWrites;
import dev.ratchet.model.ReadStart;
import dev.ratchet.model.SessionWaiter;
import dev.ratchet.replication.identity.LocalRun;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.function.Predicate;

/** The answers that wait until the whole site shows what they depend on. */
final class HeldAnswers {
  private record Held(long usn, long order, long since, SessionWaiter waiter) {
    boolean restsOn(long changeUsn) {
      return changeUsn <= usn && waiter.restsOn(changeUsn);
    }
  }

  private final LocalRun self;
  private final PriorityQueue<Held> held =
      new PriorityQueue<>(Comparator.comparingLong(Held::usn).thenComparingLong(Held::order));
  private long count;
  private volatile long commonUsn = -1;
  private volatile PassedWrites passed = new PassedWrites();

  /** It is set before the other two move, and read after them. */
  private volatile DoubtedEntries doubted = DoubtedEntries.NONE;

  HeldAnswers(LocalRun self) {
    this.self = self;
  }

  /** Safe on any thread. */
  long commonUsn() {
    return commonUsn;
  }

  /** Safe on any thread. */
  ReadStart startRead() {
    return new ReadStart(passed, commonUsn, doubted);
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

  /** Lets those up to a USN go that rest on none of some earlier changes. */
  void advanceAround(List<Long> doubtedUsns, long usn) {
    // Safety rule: reads-wait-for-doubts.
    finish(true, it -> it.usn <= usn && doubtedUsns.stream().noneMatch(it::restsOn));
  }

  /**
   * Fails those that rest on a change, and on none from the second USN on. The answers that are
   * still being worked out learn of it through their {@link ReadStart}.
   */
  @SuppressWarnings("NonAtomicVolatileUpdate") // One thread writes.
  void refuse(long changeUsn, long untilUsn) {
    passed = passed.add(changeUsn, untilUsn);
    finish(false, it -> it.usn < untilUsn && it.restsOn(changeUsn));
  }

  /** The reads that start from now on are refused if they meet these. */
  void doubt(DoubtedEntries entries) {
    doubted = entries;
  }

  void expire() {
    finish(false, it -> self.now() - it.since > self.timing().answer());
  }

  private void finish(boolean common, Predicate<Held> chosen) {
    if (held.isEmpty()) {
      return;
    }
    List<Held> ended = held.stream().filter(chosen).toList();
    if (!ended.isEmpty()) {
      held.removeAll(Set.copyOf(ended));
      ended.forEach(it -> it.waiter.finish(common));
      self.again();
    }
  }

  void abandon() {
    while (!held.isEmpty()) {
      held.remove().waiter.finish(false);
    }
  }
}
