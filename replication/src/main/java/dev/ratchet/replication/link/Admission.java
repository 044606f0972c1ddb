package dev.ratchet.replication.link;

import dev.ratchet.replication.identity.LocalRun;
import dev.ratchet.replication.log.Applier;
import dev.ratchet.replication.log.Log;

/**
 * Decides when peers' changes may enter the journal. A client's write waits for all that is
 * journaled before it, so the unapplied tail is held to what this server has lately been getting
 * confirmed and applied in {@link #TAIL_MILLIS} and two round trips to its nearest witness, or to
 * the other site that it waits for. Convergence is a promise and comes first: a backlog that would
 * outlast {@code LinkTiming.drain} gets a tail of at least {@link #LATE_TAIL}.
 */
final class Admission {
  private static final long TAIL_MILLIS = 25;
  private static final long STUCK_MILLIS = 50;
  private static final long MEASURED_MILLIS = 100;
  private static final long PACE_MILLIS = 5 * MEASURED_MILLIS;
  private static final int SHORTEST_TAIL = 512;
  private static final int LONGEST_TAIL = 8192;

  /** Keeps a store busy with large batches. With more, it drains hardly sooner and writes queue. */
  private static final int LATE_TAIL = 4096;

  /** A disk that is slower than the network must not fill the heap. */
  private static final int UNSYNCED_BYTES = 24 << 20;

  private final LocalRun self;
  private final Log log;
  private final Applier applier;
  private final Peers peers;
  private final Pacing pacing;
  private long tail = SHORTEST_TAIL;
  private long measuredAt;
  private long measuredChanges;
  private double lastPerMilli = 1;
  private long drainedBy;
  private long drainBeganAt;
  private long changesBeforeDrain;
  private long confirmedUsn;
  private long movedAt;
  private boolean awaitsList;

  Admission(LocalRun self, Log log, Applier applier, Peers peers, Pacing pacing) {
    this.pacing = pacing;
    this.self = self;
    this.log = log;
    this.applier = applier;
    this.peers = peers;
  }

  /** Whether the oldest message that waits from a peer is to be journaled now. */
  boolean admits(Peer peer) {
    if (self.ending() != null || !self.disk().hasRoom() || log.unsyncedBytes() >= UNSYNCED_BYTES) {
      return false;
    }
    // A server that is about to open keeps its tail in memory, so a long one is paced from then on.
    if (self.isServing()
        ? peer.inbound().nextIsMounted()
        : applier.watchedUpTo(log.lastUsn()) < self.tuning().healBacklog()) {
      return true;
    }
    if (pacing.offSiteMillis() > 0 && peer.inbound().nextIsLive()) {
      // Live writes wait out a WAN round trip, and the other site's wait for these. So they are
      // held back only by what is confirmed, and not yet shown here or in the rest of the site.
      long confirmed = applier.confirmedUsn();
      long limit = Math.max(tail, LATE_TAIL);
      return applier.liveChangesUpTo(confirmed) < limit
          && (confirmed - pacing.laggingUsn() < limit || !entersSite(peer));
    }
    if (log.lastUsn() - pacing.laggingUsn() >= tail && entersSite(peer)) {
      return false;
    }
    if (awaitsList && self.isServing()) {
      // The list counts once all that its holders have is pulled, so the tail cannot shrink sooner.
      return true;
    }
    boolean awaited =
        peer.needsMeAsWitness()
            || peer.inbound().isAwaited()
            || (peer.isFollowed() && pacing.offSiteMillis() > 0 && self.isServing());
    return unapplied() < tail || (awaited && overdraws(peer.inbound()));
  }

  /**
   * Whether the next message is a backlog from another site. That comes in no faster than the whole
   * site shows it, or the slower servers would lose their read leases.
   */
  boolean entersSite(Peer peer) {
    return self.isServing() && !peer.isLocal() && peer.inbound().nextIsBacklog();
  }

  /**
   * A stream that another server's progress hangs on waits only for applying and for time, never
   * for this server's own confirmation: mutual witnesses would deadlock.
   */
  private boolean overdraws(InboundReplication inbound) {
    if (!inbound.nextIsBacklog()) {
      return inbound.nextIsLive()
          ? applier.liveChangesUpTo(applier.confirmedUsn()) < LONGEST_TAIL
          : !waitsForStore();
    }
    if (waitsForStore()) {
      return false;
    }
    // Room for the peer's tail beside this server's own, and more only to break a standstill.
    if (unapplied() < 2 * tail) {
      return true;
    }
    if (!self.isServing() && applier.witnessedUsn() >= log.lastUsn()) {
      // This tail waits only for another site, and no more of a backlog will bring that sooner.
      return false;
    }
    // A slow witness confirms in steps, and none takes longer than its whole tail does.
    double tailMillis = unapplied() / lastPerMilli;
    boolean stuck =
        self.reached(movedAt + Math.clamp((long) tailMillis, STUCK_MILLIS, 3 * STUCK_MILLIS));
    movedAt = stuck ? self.now() : movedAt;
    return stuck;
  }

  /** Whether the store has a whole tail of confirmed changes to apply. */
  boolean waitsForStore() {
    return applier.liveChangesUpTo(applier.confirmedUsn()) >= tail;
  }

  private long unapplied() {
    return applier.liveChangesUpTo(log.lastUsn());
  }

  long tail() {
    return tail;
  }

  /** Called on every turn, before {@link #admits}. */
  void measure(boolean nowAwaitsList) {
    awaitsList = nowAwaitsList;
    if (applier.confirmedUsn() > confirmedUsn) {
      confirmedUsn = applier.confirmedUsn();
      movedAt = self.now();
    }
    long millis = self.now() - measuredAt;
    if (millis < MEASURED_MILLIS) {
      return;
    }
    // A mount says nothing of how fast single changes get through.
    double perMilli = (double) (applier.appliedOneByOne() - measuredChanges) / millis;
    lastPerMilli = perMilli > 0 ? perMilli : lastPerMilli;
    measuredAt = self.now();
    measuredChanges = applier.appliedOneByOne();
    boolean late = isLate();
    // With one round trip, a tail that waits only for its witness would never grow.
    long roundTrip = Math.max(witnessRoundTripMillis(), pacing.offSiteMillis());
    long wanted = (long) (perMilli * (TAIL_MILLIS + 2 * (roundTrip + pacing.pauseMillis())));
    // By steps, since a somewhat longer tail may be enough.
    long shortest = late ? Math.min(2 * tail, LATE_TAIL) : SHORTEST_TAIL;
    tail = Math.clamp(wanted, shortest, LONGEST_TAIL);
  }

  /** A store applies in batches, so the pace of a single period says little about a drain's. */
  private boolean isLate() {
    long backlog = peers.backlog();
    if (backlog == 0) {
      drainedBy = self.now() + self.timing().links().drain();
    }
    if (backlog == 0 || log.awaitsLayers() || applier.hasUnappliedMount()) {
      drainBeganAt = self.now();
      changesBeforeDrain = measuredChanges;
    }
    long millis = self.now() - drainBeganAt;
    // A backlog that has yet to arrive is not held up by the tail.
    return millis >= PACE_MILLIS
        && (double) backlog * millis
            > (double) (measuredChanges - changesBeforeDrain) * (drainedBy - self.now())
        && peers.all().stream().anyMatch(peer -> peer.inbound().hasWaiting());
  }

  private long witnessRoundTripMillis() {
    return peers.all().stream()
        .filter(peer -> peer.isMyWitness() && peer.isInReach())
        .mapToLong(peer -> peer.outbound().confirmMillis())
        .min()
        .orElse(0);
  }
}
