package dev.ratchet.replication.owner;

import dev.ratchet.replication.identity.LocalRun;
import dev.ratchet.replication.ledger.OwnerClaims;
import dev.ratchet.replication.link.Peers;
import dev.ratchet.replication.log.Applier;
import dev.ratchet.replication.log.Log;
import dev.ratchet.replication.quorum.Majority;
import org.jspecify.annotations.Nullable;

/**
 * Makes this server the owner when a request needs that. It first sounds out the voters, since a
 * claim that is written beyond a cut would depose a working owner at the heal.
 */
final class Candidacy {
  private final LocalRun self;
  private final Log log;
  private final Applier applier;
  private final Peers peers;
  private @Nullable Tenure tenure;
  private @Nullable Majority sounding;
  private long soundedVersion;
  private long soundedAt;
  private long claimAt;
  private long neededUntil = Long.MIN_VALUE;
  private long wishedAt;
  private boolean able;

  Candidacy(LocalRun self, Log log, Applier applier, Peers peers) {
    this.self = self;
    this.log = log;
    this.applier = applier;
    this.peers = peers;
  }

  /** Has this server claim, or renew its lease, for as long as it is called. */
  Readiness seek() {
    if (!able) {
      return Readiness.UNABLE;
    }
    if (self.now() >= neededUntil) {
      self.again();
    }
    needed();
    if (tenure() instanceof Tenure standing) {
      return standing.readiness();
    }
    wishedAt = self.now();

    if (sounding == null) {
      soundedVersion = log.ledger().ownerClaims().nextVersion();
      soundedAt = self.now();
      claimAt = Long.MAX_VALUE;
      sounding = new Majority(self, log.ledger(), peers, 0, Tenure.PROOF);
      self.again();
    }
    if (self.reached(claimAt)) {
      sounding = null;
      tenure = new Tenure(self, log, applier, peers);
    }
    boolean unheard =
        claimAt == Long.MAX_VALUE && self.now() - soundedAt > self.timing().owner().poll();
    return unheard ? Readiness.UNABLE : Readiness.PENDING;
  }

  /** Whether this server is on its way to being the owner. */
  boolean isClaiming() {
    return sounding != null || (tenure != null && !tenure.hasBegun());
  }

  void needed() {
    neededUntil = self.now() + self.timing().owner().search();
  }

  /** Null unless this run's claim stands. */
  @Nullable Tenure tenure() {
    return tenure != null && tenure.stands() ? tenure : null;
  }

  /** {@code takesRequests} says whether this server is willing to own, and can save a write. */
  void advance(boolean takesRequests) {
    able = takesRequests;
    if (tenure != null && (!tenure.stands() || tenure.isOutdated())) {
      tenure = null;
    }
    if (tenure != null) {
      tenure.advance(self.now() < neededUntil);
      if (self.now() < neededUntil) {
        peers.fitness().needed();
      }
    }
    if (sounding != null) {
      if (claimAt == Long.MAX_VALUE
          && sounding.agrees()
          && Tenure.ownWordCounts(self, log.ledger())) {
        claimAt = self.now() + self.timing().owner().redial();
      }
      if (claimAt != Long.MAX_VALUE && !anotherHolds()) {
        claimAt = self.now();
      }
      // A claim that has come meanwhile gets its chance first.
      if (!able
          || self.now() >= wishedAt + self.timing().owner().renewal()
          || soundedVersion != log.ledger().ownerClaims().nextVersion()) {
        sounding = null;
      }
    }
  }

  private boolean anotherHolds() {
    return log.ledger().ownerClaims().standing() instanceof OwnerClaims.Claim claim
        && !claim.address().equals(self.address());
  }

  void resign() {
    if (tenure != null) {
      tenure.resign();
      tenure = null;
    }
  }
}
