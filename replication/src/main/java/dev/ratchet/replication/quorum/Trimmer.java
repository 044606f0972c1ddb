package dev.ratchet.replication.quorum;

import dev.ratchet.model.Stamp;
import dev.ratchet.replication.identity.LocalRun;
import dev.ratchet.replication.ledger.Electorate;
import dev.ratchet.replication.ledger.Ledger;
import dev.ratchet.replication.link.Peer;
import dev.ratchet.replication.link.Peers;
import dev.ratchet.replication.link.Poll;
import dev.ratchet.replication.log.Applier;
import dev.ratchet.replication.log.Log;
import dev.ratchet.replication.port.Journal;
import dev.ratchet.replication.port.Notice;
import dev.ratchet.replication.wire.Message.Proof;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Drops journal that is older than the retention, once a majority of voters show it and this server
 * has pulled all that they showed. Any two servers then have a common source to re-seed from.
 *
 * <p>The voters are asked long before a segment expires, since a full disk can pull nothing. The
 * summary keeps their word through a restart. Beyond what they have agreed to, such a disk drops
 * only what nearly every voter holds.
 */
public final class Trimmer {
  private static final int TRIES_PER_RETENTION = 10;
  private static final long LONGEST_PAUSE_MILLIS = 60_000;

  /** Every server asks the same few voters, and holds a link to each for seconds afterwards. */
  private static final int ASKS_PER_RETENTION = 20;

  private static final int SERVERS_AT_ONCE = 8;

  private final LocalRun self;
  private final Log log;
  private final Applier applier;
  private final Peers peers;
  private @Nullable Majority majority;
  private @Nullable Poll everyone;
  private long askedUsn;
  private long agreedUsn;
  private long expiredUsn;
  private long pulledUsn;
  private long nextTryAt;
  private long nextAskAt;

  /** Without a grace for linked servers, each re-seed's own changes can force the next one. */
  private long graceEndsAt;

  public Trimmer(LocalRun self, Log log, Applier applier, Peers peers) {
    this.self = self;
    this.log = log;
    this.applier = applier;
    this.peers = peers;
    // A suspect may have been reverted together with the voters that agreed.
    agreedUsn = self.identity().suspect() ? 0 : log.ledger().agreedUsn(self.address());
    log.ledger().agreeToTrim(self.address(), agreedUsn);
  }

  public void review() {
    // Safety rule: trim-by-majority.
    Ledger ledger = log.ledger();
    Journal journal = self.disk().journal();
    if (majority != null) {
      boolean counts = self.isVouched() || !ledger.electorate().mayVote(self.address());
      if ((counts && majority.agrees()) || (!self.disk().hasRoom() && isHeldWidely())) {
        majority = null;
        everyone = null;
        agreedUsn = askedUsn;
        pulledUsn = log.lastUsn();
        ledger.agreeToTrim(self.address(), agreedUsn);
        log.summarizeSoon();
      }
    }
    long trimPoint = Math.min(expiredUsn, agreedUsn);
    if (trimPoint > ledger.trimmedUsn()) {
      // A peer that is copying will need all that was journaled meanwhile.
      if (peers.all().stream().anyMatch(Peer::holdsSeedSlot)) {
        graceEndsAt = self.now() + self.timing().voters().grace();
      }
      if (log.durableUsn() >= pulledUsn
          && self.now() >= graceEndsAt
          && !ForgottenVotes.mayExist(ledger)) {
        ledger.trim(trimPoint, journal.maxima(trimPoint));
        log.summarizeSoon();
        self.note(Notice.TRIMMED, "trimmed the journal up to USN " + trimPoint);
      }
    } else if (self.now() >= nextTryAt) {
      long retention = self.tuning().retentionMillis();
      nextTryAt = self.now() + Math.min(LONGEST_PAUSE_MILLIS, retention / TRIES_PER_RETENTION);
      long now = self.clock().millis();
      expiredUsn = journal.trimPoint(now - retention, now, applier.storedUsn());
      graceEndsAt = self.now() + self.timing().voters().grace();
      if (majority == null && (self.now() >= nextAskAt || !self.disk().hasRoom())) {
        askedUsn =
            journal.trimPoint(now - retention / TRIES_PER_RETENTION, now, applier.storedUsn());
        if (askedUsn > Math.max(agreedUsn, ledger.trimmedUsn())) {
          nextAskAt = self.now() + retention / ASKS_PER_RETENTION;
          majority = new Majority(self, ledger, peers, askedUsn, Proof.VOUCHED);
        }
      }
    }
  }

  /**
   * Whether every server holds it, or so many voters that any majority shares two with them.
   * Whatever an absent server has trimmed, two servers then hold both.
   */
  private boolean isHeldWidely() {
    Poll poll = everyone == null ? new Poll(peers, askedUsn, Proof.DURABLE) : everyone;
    everyone = poll;
    Predicate<String> holds = address -> address.equals(self.address()) || poll.hasReplied(address);
    Electorate electorate = log.ledger().electorate();
    Stamp base = Objects.requireNonNull(electorate.settled());
    List<String> missing =
        log.ledger().roster().mayReturn().stream()
            .filter(holds.negate())
            .limit(SERVERS_AT_ONCE)
            .toList();
    poll.ask(missing);
    poll.ask(electorate.members(base).stream().filter(holds.negate()).toList());
    return missing.isEmpty()
        || electorate.sets(base).stream()
            .allMatch(voters -> voters.stream().filter(holds).count() > (voters.size() + 1) / 2);
  }
}
