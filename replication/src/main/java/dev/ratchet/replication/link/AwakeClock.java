package dev.ratchet.replication.link;

import dev.ratchet.replication.identity.LocalRun;

/**
 * Tells the time that this server was running from the time that passed. Patience with a peer is
 * counted in the first, so that a server that was frozen blames nobody else. A lease runs out in
 * the second, which counts a pause that either of the host's clocks shows.
 */
public final class AwakeClock {
  /** A site's only member takes a shorter pause for a stall, and so waits this long at a start. */
  public static final long SLEEP_MILLIS = 1000;

  /** Rounding makes the two clocks differ by this much. They are slewed alike. */
  private static final long JUMP_MILLIS = 1;

  private final LocalRun self;
  private long uptime;
  private long wallMillis;
  private long awake;
  private long elapsed;
  private long gap;

  AwakeClock(LocalRun self) {
    this.self = self;
    uptime = self.now();
    wallMillis = self.host().timeMillis();
  }

  /** Called as each turn begins. */
  public void turn() {
    // Safety rule: answer-under-lease.
    long wallNow = self.host().timeMillis();
    long byUptime = self.now() - uptime;
    long byWall = wallNow - wallMillis;
    gap = byWall - byUptime > JUMP_MILLIS ? byWall : byUptime;
    awake = awake();
    elapsed += gap;
    uptime = self.now();
    wallMillis = wallNow;
  }

  public long awake() {
    return awake + Math.min(self.now() - uptime, self.timing().links().longestTurn());
  }

  /** Whether an {@link #awake} time has come. If not, the replica is woken when it does. */
  public boolean reached(long awakeMillis) {
    return self.reached(self.now() + awakeMillis - awake());
  }

  /** The time since the run began, as of this turn. */
  public long elapsed() {
    return elapsed;
  }

  /** Whether this turn is the first after a long pause. */
  public boolean hasThawed() {
    return gap >= self.timing().links().thaw();
  }

  /** Whether this turn is the first after a pause of {@link #SLEEP_MILLIS} or more. */
  public boolean hasSlept() {
    return gap >= SLEEP_MILLIS;
  }

  /** The host's wall clock at this turn. */
  public long wallMillis() {
    return wallMillis;
  }
}
