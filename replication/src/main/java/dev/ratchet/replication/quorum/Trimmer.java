package dev.ratchet.replication.quorum;

import dev.ratchet.replication.identity.LocalRun;
import dev.ratchet.replication.ledger.Ledger;
import dev.ratchet.replication.link.Peer;
import dev.ratchet.replication.link.Peers;
import dev.ratchet.replication.log.Applier;
import dev.ratchet.replication.log.Log;
import dev.ratchet.replication.port.Journal;
import dev.ratchet.replication.port.Notice;
import dev.ratchet.replication.wire.Message.Proof;
import org.jspecify.annotations.Nullable;

/**
 * Drops journal that is older than the retention, once a majority of voters show it and this server
 * has pulled all that they showed. Any two servers then have a common source to re-seed from.
 */
public final class Trimmer {
  private static final int TRIES_PER_RETENTION = 10;
  private static final long LONGEST_PAUSE_MILLIS = 60_000;

  /**
   * Lets linked servers pull what is about to go, whatever the retention or the wall clock says.
   * Otherwise each re-seed's own changes can force the next one.
   */
  private static final long GRACE_MILLIS = 2000;

  private final LocalRun self;
  private final Log log;
  private final Applier applier;
  private final Peers peers;
  private @Nullable Majority majority;
  private long trimPoint;
  private long pulledUsn;
  private long nextTryAt;
  private long graceEndsAt;

  public Trimmer(LocalRun self, Log log, Applier applier, Peers peers) {
    this.self = self;
    this.log = log;
    this.applier = applier;
    this.peers = peers;
  }

  public void review() {
    // Safety rule: trim-by-majority.
    Ledger ledger = log.ledger();
    Journal journal = self.disk().journal();
    if (majority != null) {
      if ((self.isVouched() || !ledger.electorate().mayVote(self.address())) && majority.agrees()) {
        majority = null;
        pulledUsn = log.lastUsn();
      }
    } else if (trimPoint > ledger.trimmedUsn()) {
      // A peer that is copying will need all that was journaled meanwhile.
      if (peers.all().stream().anyMatch(Peer::holdsSeedSlot)) {
        graceEndsAt = self.now() + GRACE_MILLIS;
      }
      if (log.durableUsn() >= pulledUsn
          && self.now() >= graceEndsAt
          && ledger.serverLists().unheard().isEmpty()) {
        ledger.trim(trimPoint, journal.maxima(trimPoint));
        log.summarizeSoon();
        self.note(Notice.TRIMMED, "trimmed the journal up to USN " + trimPoint);
      }
    } else if (self.now() >= nextTryAt) {
      long retention = self.tuning().retentionMillis();
      nextTryAt = self.now() + Math.min(LONGEST_PAUSE_MILLIS, retention / TRIES_PER_RETENTION);
      trimPoint = journal.trimPoint(self.host().timeMillis() - retention, applier.storedUsn());
      if (trimPoint > ledger.trimmedUsn()) {
        graceEndsAt = self.now() + GRACE_MILLIS;
        majority = new Majority(self, ledger, peers, trimPoint, Proof.VOUCHED);
      }
    }
  }
}
