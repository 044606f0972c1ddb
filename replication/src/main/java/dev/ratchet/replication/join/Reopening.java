package dev.ratchet.replication.join;

import dev.ratchet.model.Format;
import dev.ratchet.replication.identity.LocalRun;
import dev.ratchet.replication.identity.LostPools;
import dev.ratchet.replication.ledger.Claims;
import dev.ratchet.replication.ledger.Ledger;
import dev.ratchet.replication.ledger.Marks;
import dev.ratchet.replication.ledger.Outage;
import dev.ratchet.replication.link.Peers;
import dev.ratchet.replication.log.Log;
import dev.ratchet.replication.record.Control;
import dev.ratchet.replication.record.Reopenings;
import java.util.BitSet;

/**
 * What a gate writes when it opens on disks that may all have gone back. That begins a new history,
 * which gives up all that this server lacks, and none of whose numbers the old one can have used.
 */
final class Reopening {
  private final LocalRun self;
  private final Log log;
  private final Peers peers;

  /** A skip that is dated after this was made while this run waited. */
  private final long knownMillis;

  Reopening(LocalRun self, Log log, Peers peers) {
    this.self = self;
    this.log = log;
    this.peers = peers;
    knownMillis = Math.max(self.clock().millis(), log.ledger().skippedMillis());
  }

  void write(BitSet archivedPools) {
    BitSet noted = self.host().notedPools();
    noted.or(archivedPools);
    Ledger ledger = log.ledger();
    Claims claims = ledger.claims();
    int poolCount = self.tuning().poolCount();
    if (ledger.skippedMillis() > knownMillis) {
      // Another of the servers that open now has skipped the margin.
      skip(noted, claims.windowStart());
    } else {
      // The window moves at random, or two returns to one snapshot would share it.
      skip(
          LostPools.after(ledger, noted, poolCount, self.clock().millis()),
          claims.windowStart() + 1 + self.random().nextInt(poolCount));
    }
    log.originate(0, peers.membership().fence().nextMark());
    peers.closeUnadmitted();
  }

  /** Servers that all start together cannot tell whether they have gone back. An operator can. */
  void noteOutage(boolean archiveWasUnheard) {
    if (archiveWasUnheard) {
      log.originate(0, Marks.record(Reopenings.UNHEARD, self.clock().millis()));
    }
    if (log.ledger().roster().entry(self.address()) != null && self.disk().hasRoom()) {
      new Outage(self.clock().floorMillis(), self.clock().millis() - self.ageMillis())
          .marks()
          .forEach(mark -> log.originate(0, mark));
    }
  }

  private void skip(BitSet pools, int windowStart) {
    log.originate(
        0,
        log.ledger().format() >= Format.SEVENTH
            ? new Control.Skip(pools, windowStart)
            : new Control.Claim(
                log.ledger().claims().lacking(pools, 0, self.tuning().poolCount())));
  }
}
