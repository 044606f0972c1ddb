package dev.ratchet.replication.offsite;

import dev.ratchet.replication.identity.LocalRun;
import dev.ratchet.replication.link.AwakeClock;
import dev.ratchet.replication.link.InboundReplication;
import dev.ratchet.replication.link.Peer;
import dev.ratchet.replication.link.Peers;
import dev.ratchet.replication.log.Applier;
import dev.ratchet.replication.log.Log;
import dev.ratchet.replication.wire.Message.Changes;
import dev.ratchet.replication.wire.Message.Flow;
import dev.ratchet.replication.wire.Message.WayOut;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Knows whether this server's changes are moving towards another site, however slowly.
 *
 * <p>A sender cannot tell a long queue from a dead link, but the receiver can. So each server tells
 * those that it follows whether it hears them and takes what they send. To a server of its own site
 * it adds how its own best way out is doing. A word stands until the next one, or until its sender
 * falls silent. A word can only make writes wait longer for the other site.
 */
final class WaysOut {

  /** Ends the word of a lost link that neighbours pass round in a circle. */
  private static final int MOST_HOPS = 10;

  private static final WayOut NONE = new WayOut(Flow.CLOSED, 0);

  private static final class Neighbour {
    WayOut heard = new WayOut(Flow.UNUSED, 0);
    WayOut told = heard;
    long nextUsn;
    long heldUsn;
    long movedAt;

    /** What it has confirmed of this journal, and until when that counts as progress. */
    long confirmedUsn;

    long confirmsUntil;

    Neighbour(long metAt) {
      movedAt = metAt;
    }
  }

  private final LocalRun self;
  private final Log log;
  private final Applier applier;
  private final Peers peers;
  private final AwakeClock clock;
  private final RemoteWitnesses witnesses;
  private final Map<Peer, Neighbour> neighbours = new HashMap<>();
  private WayOut best = NONE;
  private @Nullable Peer bestPeer;
  private long peersRevision;
  private long appliedUsn;
  private long workedAt;
  private long durableTicket;
  private long syncedAt;

  WaysOut(LocalRun self, Log log, Applier applier, Peers peers, RemoteWitnesses witnesses) {
    this.self = self;
    this.log = log;
    this.applier = applier;
    this.peers = peers;
    this.witnesses = witnesses;
    clock = peers.clock();
  }

  void received(Peer peer, WayOut way) {
    neighbour(peer).heard = way;
  }

  /** How the best way out of the site is doing. */
  Flow flow() {
    return best.flow();
  }

  /** The neighbour on the best way out, if there is one. */
  @Nullable Peer next() {
    return bestPeer;
  }

  /** How the way over one neighbour is doing, by its own word. */
  Flow flowOver(Peer peer) {
    if (!peer.isFollowed() || !isHeard(peer)) {
      return Flow.CLOSED;
    }
    Flow word = neighbour(peer).heard.flow();
    if (word != Flow.UNUSED) {
      return word;
    }
    // A new WAN link's first word may be in the line's queue, which a detour would only lengthen.
    return !peer.isLocal() && peer.isInTree() ? Flow.UNLISTED : Flow.CLOSED;
  }

  void advance(@Nullable Peer detour) {
    if (peersRevision != peers.revision()) {
      peersRevision = peers.revision();
      neighbours.keySet().removeIf(Peer::isClosed);
    }
    if (bestPeer != null) {
      // A confirmation counts for a while after its stream has ended.
      bestPeer.wake();
    }
    best = NONE;
    bestPeer = null;
    for (Peer peer : peers.active()) {
      Flow flow = confirmsUnasked(peer) ? Flow.BEHIND : flowOver(peer);
      if (flow == Flow.CLOSED || !(peer.isLocal() || peer.isApart())) {
        continue;
      }
      if (peer.isLocal()) {
        offer(peer, flow, neighbour(peer).heard.hops() + 1);
      } else if (!witnesses.countsSoon(peer)) {
        offer(peer, Flow.UNLISTED, 0);

      } else {
        offer(peer, peer.equals(detour) ? flow.atMost(Flow.DETOUR) : flow, 0);
      }
    }
  }

