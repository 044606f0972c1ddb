package dev.ratchet.replication.site;

import dev.ratchet.replication.identity.LocalRun;
import dev.ratchet.replication.link.AwakeClock;
import dev.ratchet.replication.link.Peer;
import dev.ratchet.replication.link.Peers;
import dev.ratchet.replication.log.Applier;
import dev.ratchet.replication.record.Position;
import dev.ratchet.replication.wire.Message.Grant;
import dev.ratchet.replication.wire.Message.LeaseAsk;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * This server's read lease from one other server of its site.
 *
 * <p>While it lasts, that server acknowledges no write that this one does not show. A server that
 * does not answer is excused, since it is dead, frozen or on the other side of a split. It may only
 * be slow, so the other leases then {@linkplain StandIn stand in} for this one.
 */
final class Lease {
  private static final long RENEW_MILLIS = 50;

  /** Paces the questions of a server whose leases have no length. */
  private static final long PAUSE_MILLIS = 2;

  /** Less than a renewed lease has left, so that another server's freeze stalls no read here. */
  static final long PATIENCE_MILLIS = 60;

  /** For a server that has reason to think itself behind. */
  private static final long WARY_PATIENCE_MILLIS = 400;

  /** A silence of this length is a split, not a hitch. */
  private static final long SPLIT_MILLIS = 1000;

  /** A grant that cannot be met for this long is asked for again. Its server may be gone by now. */
  private static final long OFFER_MILLIS = 500;

  private static final long NONE = Long.MIN_VALUE / 2;
  private static final long UNLISTED = Long.MAX_VALUE;

  /** A grant, which holds once its writes are shown here. */
  private record Offer(
      Peer from, List<Position> writes, long millis, long receivedAt, boolean timely) {}

  /** What a lease needs to know of the others. */
  interface Others {
    /** The excused servers that a question is to name. */
    List<String> unheard();

    /** The round in which that list last grew. */
    long listedRound();

    /** Whether the leases that are required, apart from this one, are of most of the site. */
    boolean areMostWithout(Lease lease);
  }

  private enum Standing {
    REQUIRED,
    /** Excused until it next answers. */
    SILENT,
    /** Excused until this server shows what it saved meanwhile, so that a heal closes no site. */
    SPLIT
  }

  private final String address;
  private final LocalRun self;
  private final Applier applier;
  private final Peers peers;
  private final Marks marks;
  private final AwakeClock clock;
  private final Others others;
  private Standing standing = Standing.REQUIRED;
  private boolean wary = true;
  private boolean doubt;

  /** Its server does not serve yet. It is busy and saves nothing, so the others stand in for it. */
  private boolean starting;

  private boolean wasAlone;

  /** The lease names no write, because neither server had a witness. */
  private boolean waived;

  private long revokedRound;
  private @Nullable Peer lastLink;
  private @Nullable Peer askedOn;
  private @Nullable Offer offer;
  private long owedSince = NONE;
  private long askedRound;
  private long askedAt = NONE;
  private long unansweredSince = NONE;
  private long grantedRound = -1;
  private long validUntil = NONE;
  private long listedRound = UNLISTED;

  Lease(String address, LocalRun self, Applier applier, Peers peers, Marks marks, Others others) {
    this.others = others;
    this.marks = marks;
    this.address = address;
    this.self = self;
    this.applier = applier;
    this.peers = peers;
    clock = peers.clock();
  }

  void received(Peer peer, Grant grant) {
    if (peer.equals(askedOn)) {
      boolean timely = clock.awake() - unansweredSince < PATIENCE_MILLIS;

      offer = new Offer(peer, grant.writes(), grant.millis(), clock.awake(), timely);
      owedSince = owedSince == NONE ? clock.awake() : owedSince;
      askedOn = null;
      unansweredSince = NONE;
      wasAlone = false;
      wary = grant.millis() <= PATIENCE_MILLIS;
      if (wary && standing == Standing.SILENT) {
        standing = Standing.REQUIRED;
      }
    }
  }

  /**
   * This server was frozen. After a long pause even the excused may have come back.
   *
   * @param alone no other lease stands in for this one, so a linked server needs only a short one
   */
  void paused(long millis, boolean alone) {
    boolean linked = standing == Standing.SILENT && peers.find(address) != null;
    if (millis > SPLIT_MILLIS || (alone && (linked || millis >= ReadLeases.LONE_PAUSE_MILLIS))) {
      standing = Standing.REQUIRED;
      unansweredSince = NONE;
    }
    wary = standing == Standing.REQUIRED;
  }

  /**
   * Takes up a grant, excuses a silent server, and asks again when that is due.
   *
   * @param round what a question asked now counts as
   * @param wanted whether clients have been reading
   * @param urgent whether a request waits for this very lease
   * @param hasWitness whether this server can show anything new
   */
  void advance(long round, boolean wanted, boolean urgent, boolean hasWitness) {
    if (offer != null) {
      takeUp(offer, hasWitness);
    }
    if (waived && hasWitness) {
      waived = false;
      revoke(askedRound);
    }
    if (lastLink != null && lastLink.isClosed()) {
      validUntil = NONE;
    }
    Peer link = peers.find(address);
    if (link != null && !link.equals(lastLink)) {
      relink(link);
    }
    starting =
        link != null
            && link.isInReach()
            && !link.isServing()
            && self.takesChanges()
            && others.areMostWithout(this);
    if (askedOn != null && askedOn.isClosed()) {
      askedOn = null;
      unansweredSince = NONE;
    }
    if (link != null && !SiteMates.takesPart(link)) {
      standing = Standing.SPLIT;
    } else if (offer == null && (wanted || standing != Standing.REQUIRED || askedOn != null)) {
      if (askedOn == null && link != null && isDue(urgent)) {
        link.send(new LeaseAsk(validUntil <= clock.elapsed(), hasWitness, others.unheard()));
        askedOn = link;
        askedRound = round;
        askedAt = clock.elapsed();
        unansweredSince = clock.awake();
      } else if (askedOn != null || link == null) {
        unansweredSince = unansweredSince == NONE ? clock.awake() : unansweredSince;
        excuseIfSilent(link);
      }
    }
  }

