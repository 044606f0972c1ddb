package dev.ratchet.replication.write;

import dev.ratchet.model.RequestStage;
import dev.ratchet.model.RunId;
import dev.ratchet.model.Write;
import dev.ratchet.model.Write.Outcome;
import dev.ratchet.model.Write.Verdict;
import dev.ratchet.model.WriteNotice;
import dev.ratchet.replication.identity.LocalRun;
import dev.ratchet.replication.log.Applier;
import dev.ratchet.replication.log.LargeChanges;
import dev.ratchet.replication.log.Log;
import dev.ratchet.replication.offsite.OffSite;
import dev.ratchet.replication.quorum.Pools;
import dev.ratchet.replication.site.Doubts;
import dev.ratchet.replication.site.Site;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** Checks and stamps client writes one at a time, and answers each when its site shows it. */
public final class Sequencer implements Write.Draft {
  private static final int MOST_WAITING = 65_536;

  /**
   * A write that waits.
   *
   * @param whenShown its outcome once {@code usn} is shown, or null to check it again then
   */
  private record Waiting(Write write, long order, long since, long usn, @Nullable Outcome whenShown)
      implements Comparable<Waiting> {
    Waiting until(long shownUsn, @Nullable Outcome outcome) {
      return new Waiting(write, order, since, shownUsn, outcome);
    }

    @Override
    public int compareTo(Waiting other) {
      return usn != other.usn ? Long.compare(usn, other.usn) : Long.compare(order, other.order);
    }
  }

  private record Finished(Write write, Outcome outcome) {}

  /** A write that is saved, and may wait for the clock, or for the owner's word on a race. */
  private record Saved(
      Write write, long usn, Outcome outcome, long dueAt, Doubts.@Nullable Doubt doubt) {}

  private final LocalRun self;
  private final Log log;
  private final Applier applier;
  private final Witnesses witnesses;
  private final Pools pools;
  private final Site site;
  private final OffSite offSite;
  private final WriteProgress progress;
  private final Deque<Waiting> unchecked = new ArrayDeque<>();
  private final Queue<Waiting> forLine =
      new PriorityQueue<>(Comparator.comparingLong(Waiting::order));
  private final Deque<Waiting> forIds = new ArrayDeque<>();
  private final Deque<Waiting> forClock = new ArrayDeque<>();
  private final PriorityQueue<Waiting> forShowing = new PriorityQueue<>();
  private final Deque<Waiting> forSite = new ArrayDeque<>();
  private final List<Saved> unsettled = new ArrayList<>();
  private final List<Finished> finished = new ArrayList<>();
  private long submitted;
  private long leaps;
  private long firstWellDated;
  private long timeMillis;
  private long clockMovesAt;

  public Sequencer(
      LocalRun self,
      Log log,
      Applier applier,
      Witnesses witnesses,
      Pools pools,
      Site site,
      OffSite offSite) {
    this.site = site;
    this.offSite = offSite;
    this.self = self;
    this.log = log;
    this.applier = applier;
    this.witnesses = witnesses;
    this.pools = pools;
    progress = new WriteProgress(log, applier);
  }

  public void submit(Write write) {
    if (!self.isServing()) {
      finished.add(new Finished(write, Outcome.NO_WITNESS));
    } else if (unchecked.size()
            + forLine.size()
            + forIds.size()
            + forClock.size()
            + forShowing.size()
            + forSite.size()
        >= MOST_WAITING) {
      finished.add(new Finished(write, Outcome.BUSY));
    } else {
      unchecked.add(new Waiting(write, submitted++, self.now(), 0, null));
    }
  }

