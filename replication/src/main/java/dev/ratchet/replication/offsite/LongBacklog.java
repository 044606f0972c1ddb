package dev.ratchet.replication.offsite;

import dev.ratchet.replication.identity.LocalRun;
import dev.ratchet.replication.ledger.Ledger;

/**
 * Says whether a server goes on saving alone after a heal. A new write lies behind the site's
 * backlog, and the other site takes seconds over a long one on any line.
 *
 * <p>The backlog crosses in laps, each of what was written during the one before. After a quick lap
 * the rest is worth waiting for. See journal/writes-during-a-heal.md.
 */
final class LongBacklog {
  private final LocalRun self;
  private final Ledger ledger;
  private final OffSiteCopy copy;
  private boolean alone;
  private boolean lasts;
  private long beganAt;

  /** As long after the heal as this server had saved alone before it. */
  private long endsAt;

  private long lapUsn;
  private long lapAt;

  LongBacklog(LocalRun self, Ledger ledger, OffSiteCopy copy) {
    this.self = self;
    this.ledger = ledger;
    this.copy = copy;
  }

  /** This server saves alone because it reaches no other site. */
  void grow() {
    beganAt = alone || lasts ? beganAt : self.now();
    alone = true;
    lasts = ledger.lastWriteUsn() - copy.usn() > self.tuning().longBacklog();
    endsAt = 2 * self.now() - beganAt;
    beginLap();
  }

  /** Returns whether the backlog is still long. */
  boolean cross(long roundTripMillis) {
    // Safety rule: alone-while-behind.
    alone = false;
    if (lasts && copy.usn() >= lapUsn) {
      boolean quick = self.now() - lapAt < roundTripMillis + self.timing().pulse();
      lasts = !quick && copy.usn() < ledger.lastWriteUsn();
      beginLap();
    }
    lasts &= self.now() < endsAt;
    return lasts;
  }

  void end() {
    alone = false;
    lasts = false;
  }

  private void beginLap() {
    lapUsn = ledger.lastWriteUsn();
    lapAt = self.now();
  }
}
