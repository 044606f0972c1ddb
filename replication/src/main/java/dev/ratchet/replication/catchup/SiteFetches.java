package dev.ratchet.replication.catchup;

import dev.ratchet.replication.ledger.Vector;
import dev.ratchet.replication.link.Peer;
import dev.ratchet.replication.link.Peers;
import dev.ratchet.replication.record.Position;
import dev.ratchet.replication.wire.Message.Fetching;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** What the other servers of this site are fetching, and what they have been told of this one. */
final class SiteFetches {
  private final Peers peers;
  private final Vector vector;
  private final Map<Peer, Fetching> heard = new LinkedHashMap<>();
  private final Map<Peer, Fetching> told = new LinkedHashMap<>();

  /** The ends of announced offers that were of no use here. */
  private final Set<Position> declined = new HashSet<>();

  /** The peer that was last asked, unless it has since been without an offer to pass on. */
  private @Nullable Peer steady;

  SiteFetches(Peers peers, Vector vector) {
    this.peers = peers;
    this.vector = vector;
  }

  void received(Peer peer, Fetching news) {
    heard.put(peer, news);
    peer.setFetches(!news.ready());
    if (news.end() == null && peer.equals(steady)) {
      steady = null;
    }
  }

  void asking(Peer peer) {
    steady = peer;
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

  /** Whatever that peer is fetching need not be asked for again, if it answered for that. */
  void decline(Peer peer) {
    if (peer.equals(steady)
        && heard.get(peer) instanceof Fetching news
        && news.end() instanceof Position end) {
      declined.add(end);
    }
  }

  /** Whether layers that this server may need are on their way into the site. */
  boolean areComing() {
    return announces(_ -> true);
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

  /** Whether one of those mates is fetching layers that this server may need. */
  boolean announces(Predicate<Peer> among) {
    return heard.keySet().stream().anyMatch(peer -> mayHelp(peer) && among.test(peer));
  }

  /** Whether that mate's layers go further in the same journal. */
  boolean endsLater(Peer peer, Position than) {
    return heard.getOrDefault(peer, Fetching.NOTHING).end() instanceof Position end
        && end.run().equals(than.run())
        && end.usn() > than.usn();
  }

  private boolean mayHelp(Peer peer) {
    return peer.isInReach()
        && !peer.holdsUpFiles()
        && heard.getOrDefault(peer, Fetching.NOTHING).end() instanceof Position end
        && !declined.contains(end)
        && vector.position(end.run()) < end.usn();
  }

  /** Whether a serving mate is about to mount layers that this server may need. */
  boolean areComingToClients() {
    return !heard.isEmpty() && announces(Peer::isServing);
  }

  /** The serving mates that have layers ready, and so may be waiting for this server. */
  Set<String> waiting() {
    return heard.entrySet().stream()
        .filter(each ->
            each.getKey().isServing() && each.getValue().end() != null && each.getValue().ready())
        .map(each -> each.getKey().address())
        .collect(Collectors.toSet());
  }

  /** A serving mate that has changes which its stream will not bring, as after a mount. */
  Optional<Peer> goneAhead() {
    return peers.active().stream()
        .filter(peer -> peer.isLocal() && peer.isServing() && CatchUpPlanner.isAhead(peer))
        .findFirst();
  }

  /** False while that mate is seeking, fetching or readying layers. */
  boolean isReady(Peer peer) {
    return !peer.fetches();
  }
}
