package dev.ratchet.replication.catchup;

import dev.ratchet.replication.identity.LocalRun;
import dev.ratchet.replication.link.Lag;

/**
 * Moves a server that is slower than its chain to the end of it, once in a heal. If only its
 * borrower left, the two would share the link of the server before them. See
 * journal/a-heal-in-one-mount.md.
 */
final class ChainPlace {
  /** It gives way once it has lost this part of the files on the server before it. */
  private static final int PARTS = 10;

  /** A pause of the collector or of the host is made up for sooner. */
  private static final long BEHIND_MILLIS = Lag.PERIOD_MILLIS;

  /** By then its borrower has said that it seeks a source. */
  private static final long LEAST_WAIT_MILLIS = 200;

  private static final long LONGEST_WAIT_MILLIS = 5000;
  private static final long NEVER = Long.MAX_VALUE / 2;

  private final LocalRun self;
  private final SiteFetches site;

  /** A late start is no sign of slowness, so only the growth of the lag counts. */
  private long leastLag = NEVER;

  private long behindSince = NEVER;
  private long gaveWayAt = NEVER;

  ChainPlace(LocalRun self, SiteFetches site) {
    this.self = self;
    this.site = site;
  }

  /** It has a new source. */
  void taken() {
    leastLag = NEVER;
    behindSince = NEVER;
  }

  /** This server lacks {@code lag} bytes more than its source does, of so many. */
  void measure(long lag, long bytes) {
    leastLag = Math.min(leastLag, lag);
    behindSince = lag - leastLag > bytes / PARTS ? Math.min(behindSince, self.now()) : NEVER;
  }

  boolean isTooSlow() {
    return gaveWayAt == NEVER && self.now() - behindSince >= BEHIND_MILLIS;
  }

  void giveWay() {
    gaveWayAt = self.now();
  }

  /** Whether those that were behind it have yet to find their places. */
  boolean letsOthersPass() {
    return gaveWayAt != NEVER
        && !self.reached(
            gaveWayAt + (site.isAnySeeking() ? LONGEST_WAIT_MILLIS : LEAST_WAIT_MILLIS));
  }

  /** The heal is over. */
  void forget() {
    gaveWayAt = NEVER;
  }
}
