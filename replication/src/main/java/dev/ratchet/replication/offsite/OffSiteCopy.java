package dev.ratchet.replication.offsite;

import dev.ratchet.replication.identity.ClusterClock;
import dev.ratchet.replication.identity.LocalRun;
import dev.ratchet.replication.link.Peer;
import dev.ratchet.replication.link.Peers;
import dev.ratchet.replication.log.Beat;
import dev.ratchet.replication.log.Log;
import dev.ratchet.replication.record.Position;
import dev.ratchet.replication.wire.Message.Relayed;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Tracks how much of this journal is durable in another site.
 *
 * <p>A server with a WAN link learns it from its remote witness. The others learn it second-hand,
 * over the streams that carry their changes to that link: a server that holds a neighbour's journal
 * up to some point says so once its own journal, as it was then, is off site. So no change crosses
 * the WAN in order to be confirmed.
 *
 * <p>Changes that came from a neighbour are also off site as soon as that neighbour's journal is.
 * That spares all but a write's own server the trip to the WAN link and back.
 *
 * <p>Each confirmation names its anchor: the position that the remote witness confirmed. The other
 * site may never hear of this server's own position, so session tokens carry the anchor too.
 */
final class OffSiteCopy {
  /** Bounds what a cut-off site remembers. Dropping an older one only confirms it later. */
  private static final int MOST_OWED = 8192;

  /** How long news may wait for company where it most likely comes another way first. */
  private static final long UNAWAITED_MILLIS = 50;

  /** This journal up to {@code myUsn} holds a neighbour's up to {@code theirUsn}. */
  private record Owed(long myUsn, long theirUsn) {}

  /** This journal's USNs after one and up to another came from a peer's journal up to a third. */
  private record Stretch(long afterUsn, long untilUsn, Peer source, long sourceUsn) {}

  /** This journal up to a USN lies within an anchor. */
  private record Confirmed(long usn, Position anchor) {}

  /** A confirmation under another anchor, which waits for the uplink's. */
  private record Rival(Peer from, long usn, Position anchor, long cameAt) {}

  private static final class Neighbour {
    @Nullable Position anchor;
    final Deque<Owed> owed = new ArrayDeque<>();

    /** The ends of the messages that have brought it changes. It can confirm only whole ones. */
    final Deque<Long> sentEnds = new ArrayDeque<>();

    long notedUsn;
    long sentUsn;
    long offSiteUsn;

    /** Returns whether a message has come to be off site since the last call. */
    boolean hasNews(long lastSentUsn, long myOffSiteUsn) {
      if (lastSentUsn > sentUsn) {
        sentUsn = lastSentUsn;
        if (sentEnds.size() == MOST_OWED) {
          sentEnds.remove();
        }
        sentEnds.add(lastSentUsn);
      }
      boolean news = false;
      while (!sentEnds.isEmpty() && sentEnds.element() <= myOffSiteUsn) {
        sentEnds.remove();
        news = true;
      }
      return news;
    }
  }

  private final LocalRun self;
  private final Log log;
  private final Peers peers;
  private final RemoteWitnesses witnesses;
  private final Map<Peer, Neighbour> neighbours = new HashMap<>();
  private final Deque<Stretch> stretches = new ArrayDeque<>();
  private final Deque<Rival> rivals = new ArrayDeque<>();
  private @Nullable Peer uplink;
  private long peersRevision;

  private volatile @Nullable Confirmed confirmed;

  /** What the last run knew of the client writes that it left. It confirms nothing. */
  private final @Nullable Confirmed inherited;

  OffSiteCopy(LocalRun self, Log log, Peers peers, RemoteWitnesses witnesses) {
    this.self = self;
    this.log = log;
    this.peers = peers;
    this.witnesses = witnesses;
    Position anchor = log.ledger().anchor();
    inherited = anchor == null ? null : new Confirmed(log.lastUsn(), anchor);
  }

  /** It stops at what is durable here, so that a restart forgets nothing that it vouched for. */
  long usn() {
    return Math.min(confirmedUsn(), log.durableUsn());
  }

  private long confirmedUsn() {
    Confirmed now = confirmed;
    return now == null ? 0 : now.usn;
  }

  /** A position that includes the writes up to a USN, if they are off site. Safe on any thread. */
  @Nullable Position anchorOf(long usn) {
    Confirmed now = confirmed;
    if (now != null && usn <= now.usn) {
      return now.anchor;
    }
    return inherited != null && usn <= inherited.usn ? inherited.anchor : null;
  }

  /** The tree's neighbour that confirmed last, and so lies on the quickest way out of the site. */
  @Nullable Peer uplink() {
    return uplink != null && isWayOut(uplink) ? uplink : null;
  }

  private static boolean isWayOut(Peer peer) {
    return !peer.isClosed() && (peer.isInTree() || (!peer.isLocal() && peer.outbound().isActive()));
  }

  void received(Peer peer, Relayed relayed) {
    if (peer.isLocal()) {
      // Safety rule: confirm-with-time.
      ClusterClock clock = self.clock();
      clock.notesLeap(peer.address(), relayed.timeMillis(), self.now() - clock.slewedMillis());
      offer(peer, Math.min(relayed.receiversUsn(), log.lastUsn()), relayed.anchor());
      neighbour(peer).anchor = relayed.anchor();
      neighbour(peer).offSiteUsn = relayed.sendersUsn();
    }
  }

