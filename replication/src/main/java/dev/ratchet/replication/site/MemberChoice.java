package dev.ratchet.replication.site;

import dev.ratchet.replication.identity.LocalRun;
import dev.ratchet.replication.ledger.MemberLists;
import dev.ratchet.replication.ledger.Roster;
import dev.ratchet.replication.link.Peers;
import dev.ratchet.replication.record.ServerEntry;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Which servers should be this site's members, and whether this one should say so. */
final class MemberChoice {
  /** Young clones fill a list up to this size. */
  private static final int SMALL_LIST = 3;

  private final LocalRun self;
  private final Roster roster;
  private final Peers peers;
  private final Mates mates;
  private final MemberLists lists;

  MemberChoice(LocalRun self, Roster roster, Peers peers, Mates mates, MemberLists lists) {
    this.self = self;
    this.roster = roster;
    this.peers = peers;
    this.mates = mates;
    this.lists = lists;
  }

  /**
   * The servers that serve, and the members that have not been silent for long, oldest first. Young
   * clones are often discarded, so they never outnumber the others.
   */
  List<String> best() {
    boolean urgent = !lists.hasQuorum(present()) && !mates.isPair(lists.members()) && !isDoubtful();
    List<ServerEntry> fit = new ArrayList<>();
    for (ServerEntry entry : roster.active()) {
      String address = entry.address();
      if (entry.site().equals(self.settings().site())
          && (isMember(entry) || !staysOut(address))
          && (isPresent(address)
              || (isMember(entry) ? !isSilent(address, urgent) : isOnItsWayIn(address)))) {
        fit.add(entry);
      }
    }
    fit.sort(Comparator.comparingLong(ServerEntry::joinedMillis));
    List<ServerEntry> young = new ArrayList<>(fit.stream().filter(this::isYoungClone).toList());
    young.sort(Comparator.comparing(entry -> !isMember(entry)));
    int others = fit.size() - young.size();
    int places = others == 0 ? SMALL_LIST : Math.clamp(SMALL_LIST - others, 0, others);
    fit.removeAll(young.subList(Math.min(places, young.size()), young.size()));
    return fit.stream().map(ServerEntry::address).toList();
  }

  /** It may itself be why it hears nothing, so it lets the others act first. */
  private boolean isDoubtful() {
    return peers.fitness().lags() || peers.fitness().losesPackets();
  }

  /** A server that lags does not join a list that works without it. */
  private boolean staysOut(String address) {
    boolean lags =
        address.equals(self.address())
            ? peers.fitness().lags()
            : mates.at(address) instanceof Mate mate && mate.lags();
    return lags && lists.settled() != null && lists.hasQuorum(present());
  }

  private boolean isMember(ServerEntry entry) {
    return lists.members().contains(entry.address());
  }

  private boolean isYoungClone(ServerEntry entry) {
    return entry.cloned()
        && self.clock().millis() - entry.joinedMillis() < self.timing().cloneAge();
  }

  /** A member that any other still hears stays: without it, it would need this server's lease. */
  private boolean isSilent(String member, boolean urgent) {
    return mates.unheard().contains(member)
        && (urgent || peers.liveness().absentMillis(member) >= self.timing().drop())
        && !isHeardByAMate(member);
  }

  /**
   * Whether an open proposal adds a server that another hears. A server that this one cannot hear
   * has to propose itself, and would never get in if the list that overrules it left it out.
   */
  private boolean isOnItsWayIn(String address) {
    return lists.everyone().contains(address) && isHeardByAMate(address);
  }

  private boolean isHeardByAMate(String address) {
    return mates.linked().stream()
        .anyMatch(
            mate -> mates.isPresent(mate.address()) && !mate.role.unheard().contains(address));
  }

  private boolean isPresent(String address) {
    return address.equals(self.address()) || mates.isPresent(address);
  }

  /** This server and the mates that serve. */
  Set<String> present() {
    Set<String> present = new HashSet<>(Set.of(self.address()));
    mates.addresses().stream().filter(mates::isPresent).forEach(present::add);
    return present;
  }

  /** Whether this is the first member that serves, or with none the first server. */
  boolean isFirst() {
    Stream<String> others =
        Stream.concat(Stream.of(self.address()), mates.addresses().stream()).sorted();
    return Stream.concat(lists.members().stream(), others)
        .filter(address -> isPresent(address) || peers.isUndecided(address))
        .findFirst()
        .orElseThrow()
        .equals(self.address());
  }
}