  public void advance() {
    progress.advance();
    if (self.clock().leaps() > leaps) {
      leaps = self.clock().leaps();
      firstWellDated = submitted;
    }
    List<Waiting> again = new ArrayList<>();
    while (!forShowing.isEmpty() && forShowing.element().usn <= applier.appliedUsn()) {
      Waiting waiting = forShowing.remove();
      if (waiting.whenShown == null) {
        again.add(waiting);
      } else if (waiting.whenShown == Outcome.SAVED && waiting.order < firstWellDated) {
        // Safety rule: confirm-with-time.
        finished.add(new Finished(waiting.write, Outcome.UNKNOWN));
      } else if (waiting.whenShown == Outcome.SAVED) {
        forSite.add(waiting);
      } else {
        finished.add(new Finished(waiting.write, waiting.whenShown));
      }
    }
    while (!forSite.isEmpty()
        && offSite.outcomeOf(forSite.element().usn) instanceof Outcome saved
        && site.isSaved(forSite.element().usn)) {
      saved(forSite.remove(), saved);
    }
    if (!unsettled.isEmpty()) {
      unsettled.removeIf(this::isSettled);
    }
    if (pools.reserve() > 0) {
      again.addAll(forIds);
      forIds.clear();
    }
    if (!forClock.isEmpty() && self.reached(clockMovesAt)) {
      again.addAll(forClock);
      forClock.clear();
    }
    while (!again.isEmpty()) {
      unchecked.addFirst(again.removeLast());
    }
    if (!unchecked.isEmpty() || !forLine.isEmpty()) {
      long before = log.lastUsn();
      checkAll();
      if (log.lastUsn() > before) {
        site.wrote(log.lastUsn() - before);
      }
    }
    if (!forIds.isEmpty() && pools.isOutOfReach()) {
      forIds.forEach(waiting -> finished.add(new Finished(waiting.write, Outcome.NO_IDS)));
      forIds.clear();
    }
  }

  private void saved(Waiting waiting, Outcome outcome) {
    Doubts.Doubt doubt = site.takeDoubt(waiting.usn);
    long dueAt = waiting.since + waiting.write.leadMillis();
    if (doubt != null) {
      waiting.write.enters(RequestStage.OWNER);
    }
    if (doubt == null && self.reached(dueAt)) {
      finished.add(new Finished(waiting.write, outcome));
    } else {
      unsettled.add(new Saved(waiting.write, waiting.usn, outcome, dueAt, doubt));
    }
  }

  /** One that was saved alone may have reached another site while it waited. */
  private boolean isSettled(Saved saved) {
    if (!self.reached(saved.dueAt)) {
      return false;
    }
    return switch (saved.doubt == null ? Doubts.Fate.CLEAR : saved.doubt.fate()) {
      case OPEN -> false;
      case CLEAR ->
          finished.add(
              new Finished(
                  saved.write,
                  Objects.requireNonNullElse(offSite.outcomeOf(saved.usn), saved.outcome)));
      case PASSED -> finished.add(new Finished(saved.write, Outcome.UNKNOWN));
    };
  }

  /** Large writes wait for room on the WAN line, and the others pass them. */
  private void checkAll() {
    timeMillis = self.clock().millis();
    Outcome refusal =
        !self.disk().hasRoom()
            ? Outcome.DISK_FULL
            : offSite.refusesWrites() ? Outcome.CUT_OFF : null;
    if (refusal != null) {
      refuseOlder(0, refusal);
    } else if (!witnesses.isInReach() || site.answersWithoutLeases()) {
      refuseOlder(self.patience().relink(), Outcome.NO_WITNESS);
    } else if (!self.clock().isKnown()) {
      // Safety rule: one-time.
      refuseOlder(self.patience().relink(), Outcome.NO_TIME);
    } else if (!offSite.holdsWrites()) {
      checkLarge();
      while (unchecked.poll() instanceof Waiting waiting) {
        if (waiting.write.bytes() < LargeChanges.PACED_BYTES) {
          check(waiting);
        } else {
          forLine.add(waiting);
          checkLarge();
        }
      }
    }
  }

  private void checkLarge() {
    while (!forLine.isEmpty() && offSite.admitsLargeWrite()) {
      check(forLine.remove());
    }
  }

  /** Refuses the writes that have waited that long to be checked. */
  private void refuseOlder(long millis, Outcome outcome) {
    for (Queue<Waiting> queue : List.of(unchecked, forLine)) {
      while (!queue.isEmpty() && self.reached(queue.element().since + millis)) {
        finished.add(new Finished(queue.remove().write, outcome));
      }
    }
  }

