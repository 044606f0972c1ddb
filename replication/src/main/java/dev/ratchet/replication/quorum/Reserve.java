package dev.ratchet.replication.quorum;

import dev.ratchet.replication.identity.LocalRun;
import dev.ratchet.replication.ledger.Ledger;
import dev.ratchet.replication.record.ServerEntry;

/**
 * How many IDs a run should hold for when it is cut off from the voters. Whatever it holds is lost
 * when it ends, so each reason to hold more has a bound on what it can waste.
 */
final class Reserve {
  /** Four times the use in the last one or two windows: 20 to 40 minutes' worth. */
  private static final long WINDOW_MILLIS = 300_000;

  private static final int USE_FACTOR = 4;
  private static final int MOST_POOLS_FOR_USE = 512;

  /** Shared among all servers, whatever their use: 15% of a backlog of 10M changes. */
  private static final int STANDING_POOLS = 768;

  private static final int MOST_STANDING_POOLS_EACH = 256;

  /** Servers that join together must first hear of each other, or each takes a large share. */
  private static final long SHARE_AFTER_MILLIS = 500;

  /** Standing reserves stop while more than this share of all pools has been claimed. */
  private static final double FIRST_ALLOWANCE = 0.05;

  private static final double ALLOWANCE_A_YEAR = 0.03;
  private static final double LAST_ALLOWANCE = 0.5;

  private static final long DAY_MILLIS = 86_400_000;
  private static final int CRASH_LOOP_RUNS_A_DAY = 8;
  private static final long LASTED_MILLIS = 30_000;

  private final LocalRun self;
  private final Ledger ledger;
  private boolean demanded;
  private boolean crashLoop;
  private long allowedPools;
  private long usedNow;
  private long usedBefore;
  private long windowEndsAt;
  private long shareAt = Long.MAX_VALUE;

  Reserve(LocalRun self, Ledger ledger) {
    this.self = self;
    this.ledger = ledger;
  }

  /** An add has asked for an ID. */
  void demand(boolean met) {
    demanded = true;
    usedNow += met ? 1 : 0;
  }

  /** A server that keeps restarting claims only on demand, until a run has lasted. */
  long wantedIds() {
    if (self.now() >= windowEndsAt) {
      beginWindow();
    }
    if (crashLoop && !demanded && self.ageMillis() <= LASTED_MILLIS) {
      return 0;
    }
    long size = self.tuning().poolSize();
    long forUse = Math.min(USE_FACTOR * (usedNow + usedBefore), MOST_POOLS_FOR_USE * size);
    // Half a pool short, so that the first ID taken does not cost another pool.
    return Math.max(forUse, Math.max(1, standingPools()) * size - size / 2);
  }

  private long standingPools() {
    if (self.isServing()) {
      shareAt = Math.min(shareAt, self.now() + SHARE_AFTER_MILLIS);
    }
    long share = Math.ceilDiv(STANDING_POOLS, Math.max(1, ledger.roster().active().size()));
    long allowed = Math.min(MOST_STANDING_POOLS_EACH, allowedPools - ledger.claims().count());
    return crashLoop || self.now() < shareAt ? 0 : Math.min(share, allowed);
  }

  private void beginWindow() {
    usedBefore = usedNow;
    usedNow = 0;
    windowEndsAt = self.now() + WINDOW_MILLIS;
    long time = self.clock().millis();
    // A copied journal brings the runs of other servers, which all ended before this one joined.
    ServerEntry entry = ledger.roster().entry(self.address());
    long since = Math.max(time - DAY_MILLIS, entry == null ? time : entry.joinedMillis());
    crashLoop = ledger.lineage().runsEndedSince(since) >= CRASH_LOOP_RUNS_A_DAY;
    double years = Math.max(0, time - ledger.roster().foundedMillis()) / (365.0 * DAY_MILLIS);
    double allowance = Math.min(LAST_ALLOWANCE, FIRST_ALLOWANCE + years * ALLOWANCE_A_YEAR);
    allowedPools = (long) (allowance * self.tuning().poolCount());
  }
}
