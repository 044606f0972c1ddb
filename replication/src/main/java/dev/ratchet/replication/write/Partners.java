package dev.ratchet.replication.write;

import dev.ratchet.model.Format;
import dev.ratchet.replication.identity.LocalRun;
import dev.ratchet.replication.ledger.Pacts;
import dev.ratchet.replication.ledger.Pacts.Pact;
import dev.ratchet.replication.ledger.Roster;
import dev.ratchet.replication.link.Peer;
import dev.ratchet.replication.link.Peers;
import dev.ratchet.replication.link.Poll;
import dev.ratchet.replication.log.Applier;
import dev.ratchet.replication.log.Log;
import dev.ratchet.replication.record.Control.PartnerList;
import dev.ratchet.replication.record.ServerEntry;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * Lists the servers of this site that are in reach. Two that list each other are partners, and a
 * suspect asks its partners. So a partner can make a new witness list count, when a split has taken
 * the old witnesses and most voters.
 *
 * <p>Either one ends the pact when it loses the other, so a dead server keeps no gate closed.
 */
public final class Partners {
  /** Servers that start together are listed together. */
  private static final long SETTLE_MILLIS = 2000;

  private static final long PAUSE_MILLIS = 200;

  /** A pact that this journal holds by a USN. */
  private record Seen(Pact pact, long usn) {}

  private final LocalRun self;
  private final Log log;
  private final Applier applier;
  private final Peers peers;
  private final Map<String, Seen> seen = new HashMap<>();
  private Set<String> inReach = Set.of();
  private long changedAt;
  private long nextWriteAt;

  public Partners(LocalRun self, Log log, Applier applier, Peers peers) {
    this.self = self;
    this.log = log;
    this.applier = applier;
    this.peers = peers;
  }

  /** Called while this server serves. */
  public void review() {
    if (log.ledger().format() < Format.THIRD || !self.disk().hasRoom()) {
      return;
    }
    Set<String> mates = matesInReach();
    changedAt = mates.equals(inReach) ? changedAt : self.now();
    inReach = mates;
    Pacts pacts = log.ledger().serverLists().pacts();
    boolean lost = !mates.containsAll(log.ledger().serverLists().named(self.address()));
    boolean lacks = !pacts.namedBy(self.address(), self.run()).containsAll(mates);
    if (lost ? self.now() >= nextWriteAt : lacks && self.now() - changedAt > SETTLE_MILLIS) {
      nextWriteAt = self.now() + PAUSE_MILLIS;
      log.originate(
          0,
          new PartnerList(
              self.address(),
              List.copyOf(mates),
              log.ledger().serverLists().writtenBy(self.address(), PartnerList.class)));
    }
    seen.keySet().retainAll(mates);
    for (String mate : mates) {
      if (pacts.between(self.address(), mate) instanceof Pact pact
          && !(seen.get(mate) instanceof Seen last && last.pact.equals(pact))) {
        seen.put(mate, new Seen(pact, log.lastUsn()));
      }
    }
  }

  private Set<String> matesInReach() {
    Set<String> mates = new TreeSet<>();
    for (Peer peer : peers.all()) {
      if (peer.isLocal()
          && peer.isInReach()
          && peer.isServing()
          && isEstablished(peer.address())
          && isEstablished(self.address())) {
        mates.add(peer.address());
      }
    }
    return mates;
  }

  /** Young clones are often discarded. */
  private boolean isEstablished(String address) {
    Roster roster = log.ledger().roster();
    return roster.entry(address) instanceof ServerEntry entry && !self.isOnProbation(entry);
  }

  /**
   * Whether a partner among these servers has answered the poll. The old witnesses must hold the
   * pact, and it must still stand after the answer: whoever holds its end then holds the new list.
   */
  boolean agree(List<String> servers, Poll poll) {
    // Safety rule: list-handover.
    Pacts pacts = log.ledger().serverLists().pacts();
    for (String address : servers) {
      if (seen.get(address) instanceof Seen known
          && known.usn <= applier.confirmedUsn()
          && known.pact.equals(pacts.between(self.address(), address))
          && known.pact.mine().run().equals(self.run())
          && poll.ask(List.of(address)).get(address) instanceof Poll.Answer answer
          && known.pact.theirs().run().equals(answer.run())) {
        return true;
      }
    }
    return false;
  }
}
