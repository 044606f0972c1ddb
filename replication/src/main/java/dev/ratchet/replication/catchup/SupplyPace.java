package dev.ratchet.replication.catchup;

import dev.ratchet.replication.identity.LocalRun;
import dev.ratchet.replication.link.Lag;
import dev.ratchet.replication.port.Outflow;

/**
 * Notices that borrowers wait for this server's own disk. They cannot tell that from a slow line,
 * or from a slow server further up their chain.
 */
final class SupplyPace {
  /** What a slow but sound disk reads. The next source may lie beyond a WAN that carries less. */
  private static final long USUAL_BYTES_A_MILLI = 16_000;

  private final LocalRun self;
  private final Lag lag = new Lag();
  private long lookedAt;
  private long periodAt;
  private long periodBytes;
  private long ownMillis;

  SupplyPace(LocalRun self) {
    this.self = self;
    lookedAt = self.now();
    periodAt = self.now();
  }

  /** Called on every turn. */
  void measure(Outflow outflow) {
    ownMillis += outflow.awaitsDisk() ? self.now() - lookedAt : 0;
    lookedAt = self.now();
    long millis = self.now() - periodAt;
    if (millis >= Lag.PERIOD_MILLIS) {
      lag.endPeriod(
          2 * ownMillis > millis
              && Lag.isFarBelow(outflow.bytes() - periodBytes, USUAL_BYTES_A_MILLI * millis));
      periodAt = self.now();
      periodBytes = outflow.bytes();
      ownMillis = 0;
    }
  }

  boolean lags() {
    return lag.lags();
  }
}
