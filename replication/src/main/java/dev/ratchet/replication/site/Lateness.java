package dev.ratchet.replication.site;

import dev.ratchet.replication.identity.LocalRun;
import dev.ratchet.replication.link.Lag;

/**
 * Notices that the site grants this server no lease for most of the time, second after second. Its
 * requests then wait for a floor, whatever the cause is. Only a server that is behind a quorum is
 * named late, so load that slows a whole site does not count.
 */
final class Lateness {
  private final LocalRun self;
  private final Lag lag = Lag.forClients();
  private long periodAt;
  private int reviews;
  private int barredReviews;

  Lateness(LocalRun self) {
    this.self = self;
    periodAt = self.now();
  }

  /** With {@code barred}, the site has named it late within a member's probation. */
  void review(boolean barred) {
    reviews++;
    barredReviews += barred ? 1 : 0;
    if (self.now() - periodAt >= Lag.PERIOD_MILLIS) {
      lag.endPeriod(2 * barredReviews > reviews && self.ageMillis() >= self.patience().warmUp());
      periodAt = self.now();
      reviews = 0;
      barredReviews = 0;
    }
  }

  boolean lasts() {
    return lag.lags();
  }
}