  /**
   * The server may have stopped waiting for this one when the old link closed. If it has restarted,
   * only the others know what it had saved.
   */
  private void relink(Peer link) {
    if (self.isServing() && !self.takesChanges()) {
      // Its pulse says that it does not serve, so the other end will not begin to wait for it.
      standing = Standing.REQUIRED;
    }
    if (lastLink != null && standing == Standing.REQUIRED) {
      wary = true;
      doubt = true;
    }
    lastLink = link;
  }

  private boolean isDue(boolean urgent) {
    return (askedRound < others.listedRound() && !isExcused())
        || self.reached(
            self.now() + askedAt + (urgent ? PAUSE_MILLIS : RENEW_MILLIS) - clock.elapsed());
  }

  private boolean canShow(Offer granted, boolean hasWitness) {
    return hasWitness
        && (granted.from.isInReach() || clock.awake() - granted.receivedAt < 4 * OFFER_MILLIS);
  }

  private void takeUp(Offer granted, boolean hasWitness) {
    // Safety rule: answer-under-lease.
    if (granted.writes.stream().allMatch(write -> applier.shows(write.run(), write.usn()))) {
      offer = null;
      owedSince = NONE;
      waived = granted.writes.isEmpty();
      if (askedRound > revokedRound) {
        grantedRound = askedRound;
        validUntil = askedAt + granted.millis;
      }
      standing =
          granted.timely
              ? Standing.REQUIRED
              : standing == Standing.SPLIT ? Standing.SILENT : standing;
    } else if (clock.awake() - granted.receivedAt > OFFER_MILLIS && !canShow(granted, hasWitness)) {
      offer = null;
      // The grace after a split is for a server that is catching up, which this one cannot.
      standing = granted.from.isInReach() ? Standing.REQUIRED : standing;
    }
  }

  /** Silence says more about this server than about the other, unless most of the site answers. */
  private void excuseIfSilent(@Nullable Peer link) {
    long silence = clock.awake() - unansweredSince;
    if (standing == Standing.REQUIRED) {
      boolean quick = !wary && (silence < PATIENCE_MILLIS || others.areMostWithout(this));
      boolean gone = link == null && (!wary || peers.hasFailed(address));
      boolean dialling = link == null && wary && peers.isUndecided(address);
      long patience = quick ? PATIENCE_MILLIS : WARY_PATIENCE_MILLIS;
      if (gone || (!dialling && clock.reached(unansweredSince + patience))) {
        standing = Standing.SILENT;
        owedSince = NONE;
        doubt = wary;
      }
    } else if (silence > SPLIT_MILLIS) {
      // A server that is alone has saved nothing that the others lack, so it alone catches up.
      wasAlone |= !peers.heardWithin(SPLIT_MILLIS);
      standing = wasAlone ? Standing.SILENT : Standing.SPLIT;
    }
  }

  /** Whether this server may lack writes that no grant will name. True only once. */
  boolean takeDoubt() {
    boolean was = doubt;
    doubt = false;
    return was;
  }

  /** Asks afresh, and so learns what the silent server had saved. */
  void revoke(long round) {
    validUntil = NONE;
    grantedRound = -1;
    revokedRound = Math.max(revokedRound, round);
  }

  boolean isExcused() {
    return starting || standing != Standing.REQUIRED;
  }

  /** Whether the other leases are to stand in for this one. After a split they could not be met. */
  private boolean isUnheard() {
    return isExcused() && (standing != Standing.SPLIT || offer == null);
  }

  /** Returns whether this has changed. */
  boolean listIfUnheard(long round) {
    boolean changed = isUnheard() != isListed();
    if (changed) {
      listedRound = isUnheard() ? round : UNLISTED;
    }
    return changed;
  }

  String address() {
    return address;
  }

  boolean isListed() {
    return listedRound != UNLISTED;
  }

  /** The round of the last question that was granted, if this lease is required. */
  long grantedRound() {
    return isExcused() ? Long.MAX_VALUE : grantedRound;
  }

  /** Whether its server counts towards half of the site. */
  boolean counts() {
    return SiteMates.serves(peers.find(address));
  }

  /** Whether a request that arrived in that round, at that time, misses none of its writes. */
  boolean covers(long round, long arrivedAt, long commonRound) {
    return isExcused()
        ? validUntil(commonRound) > clock.elapsed()
        : grantedRound > round || validUntil > arrivedAt;
  }

  /**
   * A silent server may only be slow, and give up on this one in turn. It does so no sooner than
   * two spells of patience after a mark, so this one stops answering when a mark has waited for
   * one.
   *
   * @param commonRound every required lease was asked for in this round or later
   */
  long validUntil(long commonRound) {
    // Safety rule: stand-in-lease.
    Peer link = peers.find(address);
    if (!isExcused() || (isUnheard() && commonRound < listedRound)) {
      return validUntil;
    } else if (standing == Standing.SPLIT || link == null) {
      return Long.MAX_VALUE;
    }
    long waited = marks.waitingMillis(link);
    return clock.elapsed() + PATIENCE_MILLIS - (waited < SPLIT_MILLIS ? waited : 0);
  }

  /** The server to pull from, if its grant has been waiting that long for its write. */
  @Nullable Peer overdue(long millis) {
    return offer != null && clock.awake() - owedSince > millis ? offer.from : null;
  }
}
