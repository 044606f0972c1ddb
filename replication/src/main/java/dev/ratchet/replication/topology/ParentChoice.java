package dev.ratchet.replication.topology;

import dev.ratchet.replication.identity.LocalRun;
import dev.ratchet.replication.ledger.Layout;
import dev.ratchet.replication.ledger.Ledger;
import dev.ratchet.replication.link.InboundReplication;
import dev.ratchet.replication.link.Peer;
import dev.ratchet.replication.link.Peers;
import dev.ratchet.replication.port.Notice;
import dev.ratchet.replication.record.Control;
import dev.ratchet.replication.record.ServerEntry;
import dev.ratchet.replication.wire.Message.Echo;
import dev.ratchet.replication.wire.Message.Heads;
import dev.ratchet.replication.wire.Message.TreeRole;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Picks this server's parent. Sites are ordered by the {@link SiteMap}, and their servers by age.
 * Each server follows, and is followed by, the first serving one among some that come before it. So
 * whatever is cut off forms a tree of its own, with no election, and only a site's first live
 * server has a WAN parent. A server that lags is nobody's parent, so it may follow a younger one.
 */
public final class ParentChoice {
  /**
   * Each further level costs a write four hops. The root sends every change to each child, which
   * fills 1 Gbit/s at about 30,000 changes a second. See journal/a-writes-way.md.
   */
  private static final int ROOTS_CHILDREN = 24;

  private static final int FAN_OUT = 5;

  private static final int TRIED_PER_SITE = 3;

  /**
   * A new WAN link takes a few round trips to confirm anything, and writes must not wait for it.
   */
  private static final long OVERLAP_MILLIS = 300;

  private final LocalRun self;
  private final Ledger ledger;
  private final Peers peers;
  private List<String> candidates = List.of();
  private long builtRevision = -1;
  private boolean lags;
  private @Nullable String parent;
  private List<String> standbys = List.of();
  private @Nullable Handover handover;
  private long parentSince;
  private long probedAt = Long.MIN_VALUE / 2;
  private String linkedSite = "";
  private @Nullable Peer relieved;
  private long relievedAt;

  public ParentChoice(LocalRun self, Ledger ledger, Peers peers) {
    this.self = self;
    this.ledger = ledger;
    this.peers = peers;
  }

  private boolean isParent(Peer peer) {
    return peer.address().equals(parent);
  }

  /** Whether it is the parent, or has only just been relieved. */
  private boolean follows(Peer peer) {
    return isParent(peer) || (peer.equals(relieved) && self.now() - relievedAt < OVERLAP_MILLIS);
  }

  public TreeRole role(Peer peer) {
    return follows(peer)
        ? TreeRole.PARENT
        : standbys.contains(peer.address()) ? TreeRole.STANDBY : TreeRole.NONE;
  }

  /** Whether the parent has gone, so that {@link #review} should not wait for its next turn. */
  public boolean lostParent() {
    Peer peer = parent == null ? null : peers.find(parent);
    if (peer != null && peer.isLocal() && peer.pulsesOften()) {
      probeIfOverdue(peer);
    }
    return parent != null
        && (peer == null || hasFrozen(peer) || (peer.lags() && mayFailOver(peer)));
  }

  private boolean hasFrozen(Peer peer) {
    return isParent(peer)
        && peer.pulsesOften()
        && (peer.isLocal() || peers.clock().awake() - parentSince > self.timing().quiet())
        && peers.clock().reached(owesPulseSince(peer) + self.patience().parent());
  }

  private long owesPulseSince(Peer present) {
    return Math.max(parentSince, heardAt(present));
  }

  private long heardAt(Peer peer) {
    return peers.clock().awake() - peer.quietMillis();
  }

  /**
   * The next choices may have fallen silent together with the parent, as in one room. So they are
   * all asked halfway through its time, and not tried one after the other.
   */
  private void probeIfOverdue(Peer present) {
    long since = owesPulseSince(present);
    if (probedAt <= since && peers.clock().reached(since + self.patience().parent() / 2)) {
      probedAt = peers.clock().awake();
      candidates.stream()
          .map(peers::find)
          .filter(peer -> peer != null && peer.isLocal())
          .forEach(mate -> mate.send(new Echo(false)));
    }
  }

  private boolean ignoresProbe(Peer peer) {
    return peer.isLocal()
        && heardAt(peer) < probedAt
        && peers.clock().awake() - probedAt >= self.patience().parentPulse();
  }

