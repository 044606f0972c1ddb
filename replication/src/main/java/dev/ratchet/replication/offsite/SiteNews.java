package dev.ratchet.replication.offsite;

import dev.ratchet.replication.link.Peer;
import dev.ratchet.replication.link.Peers;
import dev.ratchet.replication.wire.Message.Standing;
import dev.ratchet.replication.wire.Message.WanNews;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What the servers of a site tell each other of the WAN. A word stands until the next one. */
final class SiteNews {
  private final Peers peers;
  private final Map<Peer, WanNews> heard = new HashMap<>();

  /** All that any mate has had. */
  private final Set<Standing> standings = EnumSet.noneOf(Standing.class);

  private final Map<Peer, WanNews> told = new HashMap<>();
  private @Nullable WanNews toldToAll;
  private long peersRevision;

  SiteNews(Peers peers) {
    this.peers = peers;
  }

  void received(Peer peer, WanNews news) {
    if (peer.isLocal()) {
      heard.put(peer, news);
      standings.add(news.standing());
    }
  }

  @Nullable WanNews from(Peer peer) {
    return heard.get(peer);
  }

  @Nullable Standing standingOf(Peer peer) {
    WanNews news = heard.get(peer);
    return news == null ? null : news.standing();
  }

  /** A mate whose disk is full or slow may never get a confirmation, so it is not asked. */
  boolean anyMateIs(Standing standing) {
    return standings.contains(standing)
        && heard.entrySet().stream()
            .anyMatch(word -> word.getValue().standing() == standing && word.getKey().isServing());
  }

  void tell(WanNews news) {
    if (news.equals(toldToAll) && peersRevision == peers.revision()) {
      return;
    }
    toldToAll = news;
    peersRevision = peers.revision();
    heard.keySet().removeIf(Peer::isClosed);
    told.keySet().removeIf(Peer::isClosed);
    for (Peer peer : peers.all()) {
      if (peer.isLocal() && !news.equals(told.put(peer, news))) {
        peer.send(news);
      }
    }
  }
}
