package dev.ratchet.replication.write;

import dev.ratchet.model.Stamp;
import dev.ratchet.replication.identity.LocalRun;
import dev.ratchet.replication.ledger.Electorate;
import dev.ratchet.replication.ledger.Ledger;
import dev.ratchet.replication.ledger.MemberLists;
import dev.ratchet.replication.link.Peers;
import dev.ratchet.replication.link.Poll;
import dev.ratchet.replication.wire.Message.Proof;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Has a new witness list held by a group of the site, or by most voters. A suspect's gate asks
 * both, and so meets a holder. The voters let a server that is apart from its site go on voting.
 */
final class ListPoll {
  private final LocalRun self;
  private final Ledger ledger;
  private final Peers peers;
  private final Poll poll;
  private final long beganAt;

  ListPoll(LocalRun self, Ledger ledger, Peers peers, long usn) {
    this.self = self;
    this.ledger = ledger;
    this.peers = peers;
    poll = new Poll(peers, usn, Proof.DURABLE);
    beganAt = peers.clock().awake();
  }

  /** Advances the poll. The caller vouches that this server's own disk has the list. */
  boolean isHeld() {
    // Safety rule: list-held-by-group.
    Electorate electorate = ledger.electorate();
    if (!(electorate.settled() instanceof Stamp voters)) {
      return false;
    }
    MemberLists lists = ledger.siteLists().of(self.settings().site());
    List<String> members = ledger.roster().present(List.copyOf(lists.everyone()));
    members.remove(self.address());
    Set<String> hoped = new HashSet<>(members);
    hoped.removeIf(peers::hasFailed);
    if (!suffice(hoped, members, voters)
        || peers.clock().reached(beganAt + self.patience().members())) {
      poll.ask(electorate.members(voters));
    }
    return suffice(poll.ask(members).keySet(), members, voters);
  }

  /** Removals can leave this server as a group by itself, and its revert would take the list. */
  private boolean suffice(Set<String> others, List<String> members, Stamp voters) {
    Set<String> holders = new HashSet<>(others);
    holders.add(self.address());
    return (!members.isEmpty() && ledger.siteLists().isGroup(self.settings().site(), holders))
        || ledger.electorate().isMajority(voters, holders);
  }
}
