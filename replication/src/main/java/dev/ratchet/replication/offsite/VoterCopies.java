package dev.ratchet.replication.offsite;

import dev.ratchet.model.Stamp;
import dev.ratchet.replication.identity.LocalRun;
import dev.ratchet.replication.ledger.Electorate;
import dev.ratchet.replication.ledger.Ledger;
import dev.ratchet.replication.ledger.Roster;
import dev.ratchet.replication.link.Peer;
import dev.ratchet.replication.link.Peers;
import dev.ratchet.replication.record.ServerEntry;
import dev.ratchet.replication.wire.Message.ListAsk;
import dev.ratchet.replication.wire.Message.ListHeld;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Finds out whether a record of this journal is where a lost site will look for it: on a majority
 * of each voter set in force, and on a voter of each outside this site. For a set that has none,
 * the oldest server of the other sites stands in.
 */
final class VoterCopies {

  private final LocalRun self;
  private final Peers peers;
  private final Roster roster;
  private final Electorate electorate;
  private final Set<Peer> asked = new HashSet<>();
  private final Map<String, ListHeld> answers = new HashMap<>();
  private final Map<Peer, ListAsk> owed = new LinkedHashMap<>();
  private long askedUsn;

  VoterCopies(LocalRun self, Ledger ledger, Peers peers) {
    this.self = self;
    this.peers = peers;
    roster = ledger.roster();
    electorate = ledger.electorate();
  }

  /** Asks as far as it can now, and returns whether they hold this journal up to a USN. */
  boolean hold(long usn) {
    if (usn > askedUsn) {
      askedUsn = usn;
      asked.clear();
      answers.clear();
    }
    if (!(electorate.settled() instanceof Stamp base)) {
      return false;
    }
    Set<String> servers = electorate.members(base);
    electorate.sets(base).forEach(voters -> servers.addAll(outside(voters)));
    Set<String> agreed = new HashSet<>(Set.of(self.address()));
    asked.removeIf(Peer::isClosed);
    for (String server : servers) {
      ListHeld answer = answers.get(server);
      Peer peer = answer == null ? peers.reach(server) : null;
      // An answer counts once this server knows of every voter set that the answering one did.
      if (answer != null && answer.proposals().stream().allMatch(electorate::knows)) {
        agreed.add(server);
      } else if (peer != null && !peer.isEmpty() && asked.add(peer)) {
        peer.send(new ListAsk(askedUsn));
      }
    }
    return areEnough(agreed);
  }

  boolean areInReach() {
    Set<String> inReach = new HashSet<>(Set.of(self.address()));
    peers.all().stream().filter(Peer::isInReach).forEach(other -> inReach.add(other.address()));
    return areEnough(inReach);
  }

  private boolean areEnough(Set<String> agreed) {
    // Safety rule: remote-witness-listed.
    return electorate.settled() instanceof Stamp base
        && electorate.isMajority(base, agreed)
        && electorate.sets(base).stream()
            .allMatch(voters -> outside(voters).stream().anyMatch(agreed::contains));
  }

  private List<String> outside(List<String> voters) {
    List<String> outside = voters.stream().filter(this::isRemote).toList();
    return outside.isEmpty() ? roster.layout().oldestOutside(self.settings().site()) : outside;
  }

  private boolean isRemote(String address) {
    ServerEntry entry = roster.entry(address);
    return entry != null && roster.layout().areApart(entry.site(), self.settings().site());
  }

  void received(Peer peer, ListHeld answer) {
    if (answer.usn() == askedUsn) {
      answers.put(peer.address(), answer);
    }
  }

  void received(Peer peer, ListAsk ask) {
    owed.put(peer, ask);
  }

  /** A voter waits for the tree to bring it the record. A pull could fetch a backlog again. */
  void answer() {
    if (!owed.isEmpty()) {
      owed.entrySet()
          .removeIf(ask -> ask.getKey().isClosed() || answer(ask.getKey(), ask.getValue()));
    }
  }

  private boolean answer(Peer peer, ListAsk ask) {
    peer.wake();
    boolean held = peer.inbound().heldUsn() >= ask.usn();
    if (held) {
      peer.send(new ListHeld(ask.usn(), electorate.currentProposals()));
    }
    return held;
  }
}
