package dev.ratchet.replication.link;

import dev.ratchet.replication.identity.LocalRun;
import dev.ratchet.replication.record.PlainChanges;
import dev.ratchet.replication.wire.Message.Changes;

/**
 * How busy this server's site is, and so how long changes are gathered before they move on.
 *
 * <p>A message costs about the same whatever it carries, and a round of messages costs more in a
 * larger site. The pause that best balances that cost against the wait grows with the square root
 * of the load. It grows too with the wait for the rest of the site, so a site that is short of
 * processors sends fewer and larger ones.
 */
public final class Tempo {
  /** In a site of up to this many servers, each is a witness of all the others. */
  public static final int SMALL_SITE = 3;

  private static final long MEASURED_MILLIS = 100;
  private static final long LONGEST_PAUSE_MILLIS = 20;
  private static final long LONGEST_WAIT_MILLIS = 50;

  /**
   * One round moves the usual time by this factor at most, so that a stall soon leaves no trace.
   */
  private static final double STEP = 1.125;

  /** When the site's other servers take this many changes a second in all, the pause is 1 ms. */
  private static final double UNIT_COPIES_PER_SECOND = 2500;

  /** An older change is part of a backlog. A clock that is wrong only shortens the pause. */
  private static final long FRESH_MILLIS = 1000;

  private final LocalRun self;
  private long measuredAt;
  private long fresh;
  private double perSecond;
  private long loadPauseMillis;
  private boolean large;

  private long timedUsn;
  private long timedAt;

  /** About the median time from when this server shows a change until it is common. */
  private double waitMillis;

  public Tempo(LocalRun self) {
    this.self = self;
    measuredAt = self.now();
  }

  /**
   * Called on every turn. A small site's rounds are cheap, so it pauses only in the shadow of its
   * WAN.
   *
   * @param mates the number of the site's other servers
   * @param offSiteMillis the round trip that a change waits for its copy in another site, or 0
   */
  public void measure(int mates, long offSiteMillis) {
    long millis = self.now() - measuredAt;
    if (millis >= MEASURED_MILLIS) {
      perSecond += (fresh * 1000.0 / millis - perSecond) / 4;
      large = mates >= SMALL_SITE;
      long longest =
          large ? LONGEST_PAUSE_MILLIS : Math.min(offSiteMillis / 4, LONGEST_PAUSE_MILLIS);
      loadPauseMillis =
          Math.min(longest, (long) Math.sqrt(perSecond * mates / UNIT_COPIES_PER_SECOND));
      measuredAt = self.now();
      fresh = 0;
    }
  }

  /** Called on every turn. A server that is itself the slowest waits for nobody. */
  public void timeWait(long shownUsn, long commonUsn) {
    if (timedUsn > 0 && timedUsn <= commonUsn) {
      double took = Math.min(self.now() - timedAt, LONGEST_WAIT_MILLIS);
      waitMillis = Math.clamp(took, waitMillis / STEP, Math.max(1, waitMillis * STEP));
      timedUsn = 0;
    }
    if (timedUsn == 0 && shownUsn > commonUsn) {
      timedUsn = shownUsn;
      timedAt = self.now();
    }
  }

  public void wrote(long count) {
    fresh += count;
  }

  /** A backlog comes in large messages as it is, so a pause would only slow it. */
  public void admitted(Changes message, long count) {
    if (message.block() instanceof PlainChanges block
        && self.clock().millis() - block.changes().getLast().stamp().timeMillis() < FRESH_MILLIS) {
      fresh += count;
    }
  }

  /** The least time between two sends that a client waits for. */
  public long pauseMillis() {
    return isPaced() ? Math.max(loadPauseMillis, waitPauseMillis()) : loadPauseMillis;
  }

  /** A short wait is mostly the network's, which no pause shortens. A long one is a queue's. */
  private long waitPauseMillis() {
    return (long) (waitMillis * waitMillis / LONGEST_WAIT_MILLIS);
  }

  /** The part of the pause that no slow server can lengthen. */
  public long loadPauseMillis() {
    return loadPauseMillis;
  }

  /** Whether this is a large site, and so busy that its root sets the pace of its rounds. */
  public boolean isPaced() {
    return large && loadPauseMillis > 0 && self.isServing();
  }
}
