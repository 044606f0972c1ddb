package dev.ratchet.replication.catchup;

import dev.ratchet.model.Format;
import dev.ratchet.replication.identity.LocalRun;
import dev.ratchet.replication.link.InboundReplication;
import dev.ratchet.replication.link.Peer;
import dev.ratchet.replication.link.Peers;
import dev.ratchet.replication.wire.Message.Replaying;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Lets one serving server of a site at a time pull a backlog from another site. After a heal there
 * can be several links between the two, and a backlog that fills the line keeps them all alive.
 */
final class WanReplays {
  private static final String NONE = "";

  private final LocalRun self;
  private final Peers peers;
  private final Map<Peer, String> heard = new HashMap<>();
  private String told = NONE;
  private long toldRevision;

  WanReplays(LocalRun self, Peers peers) {
    this.self = self;
    this.peers = peers;
  }

  void received(Peer mate, Replaying news) {
    heard.keySet().removeIf(Peer::isClosed);
    heard.put(mate, news.site());
  }

  /** Tells the mates of this server's replay from that source, for as long as it moves. */
  void tell(@Nullable Peer source) {
    String site =
        source != null
                && crosses(source)
                && source.inbound().isBulk()
                && !source.inbound().standsStill()
            ? source.hello().site()
            : NONE;
    if (!site.equals(told) || (!site.equals(NONE) && toldRevision != peers.revision())) {
      told = site;
      toldRevision = peers.revision();
      peers.all().stream()
          .filter(peer -> peer.isLocal() && peer.format() >= Format.SEVENTH)
          .forEach(mate -> mate.send(new Replaying(site)));
    }
  }

  /** Whether a mate is bringing the backlog that this source has. */
  boolean holdsBack(Peer source) {
    return source.inbound().state() == InboundReplication.State.BEHIND
        && rivals(source).findAny().isPresent();
  }

  /** Of those that began at once, the one with the lowest address goes on. */
  boolean givesWay(Peer source) {
    return rivals(source).anyMatch(mate -> mate.address().compareTo(self.address()) < 0);
  }

  private Stream<Peer> rivals(Peer source) {
    return heard.keySet().stream()
        .filter(mate -> crosses(source) && mate.isFit())
        .filter(mate -> source.hello().site().equals(heard.get(mate)));
  }

  private boolean crosses(Peer source) {
    return self.isServing() && !source.isLocal();
  }
}