  /**
   * A pull outside the tree can fill a slow line, and hold up the words that would link the two.
   */
  private boolean confirmsUnasked(Peer peer) {
    if (peer.isLocal() || peer.outbound().heldUsn() == 0) {
      return false;
    }
    Neighbour neighbour = neighbour(peer);
    if (peer.outbound().heldUsn() > neighbour.confirmedUsn) {
      neighbour.confirmedUsn = peer.outbound().heldUsn();
      neighbour.confirmsUntil = peer.isLasting() ? 0 : clock.awake() + self.timing().stuck();
    }
    return clock.awake() < neighbour.confirmsUntil && isHeard(peer);
  }

  private void offer(Peer peer, Flow flow, int hops) {
    int order = flow.compareTo(best.flow());
    if (hops <= MOST_HOPS && (order > 0 || (order == 0 && hops < best.hops()))) {
      best = new WayOut(flow, hops);
      bestPeer = peer;
    }
  }

  /** Called with the journal sealed. */
  void send(@Nullable Peer detour) {
    if (log.durableTicket() > durableTicket || log.durableTicket() == log.ticket()) {
      durableTicket = log.durableTicket();
      syncedAt = clock.awake();
    }
    if (applier.appliedUsn() > appliedUsn || log.awaitsLayers()) {
      appliedUsn = applier.appliedUsn();
      workedAt = clock.awake();
    }
    for (Peer peer : peers.active()) {
      if (peer.isFollowed() || neighbours.containsKey(peer)) {
        Neighbour neighbour = neighbour(peer);
        Flow intake = intake(peer, neighbour);
        // Two sites that each took the other's detour for the tree's link could both let go.
        Flow most = peer.isLocal() ? best.flow() : peer.equals(detour) ? Flow.DETOUR : Flow.OPEN;
        Flow flow = intake.atMost(most);
        WayOut way =
            new WayOut(flow, peer.isLocal() && flow.compareTo(Flow.CLOSED) > 0 ? best.hops() : 0);
        if (!way.equals(neighbour.told)) {
          neighbour.told = way;
          peer.send(way);
        }
      }
    }
  }

  /** How the peer's changes are coming into this server's journal. */
  private Flow intake(Peer peer, Neighbour neighbour) {
    InboundReplication inbound = peer.inbound();
    long nextUsn = inbound.next() instanceof Changes next ? next.untilUsn() : 0;
    boolean active = inbound.state() == InboundReplication.State.ACTIVE;
    boolean owes = nextUsn > 0 || !active || inbound.position() > inbound.heldUsn();
    boolean took = neighbour.nextUsn > 0 && neighbour.nextUsn != nextUsn;
    if (!owes || took || inbound.heldUsn() > neighbour.heldUsn) {
      neighbour.movedAt = clock.awake();
    }
    neighbour.nextUsn = nextUsn;
    neighbour.heldUsn = inbound.heldUsn();
    if (!peer.isFollowed() || !(peer.isLocal() || peer.isLasting())) {
      return Flow.UNUSED;
    }
    if (!isHeard(peer)
        || !self.disk().hasRoom()
        || clock.awake() - syncedAt > self.timing().stuck()
        || inbound.state() == InboundReplication.State.BROKEN
        || (inbound.state() == InboundReplication.State.TRIMMED && !log.awaitsLayers())) {
      return Flow.CLOSED;
    }
    if (clock.awake() - neighbour.movedAt > self.timing().stuck()) {
      return clock.awake() - workedAt > self.timing().stuck() ? Flow.CLOSED : Flow.BEHIND;
    }
    return active && !inbound.isBulk() ? Flow.OPEN : Flow.BEHIND;
  }

  private boolean isHeard(Peer peer) {
    return !peer.isClosed()
        && !clock.reached(clock.awake() - peer.quietMillis() + self.timing().quiet());
  }

  private Neighbour neighbour(Peer peer) {
    Neighbour neighbour = neighbours.get(peer);
    if (neighbour == null) {
      neighbour = new Neighbour(clock.awake());
      neighbours.put(peer, neighbour);
    }
    return neighbour;
  }
}
