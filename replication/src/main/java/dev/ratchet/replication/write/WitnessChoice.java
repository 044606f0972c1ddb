package dev.ratchet.replication.write;

import dev.ratchet.replication.identity.LocalRun;
import dev.ratchet.replication.ledger.Layout;
import dev.ratchet.replication.ledger.Ledger;
import dev.ratchet.replication.ledger.Roster;
import dev.ratchet.replication.link.Peer;
import dev.ratchet.replication.link.Peers;
import dev.ratchet.replication.record.ServerEntry;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Picks two witnesses: this server's neighbours on a ring of its site, sorted by address. So every
 * server carries about two, and a cut through the ring leaves most servers one of theirs. Where
 * servers name their rooms, the ring takes one from each room in turn, and a server skips its own
 * room if it can.
 */
final class WitnessChoice {
  private static final int WITNESSES = 2;

  private final LocalRun self;
  private final Ledger ledger;
  private final Peers peers;
  private List<String> preferred = List.of();
  private List<String> lessWanted = List.of();
  private long builtRevision = -1;
  private long builtAt;

  WitnessChoice(LocalRun self, Ledger ledger, Peers peers) {
    this.self = self;
    this.ledger = ledger;
    this.peers = peers;
  }

  /**
   * The best list now, or null while a dial is undecided.
   *
   * @param healthy present witnesses, which are usable even when they are at their gate
   * @param evenAtGate whether any server with data will do, as for a new cluster's first lists
   */
  @Nullable List<String> choose(
      Collection<String> healthy, Collection<String> barred, boolean evenAtGate) {
    buildRing();
    List<String> chosen = new ArrayList<>();
    // One from each way round the ring, and then any others.
    for (int pass = 0; pass < 2 * WITNESSES && chosen.size() < WITNESSES; pass++) {
      for (String address :
          pass == 0
              ? preferred
              : pass == 1 ? preferred.reversed() : others(healthy, chosen.isEmpty())) {
        if (chosen.contains(address)
            || (pass < WITNESSES
                && (trails(address) || (isQuiet(address) && !healthy.contains(address))))
            || barred.contains(address)
            || address.equals(self.address())
            || ledger.roster().isDeclaredGone(address)) {
          continue;
        }
        Peer peer = peers.reach(address);
        if (healthy.contains(address)
            || (peer != null
                && (evenAtGate ? peer.isInReach() && !peer.isEmpty() : peer.isServing()))) {
          chosen.add(address);
          break;
        }
        if (peers.isUndecided(address)) {
          return null;
        }
      }
      if (chosen.isEmpty()) {
        // Even one that has lagged: with none in its site, a cut-off server could show nothing.
        preferred.stream()
            .filter(address ->
                barred.contains(address)
                    && peers.find(address) instanceof Peer peer
                    && peer.isServing())
            .limit(evenAtGate ? 0 : 1)
            .forEach(chosen::add);
      }
    }
    return chosen;
  }

  private boolean isQuiet(String address) {
    return peers.find(address) instanceof Peer peer && peer.quietMillis() >= self.timing().rescue();
  }

  private boolean trails(String address) {
    return peers.find(address) instanceof Peer peer && peer.trails();
  }

  /**
   * The quicker witness sets the pace, so the second had better trail than be a young clone or
   * share this server's room. Any mate comes before a server beyond the WAN.
   */
  private List<String> others(Collection<String> healthy, boolean first) {
    Set<String> mates = new LinkedHashSet<>(first ? trailingLast(lessWanted) : preferred);
    mates.addAll(first ? preferred : trailingLast(lessWanted));
    Set<String> others = new LinkedHashSet<>();
    others.addAll(nearSites(healthy));
    others.addAll(healthy);
    others.addAll(ledger.electorate().voters());
    for (Peer peer : peers.all()) {
      others.add(peer.address());
    }
    return Stream.concat(mates.stream(), trailingLast(others).stream()).toList();
  }

  private List<String> trailingLast(Collection<String> addresses) {
    return addresses.stream().sorted(Comparator.comparing(this::trails)).toList();
  }

  /**
   * A small site's further witnesses are in the nearest sites, where the present ones come first.
   */
  private List<String> nearSites(Collection<String> healthy) {
    String home = self.settings().site();
    Layout layout = ledger.roster().layout();
    if (layout.serversOf(home).size() > WITNESSES) {
      return List.of();
    }
    List<String> sites = ledger.siteMap().nearSitesOf(home);
    return Stream.concat(
            Stream.concat(healthy.stream(), ledger.electorate().voters().stream())
                .filter(address ->
                    ledger.roster().entry(address) instanceof ServerEntry entry
                        && sites.contains(entry.site())),
            sites.stream().flatMap(site -> layout.serversOf(site).stream().limit(WITNESSES)))
        .toList();
  }

  /** Lists the site clockwise from this server. Probation ends with time, so it is redone often. */
  private void buildRing() {
    Roster roster = ledger.roster();
    if (builtRevision == roster.revision() && self.now() - builtAt < 1000) {
      return;
    }
    builtRevision = roster.revision();
    builtAt = self.now();
    boolean young = self.isYoungClone(roster.entry(self.address()));
    Map<String, String> rooms = new TreeMap<>();
    List<String> spare = new ArrayList<>();
    for (String address : new TreeSet<>(roster.layout().serversOf(self.settings().site()))) {
      if (roster.entry(address) instanceof ServerEntry entry
          && (young || !self.isOnProbation(entry))) {
        rooms.put(address, entry.placement().room());
      } else {
        spare.add(address);
      }
    }
    String room = self.settings().placement().room();
    rooms.put(self.address(), room);
    List<String> ring = byTurns(rooms);
    Collections.rotate(ring, -ring.indexOf(self.address()));
    ring.removeFirst();
    List<String> elsewhere =
        ring.stream()
            .filter(address -> room.isEmpty() || !room.equals(rooms.get(address)))
            .toList();
    preferred = elsewhere.isEmpty() ? ring : elsewhere;
    lessWanted =
        Stream.concat(ring.stream().filter(address -> !preferred.contains(address)), spare.stream())
            .toList();
  }

  /** The first server of each room, then the second of each, and so on. */
  private static List<String> byTurns(Map<String, String> rooms) {
    Map<String, Integer> counts = new HashMap<>();
    Map<String, Integer> turns = new HashMap<>();
    rooms.forEach((address, room) -> turns.put(address, counts.merge(room, 1, Integer::sum)));
    List<String> order = new ArrayList<>(rooms.keySet());
    order.sort(
        Comparator.comparingInt((String address) -> turns.getOrDefault(address, 0))
            .thenComparing(address -> rooms.getOrDefault(address, "")));
    return order;
  }
}
