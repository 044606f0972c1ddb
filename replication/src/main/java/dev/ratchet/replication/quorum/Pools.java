package dev.ratchet.replication.quorum;

import dev.ratchet.model.Stamp;
import dev.ratchet.model.Write;
import dev.ratchet.replication.identity.Self;
import dev.ratchet.replication.link.Peers;
import dev.ratchet.replication.log.Applier;
import dev.ratchet.replication.log.Log;
import dev.ratchet.replication.port.Notice;
import dev.ratchet.replication.port.Tuning;
import dev.ratchet.replication.record.Control.Claim;
import dev.ratchet.replication.record.ServerEntry;
import dev.ratchet.replication.wire.Message.Proof;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** This run's ID pools. They are kept only in memory, so they die with the run. */
public final class Pools {
  /** The reserve is four times the use in the last one or two windows: 20 to 40 minutes' worth. */
  private static final long WINDOW_MILLIS = 300_000;

  private static final int RESERVE_FACTOR = 4;
  private static final int MOST_POOLS_IN_RESERVE = 32;

  /** A server that keeps restarting claims only on demand, until a run has lasted. */
  private static final int CRASH_LOOP_RUNS = 8;

  private static final long CRASH_LOOP_MILLIS = 600_000;
  private static final long LASTED_MILLIS = 30_000;

  private final Self self;
  private final Log log;
  private final Applier applier;
  private final Peers peers;
  private final boolean crashLoop;
  private final Deque<Integer> owned = new ArrayDeque<>();
  private List<Integer> claimed = List.of();
  private @Nullable Ballot ballot;
  private boolean demanded;
  private boolean exhausted;
  private int takenFromFirst;
  private long usedNow;
  private long usedBefore;
  private long windowEndsAt;

  public Pools(Self self, Log log, Applier applier, Peers peers) {
    this.self = self;
    this.log = log;
    this.applier = applier;
    this.peers = peers;
    // A copied journal brings the runs of other servers, which all ended before this one joined.
    ServerEntry entry = log.ledger().roster().entry(self.address());
    long since = self.host().timeMillis() - CRASH_LOOP_MILLIS;
    crashLoop =
        entry != null
            && log.ledger().lineage().runsEndedSince(Math.max(since, entry.joinedMillis()))
                >= CRASH_LOOP_RUNS;
  }

  /** The next ID, or {@link Write.Draft#NO_ID}. */
  public long take() {
    demanded = true;
    if (owned.isEmpty()) {
      return Write.Draft.NO_ID;
    }
    int size = self.tuning().poolSize();
    long id = Tuning.ID_FLOOR + (long) owned.element() * size + takenFromFirst++;
    if (takenFromFirst == size) {
      owned.remove();
      takenFromFirst = 0;
    }
    usedNow++;
    return id;
  }

  public long reserve() {
    return (long) owned.size() * self.tuning().poolSize() - takenFromFirst;
  }

  public void advance(boolean mayWrite) {
    if (self.now() >= windowEndsAt) {
      usedBefore = usedNow;
      usedNow = 0;
      windowEndsAt = self.now() + WINDOW_MILLIS;
    }
    if (ballot != null && ballot.passed()) {
      ballot = null;
      keepUncontested();
    } else if (ballot != null && ballot.isOutdated()) {
      ballot = null;
    }
    if (ballot == null
        && mayWrite
        && !exhausted
        && (demanded || !crashLoop || self.ageMillis() > LASTED_MILLIS)) {
      long size = self.tuning().poolSize();
      long wanted =
          Math.clamp(
              RESERVE_FACTOR * (usedNow + usedBefore),
              (size + 1) / 2,
              MOST_POOLS_IN_RESERVE * size);
      if (reserve() < wanted) {
        claim(Math.ceilDiv(wanted - reserve(), size));
      }
    }
  }

  private void keepUncontested() {
    boolean first = owned.isEmpty() && !demanded;
    for (int pool : claimed) {
      if (!log.ledger().claims().isContested(pool)) {
        owned.add(pool);
      }
    }
    if (first && !owned.isEmpty()) {
      self.note(Notice.POOL_CLAIMED, "the voters granted a fresh pool of " + reserve() + " IDs");
    }
  }

  private void claim(long count) {
    int poolCount = self.tuning().poolCount();
    Set<Integer> pools = new TreeSet<>();
    for (int i = 0; i < count; i++) {
      pools.add(log.ledger().claims().nextFree(self.random().nextInt(poolCount), poolCount));
    }
    if (pools.contains(-1)) {
      exhausted = true;
      self.note(Notice.ALARM, "every ID pool has been claimed, so no more entries can be added");
      return;
    }
    claimed = List.copyOf(pools);
    Stamp stamp = log.originate(0, new Claim(claimed));
    ballot = new Ballot(self, log.ledger(), applier, peers, stamp.originUsn(), Proof.SHOWN);
    self.again();
  }
}
