package dev.ratchet.replication.catchup;

import dev.ratchet.replication.ledger.Vector;
import dev.ratchet.replication.link.Peer;
import dev.ratchet.replication.link.Peers;
import dev.ratchet.replication.record.Position;
import dev.ratchet.replication.wire.Message.Fetching;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** What the other servers of this site are fetching, and what they have been told of this one. */
final class SiteFetches {
  private final Peers peers;
  private final Vector vector;
  private final Map<Peer, Fetching> heard = new LinkedHashMap<>();
  private final Map<Peer, Fetching> told = new LinkedHashMap<>();

  /** The ends of announced offers that were of no use here. */
  private final Set<Position> declined = new HashSet<>();

  SiteFetches(Peers peers, Vector vector) {
    this.peers = peers;
    this.vector = vector;
  }

  void received(Peer peer, Fetching news) {
    heard.put(peer, news);
  }

  void tell(Fetching own) {
    if (heard.isEmpty() && told.isEmpty() && own.equals(Fetching.NOTHING)) {
      return;
    }
    heard
        .entrySet()
        .removeIf(each -> each.getKey().isClosed() || each.getValue().equals(Fetching.NOTHING));
    declined.removeIf(end -> heard.values().stream().noneMatch(news -> end.equals(news.end())));
    if (own.equals(Fetching.NOTHING)) {
      told.keySet().stream().filter(peer -> !peer.isClosed()).forEach(peer -> peer.send(own));
      told.clear();
      return;
    }
    for (Peer peer : peers.all()) {
      if (peer.isLocal() && !peer.isEmpty() && !own.equals(told.put(peer, own))) {
        peer.send(own);
      }
    }
  }

  /** Whatever that peer is fetching need not be asked for again. */
  void decline(Peer peer) {
    if (heard.get(peer) instanceof Fetching news && news.end() instanceof Position end) {
      declined.add(end);
    }
  }

  /** Whether layers that this server may need are on their way into the site. */
  boolean areComing() {
    return heard.keySet().stream().anyMatch(this::mayHelp);
  }

  /** The last server of a chain. It dials along the chains until it has found one. */
  @Nullable Peer endOfChain(Predicate<Peer> among) {
    for (Map.Entry<Peer, Fetching> each : heard.entrySet()) {
      Peer peer = each.getKey();
      if (mayHelp(peer) && among.test(peer)) {
        if (!each.getValue().borrower().isEmpty()) {
          peers.reach(each.getValue().borrower());
        } else if (peer.inbound().mayRetry()) {
          return peer;
        }
      }
    }
    return null;
  }

  private boolean mayHelp(Peer peer) {
    return peer.isInReach()
        && !peer.lags()
        && heard.getOrDefault(peer, Fetching.NOTHING).end() instanceof Position end
        && !declined.contains(end)
        && vector.position(end.run()) < end.usn();
  }

  /** Whether a serving mate is about to mount layers that this server may need. */
  boolean areComingToClients() {
    return !heard.isEmpty()
        && heard.keySet().stream().anyMatch(peer -> peer.isServing() && mayHelp(peer));
  }

  /** Whether a serving mate has layers ready, and so may be waiting for this server. */
  boolean isAnyWaiting() {
    return heard.entrySet().stream()
        .anyMatch(each ->
            each.getKey().isServing() && each.getValue().end() != null && each.getValue().ready());
  }

  /** False while that mate is seeking, fetching or readying layers. */
  boolean isReady(Peer peer) {
    return heard.getOrDefault(peer, Fetching.NOTHING).ready();
  }
}