  private void check(Waiting waiting) {
    switch (waiting.write.check(this)) {
      case Verdict.Accept accept -> {
        log.originate(log.nextStamp(accept.version(), timeMillis), false, accept.payload());
        awaitSaving(waiting.write, waiting.order);
      }
      case Verdict.Refuse refuse -> awaitTail(waiting.until(refuse.afterUsn(), Outcome.REFUSED));
      case Verdict.Retry retry -> awaitTail(waiting.until(retry.afterUsn(), null));
      case Verdict.NeedsId _ -> forIds.add(waiting);
      case Verdict.Deferred deferred -> {
        var _ = deferred.journaled().thenAccept(journaled -> resume(waiting, journaled));
      }
      case Verdict.TooSoon _ -> {
        forClock.add(waiting);
        clockMovesAt = self.now() + 1;
        self.again();
      }
    }
  }

  private void resume(Waiting waiting, boolean journaled) {
    if (journaled) {
      awaitSaving(waiting.write, waiting.order);
      site.wrote(1);
    } else {
      awaitTail(
          new Waiting(waiting.write, waiting.order, self.now(), log.lastUsn(), Outcome.REFUSED));
    }
  }

  private void awaitSaving(Write write, long order) {
    progress.stamped(write, log.lastUsn());
    forShowing.add(new Waiting(write, order, self.now(), log.lastUsn(), Outcome.SAVED));
  }

  private void awaitTail(Waiting waiting) {
    forShowing.add(waiting);
    if (waiting.usn > applier.appliedUsn()) {
      log.hurryToWitnesses();
    } else {
      self.again();
    }
  }

  /** Gives up on writes that have waited too long. Only a journaled one has an unknown outcome. */
  public void expire() {
    // Safety rule: refusal-writes-nothing.
    refuseOlder(self.timing().queued(), Outcome.BUSY);
    forIds.removeIf(waiting -> expired(waiting, Outcome.NO_IDS));
    forClock.removeIf(waiting -> expired(waiting, Outcome.BUSY));
    forSite.removeIf(waiting -> expired(waiting, Outcome.UNKNOWN));
    List<Waiting> kept = new ArrayList<>();
    for (Waiting waiting : forShowing) {
      if (!expired(waiting, waiting.whenShown == Outcome.SAVED ? Outcome.UNKNOWN : Outcome.BUSY)) {
        kept.add(waiting);
      }
    }
    if (kept.size() < forShowing.size()) {
      forShowing.clear();
      forShowing.addAll(kept);
    }
  }

  private boolean expired(Waiting waiting, Outcome outcome) {
    boolean expired =
        self.now() - waiting.since
            > (offSite.queuesForWan() ? self.timing().queued() : self.timing().write());
    if (expired) {
      finished.add(new Finished(waiting.write, outcome));
    }
    return expired;
  }

  /** Answers clients, after a token read. */
  public void answer() {
    if (!finished.isEmpty() && self.tokenUnchanged()) {
      for (Finished done : finished) {
        done.write.finish(done.outcome);
      }
      finished.clear();
    }
  }

  /** After a memory revert, another timeline may have written even what this one has not. */
  public void abandon() {
    for (Collection<Waiting> queue :
        List.of(unchecked, forLine, forIds, forClock, forShowing, forSite)) {
      queue.forEach(waiting -> waiting.write.finish(Outcome.UNKNOWN));
      queue.clear();
    }
    unsettled.forEach(saved -> saved.write.finish(Outcome.UNKNOWN));
    unsettled.clear();
    finished.forEach(done -> done.write.finish(Outcome.UNKNOWN));
    finished.clear();
  }

  @Override
  public RunId run() {
    return self.run();
  }

  @Override
  public long usn() {
    return log.lastUsn() + 1;
  }

  @Override
  public long timeMillis() {
    return timeMillis;
  }

  @Override
  public int format() {
    return log.ledger().format();
  }

  @Override
  public List<WriteNotice> notices() {
    return log.ledger().notices().all();
  }

  @Override
  public long takeId() {
    return pools.take();
  }
}
