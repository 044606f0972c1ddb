package dev.ratchet.replication.join;

import dev.ratchet.replication.catchup.CatchUpPlanner;
import dev.ratchet.replication.identity.LocalRun;
import dev.ratchet.replication.link.InboundReplication;
import dev.ratchet.replication.link.Peer;
import dev.ratchet.replication.link.Peers;
import dev.ratchet.replication.link.Poll;
import dev.ratchet.replication.wire.Message.Proof;
import java.util.Collection;
import java.util.List;

/**
 * What comes before the gate's polls: a catch-up inside the site, while the links to other sites
 * are made. No backlog then crosses the WAN, and the first poll is short enough to count.
 */
final class SiteFirst {

  private final LocalRun self;
  private final Peers peers;
  private final CatchUpPlanner planner;
  private final Poll poll;
  private long backlogSeenAt;

  SiteFirst(LocalRun self, Peers peers, CatchUpPlanner planner) {
    this.self = self;
    this.peers = peers;
    this.planner = planner;
    poll = new Poll(peers, 0, Proof.DURABLE);
  }

  /**
   * Returns true once a serving server of this site has been pulled to its tail, or none can be.
   */
  boolean advance(Collection<String> addresses) {
    boolean patient = self.ageMillis() - backlogSeenAt < self.patience().gate();
    boolean expectsMore = false;
    boolean caughtUp = false;
    for (String address : addresses) {
      Peer peer = peers.reach(address);
      if (peer == null) {
        expectsMore |= patient && planner.nearby().contains(address) && peers.isUndecided(address);
      } else if (peer.isLocal() && peer.isInReach() && !peer.isEmpty()) {
        Poll.Answer answer = poll.ask(List.of(address)).get(address);
        InboundReplication.State state = peer.inbound().state();
        if (CatchUpPlanner.hasBacklog(peer)) {
          // A relay may end its stream early, and the other servers are then asked again.
          backlogSeenAt = self.ageMillis();
          expectsMore = true;
        } else if (answer != null) {
          caughtUp |= answer.serving();
        } else {
          expectsMore |=
              patient
                  && state != InboundReplication.State.TRIMMED
                  && state != InboundReplication.State.BROKEN;
        }
      }
    }
    return caughtUp || !expectsMore;
  }
}