  public void review() {
    if (builtRevision != ledger.siteMap().revision() || lags != peers.fitness().lags()) {
      builtRevision = ledger.siteMap().revision();
      lags = peers.fitness().lags();
      candidates = candidates();
    }
    int rank = parent == null ? -1 : candidates.indexOf(parent);
    Peer present = rank < 0 ? null : peers.find(candidates.get(rank));
    standbys = rank < 0 ? List.of() : standbysAfter(rank);
    if (present != null) {
      standbys.forEach(peers::reach);
    }
    for (String address : candidates) {
      if (present != null && isNoBetter(address, present)) {
        continue;
      }
      Peer peer = peers.reach(address);
      if (peer != null && isUsable(peer)) {
        if (present == null || !isUsable(present) || isParent(peer) || mayHandOver(present, peer)) {
          if (present != null && !present.isLocal() && !isParent(peer) && isUsable(present)) {
            relieved = present;
            relievedAt = self.now();
          }
          if (!peer.isLocal() && !peer.hello().site().equals(linkedSite)) {
            linkedSite = peer.hello().site();
            self.note(
                Notice.TOPOLOGY,
                "the site's WAN link now goes to " + address + " in " + peer.hello().site());
          }
          parentSince = isParent(peer) ? parentSince : peers.clock().awake();
          parent = address;
          handover = null;
        }

        return;
      }
      // A site that has lost its WAN link does not wait for dials while a standby is ready.
      if (peers.isUndecided(address) && !mayFailOver(present)) {
        return;
      }
    }
    if (present == null || !present.isServing() || (present.isLocal() && present.lags())) {
      parent = null;
    }
  }

  /** Of another site's servers only the oldest is worth a move, since it is that site's root. */
  private boolean isNoBetter(String address, Peer present) {
    String site = present.hello().site();
    return !present.isLocal()
        && !address.equals(parent)
        && siteOf(address).equals(site)
        && ledger.roster().layout().serversOf(site).indexOf(address) > 0
        && isUsable(present);
  }

  /**
   * The next choice. For a WAN link that is another fit server of the same site, and the next in
   * another site. Links to them are kept open, so that changing to one needs no handshake.
   */
  private List<String> standbysAfter(int rank) {
    String site = siteOf(candidates.get(rank));
    Stream<String> later = candidates.stream().skip(rank + 1L);
    if (site.equals(self.settings().site())) {
      return later.limit(1).toList();
    }
    Stream<String> beside =
        candidates.stream()
            .filter(address -> !address.equals(parent) && siteOf(address).equals(site))
            .filter(address -> peers.reach(address) instanceof Peer peer && peer.isFit());
    Stream<String> elsewhere = later.filter(address -> !siteOf(address).equals(site));
    return Stream.concat(beside.limit(1), elsewhere.limit(1)).toList();
  }

  private boolean mayFailOver(@Nullable Peer present) {
    return (present == null || !isUsable(present))
        && standbys.stream()
            .map(peers::find)
            .anyMatch(peer -> peer != null && !peer.isLocal() && isUsable(peer));
  }

  private String siteOf(String address) {
    return ledger.roster().entry(address) instanceof ServerEntry entry ? entry.site() : "";
  }

  private boolean isUsable(Peer peer) {
    return peer.isFit()
        && !hasFrozen(peer)
        && (isParent(peer) || !ignoresProbe(peer))
        && peer.quietMillis() < self.timing().quiet()
        && peer.inbound().state() != InboundReplication.State.BROKEN;
  }

  private boolean mayHandOver(Peer present, Peer better) {
    if (!better.isLocal() && (present.inbound().isBulk() || present.outbound().isBulk())) {
      // A backlog is crossing, though one large change of it may move no head for seconds.
      handover = null;
      return false;
    }
    if (handover == null || !handover.isTo(better)) {
      handover = new Handover(self, ledger.vector(), better);
    }
    return handover.advance(!present.isLocal() && better.isLocal() && hasWanLink(better));
  }

  private boolean hasWanLink(Peer mate) {
    return !ledger.serverLists().writtenBy(mate.address(), Control.RemoteList.class).isEmpty();
  }

  public void received(Peer peer, Heads heads) {
    if (handover != null && handover.isTo(peer)) {
      handover.received(heads);
    }
  }

  /**
   * Ancestors in the site's tree, then its other elders, then a few servers of each parent site.
   */
  private List<String> candidates() {
    String address = self.address();
    String site = self.settings().site();
    Layout layout = ledger.roster().layout();
    List<String> home = layout.serversOf(site);
    int rank = home.contains(address) ? home.indexOf(address) : home.size();
    Set<String> candidates = new LinkedHashSet<>();
    for (int child = rank; child > 0; child = parentOf(child)) {
      candidates.add(home.get(parentOf(child)));
    }
    // The others pass over a server that lags, so a WAN link of its own would be the site's second.
    candidates.addAll(lags ? home : home.subList(0, rank));
    candidates.remove(address);
    ledger
        .siteMap()
        .parentsOf(site)
        .forEach(other -> candidates.addAll(entrances(layout, site, other)));
    return List.copyOf(candidates);
  }

  private static int parentOf(int rank) {
    return rank <= ROOTS_CHILDREN ? 0 : 1 + (rank - ROOTS_CHILDREN - 1) / FAN_OUT;
  }

  /** Each site tries different servers of another, so that no one server carries every WAN link. */
  static List<String> entrances(Layout layout, String from, String to) {
    List<String> servers = layout.serversOf(to);
    long older = layout.sites().keySet().stream().takeWhile(site -> !site.equals(from)).count();
    return IntStream.range(0, Math.min(TRIED_PER_SITE, servers.size()))
        .mapToObj(i -> servers.get(Math.floorMod(older - 1 + i, servers.size())))
        .toList();
  }
}
