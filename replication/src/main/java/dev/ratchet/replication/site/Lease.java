package dev.ratchet.replication.site;

import dev.ratchet.replication.identity.LocalRun;
import dev.ratchet.replication.link.AwakeClock;
import dev.ratchet.replication.link.Peer;
import dev.ratchet.replication.log.Applier;
import dev.ratchet.replication.record.Position;
import dev.ratchet.replication.wire.Message.Grant;
import dev.ratchet.replication.wire.Message.LeaseAsk;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * This server's read lease from one other server of its site. While it lasts, that server
 * acknowledges no write that this one does not show. It ends with the link that it came over.
 */
final class Lease {
  /** Less than a renewed lease has left, so that another server's freeze stalls no read here. */
  static final long PATIENCE_MILLIS = 60;

  private static final long RENEW_MILLIS = 50;

  /** Paces the questions of a server whose leases have no length. */
  private static final long PAUSE_MILLIS = 2;

  /** A grant that cannot be met for this long is asked for again. Its server may be gone by now. */
  private static final long OFFER_MILLIS = 500;

  private static final long NONE = Long.MIN_VALUE / 2;

  /** A grant, which holds once its writes are shown here. */
  private record Offer(Peer from, List<Position> writes, long millis, long receivedAt) {}

  private final LocalRun self;
  private final Applier applier;
  private final AwakeClock clock;
  private @Nullable Peer link;
  private @Nullable Offer offer;
  private boolean asking;
  private boolean prompt;

  /** The lease names no write, because neither server had a witness. */
  private boolean waived;

  private long owedSince = NONE;
  private long silentSince;
  private long askedAt = NONE;
  private long askedRound;
  private long revokedRound;
  private long grantedRound = -1;
  private long validUntil = NONE;

  Lease(LocalRun self, Applier applier, AwakeClock clock) {
    this.self = self;
    this.applier = applier;
    this.clock = clock;
    silentSince = clock.awake();
  }

  /** Starts afresh on another link, or on none. */
  void moveTo(@Nullable Peer next) {
    link = next;
    offer = null;
    asking = false;
    validUntil = NONE;
    listenAfresh();
  }

  void listenAfresh() {
    silentSince = clock.awake();
  }

  /** Asks if that is due. With {@code urgent}, a request waits for this very lease. */
  void renew(long round, boolean urgent, boolean hasWitness, List<String> unheard) {
    long dueAt = askedAt + (urgent ? PAUSE_MILLIS : RENEW_MILLIS);
    if (link != null
        && !asking
        && offer == null
        && self.reached(self.now() + dueAt - clock.elapsed())) {
      link.send(new LeaseAsk(validUntil <= clock.elapsed(), hasWitness, unheard));
      asking = true;
      askedRound = round;
      askedAt = clock.elapsed();
      listenAfresh();
    }
  }

  void received(Peer peer, Grant grant) {
    if (asking && peer.equals(link)) {
      asking = false;
      prompt = clock.awake() - silentSince < PATIENCE_MILLIS;
      offer = new Offer(peer, grant.writes(), grant.millis(), clock.awake());
      owedSince = owedSince == NONE ? clock.awake() : owedSince;
    }
  }

  /** Returns whether a grant has come to hold. */
  boolean takeUp(boolean hasWitness) {
    // Safety rule: answer-under-lease.
    Offer granted = offer;
    boolean met =
        granted != null
            && granted.writes.stream().allMatch(write -> applier.shows(write.run(), write.usn()));
    if (granted != null && met) {
      offer = null;
      owedSince = NONE;
      waived = granted.writes.isEmpty();
      if (askedRound > revokedRound) {
        grantedRound = askedRound;
        validUntil = askedAt + granted.millis;
      }
    }
    if (waived && hasWitness) {
      waived = false;
      revoke(askedRound);
    }
    return met;
  }

  /** Returns whether it has dropped a grant that has waited long, and that may never be met. */
  boolean dropIfStuck(boolean canShow) {
    if (offer == null) {
      return false;
    }
    long patience = canShow ? 4 * OFFER_MILLIS : OFFER_MILLIS;
    boolean stuck =
        clock.awake() - offer.receivedAt > patience && !(canShow && offer.from.isInReach());
    offer = stuck ? null : offer;
    return stuck;
  }

  /** Drops a grant that does not hold yet, if it names such a write of a third server. */
  void dropIfNaming(Predicate<Position> needless) {
    if (offer instanceof Offer granted
        && granted.writes.stream()
            .anyMatch(write -> !write.run().equals(granted.from.run()) && needless.test(write))) {
      offer = null;
    }
  }

  /** Only a question of a later round counts from now on. It says that the lease had lapsed. */
  void revoke(long round) {
    validUntil = NONE;
    grantedRound = -1;
    revokedRound = Math.max(revokedRound, round);
  }

  /** Whether a question, or the lack of a link, has lasted that long. If not yet, it will wake. */
  boolean isSilentFor(long millis) {
    return (asking || link == null) && clock.reached(silentSince + millis);
  }

  /** Whether the last answer came within the patience. */
  boolean wasPrompt() {
    return prompt;
  }

  boolean isWaived() {
    return waived;
  }

  boolean hasOffer() {
    return offer != null;
  }

  /** Whether the last grant named a write that was not shown here. */
  boolean isOwing() {
    return owedSince != NONE;
  }

  void forgiveDebt() {
    owedSince = offer == null ? NONE : owedSince;
  }

  /** The server to pull from, if its grant has been waiting that long for its write. */
  @Nullable Peer overdue(long millis) {
    return offer != null && clock.awake() - owedSince > millis ? offer.from : null;
  }

  /** The round of the last question that was granted. */
  long grantedRound() {
    return grantedRound;
  }

  /** In {@link AwakeClock#elapsed} time. */
  long validUntil() {
    return validUntil;
  }
}
