package dev.ratchet.replication.link;

import dev.ratchet.replication.identity.LocalRun;
import dev.ratchet.replication.record.PlainChanges;
import dev.ratchet.replication.wire.Message.Changes;

/**
 * How busy this server's site is, and so how long changes are gathered before they move on.
 *
 * <p>A message costs about the same whatever it carries, and a round of messages costs more in a
 * larger site. The pause that best balances that cost against the wait grows with the square root
 * of the load. It must not follow the time that rounds take, since that time includes a pause.
 */
public final class Tempo {
  /** In a site of up to this many servers, each is a witness of all the others. */
  public static final int SMALL_SITE = 3;

  private static final long MEASURED_MILLIS = 100;
  private static final long LONGEST_PAUSE_MILLIS = 20;

  /** When the site's other servers take this many changes a second in all, the pause is 1 ms. */
  private static final double UNIT_COPIES_PER_SECOND = 2500;

  /** An older change is part of a backlog. A clock that is wrong only shortens the pause. */
  private static final long FRESH_MILLIS = 1000;

  private final LocalRun self;
  private long measuredAt;
  private long fresh;
  private double perSecond;
  private long pauseMillis;
  private boolean large;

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
      pauseMillis = Math.min(longest, (long) Math.sqrt(perSecond * mates / UNIT_COPIES_PER_SECOND));
      measuredAt = self.now();
      fresh = 0;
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
    return pauseMillis;
  }

  /** Whether this is a large site, and so busy that its root sets the pace of its rounds. */
  public boolean isPaced() {
    return large && pauseMillis > 0 && self.isServing();
  }
}
