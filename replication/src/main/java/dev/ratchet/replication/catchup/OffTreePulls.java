package dev.ratchet.replication.catchup;

import dev.ratchet.replication.identity.LocalRun;
import dev.ratchet.replication.ledger.Roster;
import dev.ratchet.replication.link.AwakeClock;
import dev.ratchet.replication.link.InboundReplication;
import dev.ratchet.replication.link.Peer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Keeps a serving server from pulling a backlog over a WAN link that is not part of the tree, for
 * as long as the tree is delivering it. After a heal, every server of a site has such links to the
 * voters.
 */
final class OffTreePulls {
  private static final long PAUSE_MILLIS = 3000;

  /** The backlog that a peer reported, and when to ask it again. */
  private static final class Watch {
    long backlog = Long.MAX_VALUE;
    long askAt;
    boolean asked = true;
  }

  private final LocalRun self;
  private final AwakeClock clock;
  private final Roster roster;
  private final Map<Peer, Watch> watches = new HashMap<>();

  OffTreePulls(LocalRun self, AwakeClock clock, Roster roster) {
    this.clock = clock;
    this.roster = roster;
    this.self = self;
  }

  void advance(List<Peer> peers) {
    if (!watches.isEmpty()) {
      watches.keySet().removeIf(peer -> !isOffTree(peer) || !peer.inbound().isBusy());
    }
    for (Peer peer : peers) {
      InboundReplication inbound = peer.inbound();
      if (inbound.state() != InboundReplication.State.BEHIND || !isOffTree(peer)) {
        continue;
      }
      Watch watch = watches.computeIfAbsent(peer, _ -> new Watch());
      if (watch.asked && (inbound.backlog() < watch.backlog || inbound.treeMillis() > 0)) {
        watch.backlog = inbound.backlog();
        watch.askAt = clock.awake() + Math.max(PAUSE_MILLIS, inbound.treeMillis());
        watch.asked = false;
      } else if (!watch.asked && clock.awake() >= watch.askAt) {
        watch.asked = true;
        inbound.retryIfBehind();
        inbound.refresh();
      }
    }
  }

  /** False once the peer's backlog has neither shrunk nor moved on. */
  boolean holdsBack(Peer peer) {
    Watch watch = watches.get(peer);
    return watch != null
        && !watch.asked
        && peer.inbound().state() == InboundReplication.State.BEHIND;
  }

  private boolean isOffTree(Peer peer) {
    return self.isServing()
        && !peer.isClosed()
        && !peer.isLocal()
        && (!peer.isFollowed() || isSpareWitnessOf(peer));
  }

  /** A server with a witness in its own site does not hang on this one. */
  private boolean isSpareWitnessOf(Peer peer) {
    return !peer.isInTree() && roster.hasWitnessAtHome(peer.address());
  }
}
