package dev.ratchet.replication.owner;

import dev.ratchet.model.Stamp;
import dev.ratchet.replication.identity.LocalRun;
import dev.ratchet.replication.ledger.Ledger;
import dev.ratchet.replication.ledger.OwnerClaims;
import dev.ratchet.replication.link.Peers;
import dev.ratchet.replication.log.Applier;
import dev.ratchet.replication.log.Log;
import dev.ratchet.replication.port.Notice;
import dev.ratchet.replication.quorum.Ballot;
import dev.ratchet.replication.quorum.Majority;
import dev.ratchet.replication.record.Control;
import dev.ratchet.replication.wire.Message.Proof;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One claim of this run to be the owner, from its ballot until a higher claim is known.
 *
 * <p>An answer brings all that its voter held. So if a majority answers a poll and no higher claim
 * comes to light, none had passed when the poll began, and the owner has a lease from that moment.
 * A ballot on its writes proves that a majority showed them before any such claim's ballot, which
 * therefore brings them to the next owner.
 *
 * <p>Two majorities may share only one voter, so only vouched voters count: any other may have
 * forgotten its part in a revert that the token missed.
 */
final class Tenure {
  // Safety rule: owner-counts-vouched.
  static final Proof PROOF = Proof.VOUCHED;

  private final LocalRun self;
  private final Log log;
  private final Applier applier;
  private final Peers peers;
  private final OwnerClaims claims;
  private final Stamp claim;
  private final long claimedAt;
  private @Nullable Ballot ballot;
  private long actsFrom = Long.MAX_VALUE;
  private long leaseFrom = Long.MIN_VALUE;
  private @Nullable Majority poll;
  private long polledAt;
  private @Nullable Ballot commit;
  private @Nullable IntentQueue intents;
  private long committingUsn;
  private long writtenUsn;
  private long committedUsn;

  Tenure(LocalRun self, Log log, Applier applier, Peers peers) {
    this.self = self;
    this.log = log;
    this.applier = applier;
    this.peers = peers;
    claims = log.ledger().ownerClaims();
    claim = log.originate(claims.nextVersion(), new Control.OwnerClaim(self.address()));
    claimedAt = self.now();
    writtenUsn = claim.originUsn();
    ballot = new Ballot(self, log.ledger(), applier, peers, writtenUsn, PROOF);
    self.again();
  }

  /** Whether it is still the highest claim known here, and not resigned. */
  boolean stands() {
    return claims.standing() instanceof OwnerClaims.Claim highest && highest.stamp().equals(claim);
  }

  /** A poll counts this server's own word, which must be as good as the others'. */
  static boolean ownWordCounts(LocalRun self, Ledger ledger) {
    return self.isVouched() || !ledger.electorate().mayVote(self.address());
  }

  private boolean holds() {
    return stands() && ownWordCounts(self, log.ledger());
  }

  /** Whether the voters have been replaced under its ballot, so that only a new claim can pass. */
  boolean isOutdated() {
    return ballot != null && ballot.isOutdated();
  }

  /** An owner that nobody needs lets its lease run out, so an idle cluster sends nothing. */
  void advance(boolean needed) {
    if (ballot != null && ballot.passed() && holds()) {
      ballot = null;
      // Safety rule: one-owner.
      actsFrom = self.now() + (claims.hasUnresignedRival() ? self.timing().owner().hold() : 0);
      self.note(Notice.OWNER, "this server now makes the cluster's conditional writes");
    }
    if (ballot == null && intents == null) {
      intents = new IntentQueue(self, log, claim);
    }
    if (intents != null) {
      writtenUsn = intents.lastUsn();
    }
    if (ballot == null && (needed || (intents != null && !intents.isEmpty()))) {
      renewLease();
      commitWrites();
    } else {
      poll = null;
      commit = null;
    }
    if (intents != null) {
      intents.committed(committedUsn);
    }
  }

  /** Only once it {@linkplain #mayWrite may write}. */
  IntentQueue intents() {
    return Objects.requireNonNull(intents);
  }

  /** Null until its claim has passed. */
  @Nullable Announcer announcer() {
    return intents == null ? null : intents.announcer;
  }

  private void renewLease() {
    if (poll != null && poll.agrees() && holds()) {
      leaseFrom = polledAt;
      poll = null;
    }
    if (poll == null && self.reached(leaseFrom + self.timing().owner().renewal())) {
      polledAt = self.now();
      poll = new Majority(self, log.ledger(), peers, writtenUsn, PROOF);
      self.again();
    }
  }

  private void commitWrites() {
    if (commit != null && commit.passed() && holds()) {
      // Safety rule: owner-commits-at-voters.
      committedUsn = committingUsn;
      commit = null;
    }
    if (commit == null ? writtenUsn > committedUsn : commit.isOutdated()) {
      committingUsn = writtenUsn;
      commit = new Ballot(self, log.ledger(), applier, peers, committingUsn, PROOF);
      self.again();
    }
  }

  /** Whether a write may be stamped. It reads the clock, since the turn may have been paused. */
  boolean mayWrite() {
    // Safety rule: one-owner.
    return stands()
        && intents != null
        && applier.appliedUsn() >= intents.inheritedUsn()
        && self.reached(actsFrom)
        && self.host().uptimeMillis() < leaseFrom + self.timing().owner().lease();
  }

  /** Whether every earlier owner's lease is over. */
  boolean hasBegun() {
    return self.now() >= actsFrom;
  }

  Readiness readiness() {
    if (mayWrite()) {
      return Readiness.READY;
    }
    boolean stuck =
        ballot != null
            ? self.now() - claimedAt > 2 * self.timing().owner().poll()
            : poll != null && self.now() - polledAt > self.timing().owner().poll();
    return stuck ? Readiness.UNABLE : Readiness.PENDING;
  }

  /** Spares the next owner the wait for this one's lease, if no earlier lease can be left. */
  void resign() {
    if (stands() && hasBegun()) {
      log.originate(0, new Control.OwnerResignation(claim));
      log.hurryToWitnesses();
      self.note(Notice.OWNER, "this server has handed over the conditional writes");
    }
  }
}
