package dev.ratchet.replication.catchup;

import dev.ratchet.replication.identity.LocalRun;
import dev.ratchet.replication.link.Fitness;
import dev.ratchet.replication.link.Lag;
import dev.ratchet.replication.link.Peers;
import dev.ratchet.replication.port.Intake;

/**
 * Watches one transfer of files to this server, and tells whose fault it is if that is slow. One
 * that mostly waits for its own server uses little of its source's link, so nobody gains by waiting
 * for it, even where all are as slow.
 */
final class FetchPace {
  /** What a sound disk takes from a sound link: half of a gigabit a second. */
  private static final long USUAL_BYTES_A_MILLI = 64_000;

  private final LocalRun self;
  private final Peers peers;
  private final Lag lag = new Lag();
  private Intake last = Intake.NONE;
  private long lookedAt;
  private long periodAt;
  private long periodBytes;
  private long ownMillis;
  private long changedAt;
  private boolean slow;

  FetchPace(LocalRun self, Peers peers) {
    this.self = self;
    this.peers = peers;
    lookedAt = self.now();
    periodAt = self.now();
    changedAt = peers.clock().awake();
  }

  /** Called on every turn. */
  void measure(Intake intake) {
    long passed = self.now() - lookedAt;
    // The turns of a server that serves are judged against its mates', which may be as busy.
    boolean turnsCount = !self.isServing() || peers.fitness().lags();
    long stalled = turnsCount ? Math.min(passed, self.overdueMillis()) : 0;
    ownMillis += intake.awaitsSource() ? stalled : passed;
    lookedAt = self.now();
    changedAt = intake.equals(last) ? changedAt : peers.clock().awake();
    last = intake;
    long millis = self.now() - periodAt;
    if (millis >= Lag.PERIOD_MILLIS) {
      slow = Lag.isFarBelow(intake.bytes() - periodBytes, USUAL_BYTES_A_MILLI * millis);
      // The links of a server that serves are judged in any case, and against its mates'.
      boolean lossy = !self.isServing() && peers.fitness().losesPackets();
      lag.endPeriod(slow && (2 * ownMillis > millis || lossy));
      periodAt = self.now();
      periodBytes = intake.bytes();
      ownMillis = 0;
    }
  }

  Fitness.Fetch standing() {
    return lag.lags() ? Fitness.Fetch.LAGS : Fitness.Fetch.SOUND;
  }

  /** Whether another source might be quicker. */
  boolean isHeldUpBySource() {
    return slow && !lag.lags() && last.awaitsSource();
  }

  /** For how long the source has sent nothing that was waited for. */
  long unfedMillis() {
    return last.awaitsSource() ? peers.clock().awake() - changedAt : 0;
  }

  /**
   * Whether this server has taken nothing for so long that its source is to keep nothing for it.
   */
  boolean hangs() {
    return !last.awaitsSource() && peers.clock().awake() - changedAt > self.patience().laggard();
  }
}
