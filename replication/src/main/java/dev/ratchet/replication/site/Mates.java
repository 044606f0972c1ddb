package dev.ratchet.replication.site;

import dev.ratchet.model.Stamp;
import dev.ratchet.replication.identity.LocalRun;
import dev.ratchet.replication.ledger.Electorate;
import dev.ratchet.replication.ledger.MemberLists;
import dev.ratchet.replication.ledger.Roster;
import dev.ratchet.replication.link.Peer;
import dev.ratchet.replication.link.Peers;
import dev.ratchet.replication.log.Log;
import dev.ratchet.replication.record.ServerEntry;
import dev.ratchet.replication.wire.Message.KnownList;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Keeps a link to every other server of this site, and knows which of them go unheard. */
final class Mates {
  private final LocalRun self;
  private final Log log;
  private final Peers peers;
  private final Roster roster;
  private final MemberLists lists;
  private final Map<String, Mate> linked = new LinkedHashMap<>();
  private List<String> addresses = List.of();
  private List<String> unheard = List.of();
  private long revision = -1;
  private boolean allTold;
  private boolean mostStall;

  Mates(LocalRun self, Log log, Peers peers, MemberLists lists) {
    this.self = self;
    this.log = log;
    this.peers = peers;
    this.lists = lists;
    roster = log.ledger().roster();
  }

  /** Returns whether the servers, the links or the lists have changed. */
  boolean update() {
    long now = roster.revision() + peers.revision() + lists.revision();
    if (revision == now) {
      return false;
    }
    revision = now;
    allTold = false;
    linked.values().removeIf(Mate::isClosed);
    Set<String> found = new LinkedHashSet<>(roster.present(List.copyOf(lists.everyone())));
    for (ServerEntry entry : roster.active()) {
      if (entry.site().equals(self.settings().site())) {
        found.add(entry.address());
      }
    }
    for (Peer peer : peers.all()) {
      if (peer.isLocal() && !peer.isEmpty()) {
        found.add(peer.address());
        linked.computeIfAbsent(peer.address(), _ -> new Mate(peer));
      }
    }
    found.remove(self.address());
    addresses = List.copyOf(found);
    review();
    return true;
  }

  /** Dials the missing ones, and notes who is unheard. */
  void review() {
    List<String> absent = new ArrayList<>();
    for (String address : addresses) {
      Peer peer = peers.reach(address);
      if (peers.liveness().isGone(address) || (peer != null && !peer.isLocal())) {
        absent.add(address);
      }
    }
    unheard = absent.equals(unheard) ? unheard : List.copyOf(absent);
    int stalling = 0;
    for (String address : lists.members()) {
      stalling += at(address) instanceof Mate mate && mate.stallsOften() ? 1 : 0;
    }
    mostStall = 2 * stalling >= lists.members().size();
  }

  /** Whether half of the members stall often, so that there is nobody quick to go on with. */
  boolean mostStall() {
    return mostStall;
  }

  /**
   * Tells each mate of the proposed lists. A link keeps its order, so whoever gets a grant or a
   * report knows every list in force at its sender. A proposal that a crash could still undo waits.
   */
  void tellLists() {
    // Safety rule: lists-before-leases.
    if (allTold) {
      return;
    }
    allTold = true;
    for (Mate mate : linked.values()) {
      if (mate.toldRevision != lists.revision()) {
        mate.toldRevision = lists.revision();
        lists
            .from(lists.settled())
            .forEach((stamp, members) -> {
              KnownList list = new KnownList(stamp, members, stamp.equals(lists.settled()));
              if (stamp.origin().equals(self.run()) && stamp.originUsn() > log.durableUsn()) {
                mate.toldRevision = -1;
                allTold = false;
              } else if (mate.toldLists.add(list)) {
                mate.send(list);
              }
            });
      }
    }
  }

  /** The members, the site's other active servers, and any more that have a link. */
  List<String> addresses() {
    return addresses;
  }

  /** Those that have not served for as long as a rescue waits, or that refuse connections. */
  List<String> unheard() {
    return unheard;
  }

  Collection<Mate> linked() {
    return linked.values();
  }

  @Nullable Mate at(String address) {
    return linked.get(address);
  }

  /** Whether that other server serves, and is heard. */
  boolean isPresent(String address) {
    return at(address) instanceof Mate mate
        && mate.peer() instanceof Peer peer
        && peer.isServing()
        && !unheard.contains(address);
  }

  /** This server, and the mates that can grant it a lease, as they can even with a full disk. */
  Set<String> granting() {
    Set<String> granting = new HashSet<>(Set.of(self.address()));
    for (Mate mate : linked.values()) {
      if (mate.peer() instanceof Peer peer
          && peer.isPastGate()
          && peer.quietMillis() < self.timing().rescue()) {
        granting.add(mate.address());
      }
    }
    return granting;
  }

  /** Whether this server and one other are both the whole list and all the voters. */
  boolean isPair(List<String> list) {
    // Safety rule: pair-reads-alone.
    Electorate electorate = log.ledger().electorate();
    return list.size() == 2
        && list.contains(self.address())
        && electorate.settled() instanceof Stamp voters
        && electorate.members(voters).equals(Set.copyOf(list))
        && electorate.voters().containsAll(list);
  }
}