  /**
   * A change of anchor keeps the uplink's word from confirming its own changes for a round trip. So
   * a confirmation over another WAN link is taken only if the uplink's does not follow shortly.
   */
  private void offer(Peer peer, long usn, Position anchor) {
    Confirmed now = confirmed;
    Peer way = uplink();
    if (now == null || way == null || way.equals(peer) || now.anchor.run().equals(anchor.run())) {
      confirm(peer, usn, anchor);
    } else if (usn > (rivals.isEmpty() ? now.usn : rivals.getLast().usn)) {
      rivals.add(new Rival(peer, usn, anchor, self.now()));
    }
  }

  private void confirm(Peer peer, long usn, Position anchor) {
    if (usn > confirmedUsn()) {
      confirmed = new Confirmed(usn, anchor);
      uplink = isWayOut(peer) ? peer : uplink;
    }
  }

  void admitted(Peer source, long sourceUsn, long afterUsn) {
    if (stretches.size() == MOST_OWED) {
      stretches.remove();
    }
    stretches.add(new Stretch(afterUsn, log.lastUsn(), source, sourceUsn));
  }

  /** Whether the peer's word can confirm the changes that it sends, under this server's anchor. */
  boolean sharesAnchor(Peer peer) {
    Confirmed now = confirmed;
    Position theirs = neighbour(peer).anchor;
    return now != null && theirs != null && theirs.run().equals(now.anchor.run());
  }

  /** Returns whether the stretch is off site now. */
  private boolean confirm(Stretch stretch) {
    // Safety rule: saved-off-site.
    Confirmed now = confirmed;
    Neighbour source = neighbour(stretch.source);
    if (now != null
        && source.anchor != null
        && sharesAnchor(stretch.source)
        && stretch.afterUsn <= now.usn
        && now.usn < stretch.untilUsn
        && stretch.sourceUsn <= source.offSiteUsn) {
      confirm(
          stretch.source,
          stretch.untilUsn,
          source.anchor.usn() > now.anchor.usn() ? source.anchor : now.anchor);
    }
    return stretch.untilUsn <= confirmedUsn();
  }

  private Neighbour neighbour(Peer peer) {
    return neighbours.computeIfAbsent(peer, _ -> new Neighbour());
  }

  /** The uplink's confirmations get that long to catch up with those over another link. */
  void advance(long headStartMillis) {
    for (Peer peer : peers.active()) {
      if (witnesses.counts(peer)) {
        long held = peer.outbound().heldUsn();
        offer(peer, held, new Position(self.run(), held));
      }
    }
    while (!rivals.isEmpty()
        && (rivals.element().usn <= confirmedUsn()
            || self.reached(rivals.element().cameAt + headStartMillis))) {
      Rival rival = rivals.remove();
      confirm(rival.from, rival.usn, rival.anchor);
    }
    while (!stretches.isEmpty() && confirm(stretches.element())) {
      stretches.remove();
    }
    Confirmed now = confirmed;
    if (now != null) {
      log.anchor(now.usn, now.anchor);
    }
  }

  /** Called with the journal sealed. */
  void relay(boolean byTree) {
    if (peersRevision != peers.revision()) {
      peersRevision = peers.revision();
      neighbours.keySet().removeIf(Peer::isClosed);
    }
    for (Peer peer : peers.active()) {
      if (peer.isLocal() && (peer.isFollowed() || peer.outbound().isActive())) {
        relay(peer, neighbour(peer), byTree);
      }
    }
  }

  private void relay(Peer peer, Neighbour neighbour, boolean byTree) {
    // Safety rule: saved-off-site.
    long position = peer.inbound().position();
    if (position > neighbour.notedUsn) {
      neighbour.notedUsn = position;
      if (neighbour.owed.size() == MOST_OWED) {
        neighbour.owed.remove();
      }
      neighbour.owed.add(new Owed(log.lastUsn(), position));
    }
    long theirUsn = 0;
    while (!neighbour.owed.isEmpty() && neighbour.owed.element().myUsn <= usn()) {
      theirUsn = neighbour.owed.remove().theirUsn;
    }
    boolean hasNews = neighbour.hasNews(peer.outbound().lastSentChangeUsn(), usn());
    Confirmed now = confirmed;
    if (now != null && (theirUsn > 0 || hasNews)) {
      boolean awaited = !byTree || (peer.isInTree() && !peer.equals(uplink));
      peer.sendBy(
          awaited ? self.now() : Beat.after(self.now() + UNAWAITED_MILLIS),
          new Relayed(theirUsn, usn(), now.anchor, self.clock().relayedMillis(self.now())));
    }
  }

  /** Sends the journal on towards the WAN link at once. */
  void hurry() {
    Peer next = uplink();
    for (Peer peer : peers.active()) {
      if (next == null ? peer.isFollowed() : peer.equals(next)) {
        peer.outbound().hurry();
      }
    }
  }
}
