package dev.ratchet.replication.offsite;

import dev.ratchet.replication.identity.LocalRun;
import dev.ratchet.replication.ledger.Ledger;
import dev.ratchet.replication.link.Peer;
import dev.ratchet.replication.link.Peers;
import dev.ratchet.replication.wire.Message.Flow;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A WAN link outside the tree, for as long as the tree gives this site none. The tree links only a
 * site's oldest server, and only to a few of an older site. Here every server tries every server of
 * every site that may hold its second copy.
 */
final class Detour {
  private final LocalRun self;
  private final Ledger ledger;
  private final Peers peers;
  private final WaysOut ways;
  private @Nullable Peer peer;
  private boolean taken;
  private long dueAt;
  private long linkedAt;

  Detour(LocalRun self, Ledger ledger, Peers peers, WaysOut ways) {
    this.self = self;
    this.ledger = ledger;
    this.peers = peers;
    this.ways = ways;
  }

  /** The server of another site that this one follows as a second parent. */
  @Nullable Peer peer() {
    return taken ? peer : null;
  }

  /**
   * @param listens whether there is another site, and this server takes part in the tree
   */
  void review(boolean listens) {
    // Safety rule: alone-by-silence.
    linkedAt = ways.flow() == Flow.CLOSED && listens ? linkedAt : peers.clock().awake();
    if (!listens) {
      forget();
    } else if (peer == null) {
      search();
    } else if (!holdsData(peer) || (!taken && ways.flow() != Flow.CLOSED)) {
      forget();
    } else if (!taken) {
      peers.reach(peer.address());
      if (isDue()) {
        taken = true;
        hold(self.timing().wan().detour());
      }
    } else if (ways.flow() != Flow.OPEN && ways.flowOver(peer) != Flow.CLOSED) {
      hold(self.timing().wan().detour());
    } else if (isDue()) {
      forget();
    }
  }

  private void search() {
    if (ways.flow() != Flow.CLOSED || !isDue()) {
      return;
    }
    List<String> sites = ledger.siteMap().secondSitesOf(self.settings().site());
    List<Peer> linked =
        peers.all().stream()
            .filter(other ->
                sites.contains(other.hello().site()) && holdsData(other) && !other.isInTree())
            .toList();
    boolean anyServes = linked.stream().anyMatch(Peer::isServing);
    if (anyServes) {
      linked = linked.stream().filter(Peer::isServing).toList();
    }
    List<String> remote =
        sites.stream().flatMap(site -> ledger.roster().layout().serversOf(site).stream()).toList();
    if (!anyServes && !remote.isEmpty()) {
      peers.reach(any(remote));
      long now = peers.clock().awake();
      dueAt =
          now
              + Math.clamp(
                  (now - linkedAt) / 8,
                  self.timing().wan().review(),
                  self.timing().wan().longestDial());
    }
    if (!linked.isEmpty()) {
      peer = any(linked);
      hold(self.isOpen() ? self.timing().wan().detour() : self.timing().wan().gateDetour());
    }
  }

  /** A server at its gate can hold a copy, and may be all that is left of its site. */
  private static boolean holdsData(Peer other) {
    return other.isInReach() && !other.isEmpty();
  }

  private void forget() {
    peer = null;
    taken = false;
    dueAt = 0;
  }

  private void hold(long millis) {
    dueAt = peers.clock().awake() + millis + self.random().nextLong(millis);
  }

  private boolean isDue() {
    return peers.clock().awake() >= dueAt;
  }

  private <T> T any(List<T> items) {
    return items.get(self.random().nextInt(items.size()));
  }
}
