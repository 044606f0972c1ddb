package dev.ratchet.replication.site;

import dev.ratchet.model.Format;
import dev.ratchet.replication.identity.LocalRun;
import dev.ratchet.replication.ledger.Roster;
import dev.ratchet.replication.link.Peer;
import dev.ratchet.replication.link.Peers;
import dev.ratchet.replication.record.ServerEntry;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The other servers of this site: those of the roster, and any more that have a link.
 *
 * <p>One that served over a link stays a mate without it, until the roster has news of it. This
 * server may owe it writes, and it may hold a lease.
 *
 * <p>Expired clones are dialled too. They may be saving writes beyond a cut, and they never dial a
 * server that joined after it. Each of the latest counts as a mate while its first dial is
 * undecided. The rest pile up for years, so they are dialled in turn.
 */
final class SiteMates {
  private static final int LATEST_EXPIRED = 32;
  private static final long TURN_MILLIS = 1000;

  /** The last link of a server that the roster did not place here, at that version of its entry. */
  private record Unlisted(Peer link, long version) {}

  private final LocalRun self;
  private final Roster roster;
  private final Peers peers;
  private final Map<String, Unlisted> unlisted = new LinkedHashMap<>();
  private List<String> addresses = List.of();
  private List<String> expired = List.of();
  private List<String> undecided = List.of();
  private int turn;
  private long nextTurnAt;
  private long rosterRevision = -1;
  private long linksRevision = -1;

  SiteMates(LocalRun self, Roster roster, Peers peers) {
    this.self = self;
    this.roster = roster;
    this.peers = peers;
  }

  /** Returns whether the list has changed. */
  boolean update() {
    if (rosterRevision != roster.revision()) {
      expired = roster.expiredIn(self.settings().site());
    }
    if (!dialExpired()
        && rosterRevision == roster.revision()
        && linksRevision == peers.revision()) {
      return false;
    }
    rosterRevision = roster.revision();
    linksRevision = peers.revision();
    Set<String> found = new LinkedHashSet<>();
    for (ServerEntry entry : roster.active()) {
      if (entry.site().equals(self.settings().site())) {
        found.add(entry.address());
      }
    }
    trackUnlisted(found);
    found.addAll(unlisted.keySet());
    found.addAll(undecided);
    for (Peer peer : peers.all()) {
      if (peer.isLocal()) {
        found.add(peer.address());
      } else {
        found.remove(peer.address());
      }
    }
    found.remove(self.address());
    List<String> before = addresses;
    addresses = List.copyOf(found);
    return !addresses.equals(before);
  }

  private void trackUnlisted(Set<String> listed) {
    // Safety rule: account-for-the-absent.
    for (Peer peer : peers.all()) {
      if (peer.isLocal()) {
        unlisted.put(peer.address(), new Unlisted(peer, roster.version(peer.address())));
      }
    }
    unlisted
        .values()
        .removeIf(mate -> {
          String address = mate.link.address();
          return listed.contains(address)
              || roster.isDeclaredGone(address)
              || roster.version(address) != mate.version
              || (mate.link.isClosed() && !mate.link.isPastGate());
        });
  }

  /** Returns whether the undecided ones have changed. */
  private boolean dialExpired() {
    if (expired.isEmpty() && undecided.isEmpty()) {
      return false;
    }
    List<String> latest = expired.subList(0, Math.min(expired.size(), LATEST_EXPIRED));
    latest.forEach(peers::reach);
    if (expired.size() > LATEST_EXPIRED && self.now() >= nextTurnAt) {
      nextTurnAt = self.now() + TURN_MILLIS;
      turn = (turn + 1) % (expired.size() - LATEST_EXPIRED);
      peers.reach(expired.get(LATEST_EXPIRED + turn));
    }
    List<String> before = undecided;
    undecided = latest.stream().filter(peers::isUndecided).toList();
    return !undecided.equals(before);
  }

  List<String> addresses() {
    return addresses;
  }

  /** Whether a link's server counts towards half of the site. */
  static boolean serves(@Nullable Peer peer) {
    return peer != null && takesPart(peer) && peer.isServing();
  }

  /** One with no data answers no client, and one that is too old knows no leases. */
  static boolean takesPart(Peer peer) {
    return !peer.isEmpty() && peer.format() > Format.FIRST;
  }
}
