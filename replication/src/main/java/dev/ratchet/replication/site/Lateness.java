package dev.ratchet.replication.site;

import dev.ratchet.replication.identity.LocalRun;
import dev.ratchet.replication.link.Lag;
import dev.ratchet.replication.link.Peers;

/**
 * Notices that the site names this server late second after second. Each of its requests then waits
 * for a floor, whatever the cause is. Only a server that is behind a quorum is named, so load that
 * slows a whole site does not count.
 */
final class Lateness {
  private final LocalRun self;
  private final Peers peers;
  private final Lag lag = new Lag();
  private long periodAt;
  private boolean named;

  Lateness(LocalRun self, Peers peers) {
    this.self = self;
    this.peers = peers;
    periodAt = self.now();
  }

  /** A server that says it lags is named for that alone, also through its ten good seconds. */
  void named() {
    named |= !peers.fitness().lags();
  }

  void review() {
    if (self.now() - periodAt >= Lag.PERIOD_MILLIS) {
      lag.endPeriod(named && self.ageMillis() >= self.patience().warmUp());
      periodAt = self.now();
      named = false;
    }
  }

  boolean lasts() {
    return lag.lags();
  }
}
