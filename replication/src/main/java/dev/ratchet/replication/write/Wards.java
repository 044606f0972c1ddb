package dev.ratchet.replication.write;

import dev.ratchet.replication.identity.LocalRun;
import dev.ratchet.replication.ledger.Ledger;
import dev.ratchet.replication.ledger.ServerLists;
import dev.ratchet.replication.link.Peer;
import dev.ratchet.replication.link.Peers;
import dev.ratchet.replication.link.Poll;
import dev.ratchet.replication.log.Log;
import dev.ratchet.replication.record.Control.WardList;
import dev.ratchet.replication.wire.Message.Proof;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Lists the servers of other sites that have this one as a witness, and may have no second copy at
 * home. After a revert it asks them too, since no group of its own site need hold what it confirmed
 * for them. So it confirms nothing for a ward until a witness of its own holds the list.
 *
 * <p>Their own witness lists would not do: a dead server's list names this one for ever. Whoever
 * holds a list that drops a ward also holds all that this server had confirmed for it.
 */
public final class Wards {
  private final LocalRun self;
  private final Log log;
  private final Peers peers;
  private final Witnesses witnesses;

  /** The wards that this server's gate is sure to hear of. */
  private final Set<String> counted = new HashSet<>();

  /** Asks outright, since lone servers in a ring would each wait for the next to confirm. */
  private @Nullable Poll poll;

  private Set<String> polled = Set.of();
  private long nextDropAt;

  public Wards(LocalRun self, Log log, Peers peers, Witnesses witnesses) {
    this.self = self;
    this.log = log;
    this.peers = peers;
    this.witnesses = witnesses;
  }

  /** Comes after all that adds to the journal, since a change can make its sender a ward. */
  public void advance() {
    // Safety rule: witness-asks-wards.
    List<String> wards = new ArrayList<>(0);
    for (Peer peer : peers.active()) {
      if (isWard(peer) && peer.isInReach() && !wards.contains(peer.address())) {
        wards.add(peer.address());
      }
    }
    if (!counted.containsAll(wards) || self.now() >= nextDropAt) {
      count(wards);
    }
    for (Peer peer : peers.active()) {
      peer.inbound().withholdConfirmations(isWard(peer) && !counted.contains(peer.address()));
    }
  }

  private boolean isWard(Peer peer) {
    if (peer.isLocal() || !peer.needsMeAsWitness()) {
      return false;
    }
    Ledger ledger = log.ledger();
    boolean hasMate =
        ledger.roster().hasWitnessAtHome(peer.address())
            && ledger.siteLists().of(peer.hello().site()).members().size() != 1;
    return !hasMate && !witnesses.askedAfterRevert().contains(peer.address()) && !holdsUpGate(peer);
  }

  /**
   * Whether this server's gate may be waiting for that voter to open. No majority does without it,
   * so a gate after a revert would ask it too, or voters that have pulled from it.
   */
  private boolean holdsUpGate(Peer peer) {
    if (witnesses.hasBegun()) {
      return false;
    }
    List<String> voters = log.ledger().roster().present(log.ledger().electorate().voters());
    return voters.size() <= 2 && voters.contains(peer.address());
  }

  private void count(List<String> wards) {
    ServerLists lists = log.ledger().serverLists();
    Set<String> listed = lists.wardsOf(self.address());
    boolean drops = self.isServing() && listed.size() > wards.size();
    nextDropAt = self.now() + self.patience().relist();
    if ((drops || !listed.containsAll(wards)) && witnesses.hasBegun() && self.disk().hasRoom()) {
      log.originate(
          0, new WardList(self.address(), wards, lists.writtenBy(self.address(), WardList.class)));
      listed = Set.copyOf(wards);
    }
    counted.retainAll(listed);
    if (wards.stream().filter(listed::contains).allMatch(counted::contains)) {
      poll = null;
      return;
    }
    if (poll == null || !polled.equals(listed)) {
      polled = listed;
      poll = new Poll(peers, log.lastUsn(), Proof.DURABLE);
    }
    List<String> keepers = witnesses.askedAfterRevert();
    if (!Collections.disjoint(poll.ask(keepers).keySet(), keepers)) {
      counted.addAll(listed);
      poll = null;
    }
  }
}
