package dev.ratchet.replication.quorum;

import dev.ratchet.replication.identity.LocalRun;
import dev.ratchet.replication.ledger.Roster;
import dev.ratchet.replication.link.Peer;
import dev.ratchet.replication.link.Peers;
import dev.ratchet.replication.log.Log;
import dev.ratchet.replication.port.Notice;
import dev.ratchet.replication.record.Control.Departure;
import dev.ratchet.replication.record.ServerEntry;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;

/**
 * Takes discarded clones out of the topology. One that returns writes its entry again.
 *
 * <p>Silence counts against a clone only while a majority of voters and another server of its site
 * serve. Otherwise it is the network that has failed.
 */
public final class Expiry {
  /** Every clone is tried several times before it can expire. */
  private static final int PROBES_PER_EXPIRY = 20;

  private final LocalRun self;
  private final Log log;
  private final Peers peers;
  private final Roster roster;
  private final Map<String, Long> heardAt = new HashMap<>();
  private final Deque<ServerEntry> toProbe = new ArrayDeque<>();
  private long nextSweepAt;
  private long ledAt;

  public Expiry(LocalRun self, Log log, Peers peers) {
    this.self = self;
    this.log = log;
    this.peers = peers;
    roster = log.ledger().roster();
  }

  /** Probes one clone at a time, while this server leads a majority of voters. */
  public void review(boolean leads) {
    if (peers.clock().awake() - ledAt > self.timing().voters().grace()) {
      heardAt.clear();
    }
    if (!leads) {
      return;
    }
    ledAt = peers.clock().awake();
    if (!toProbe.isEmpty()) {
      if (probe(toProbe.element())) {
        toProbe.remove();
      }
    } else if (self.now() >= nextSweepAt) {
      nextSweepAt = self.now() + self.tuning().expiryMillis() / PROBES_PER_EXPIRY;
      for (ServerEntry entry : roster.active()) {
        if (entry.cloned() && !entry.address().equals(self.address())) {
          toProbe.add(entry);
        }
      }
    }
  }

  /** Returns false while a dial is undecided. */
  private boolean probe(ServerEntry clone) {
    // Safety rule: silence-keeps-sites.
    String address = clone.address();
    if (roster.hasDeparted(address) || peers.reach(address) != null) {
      heardAt.put(address, peers.clock().awake());
      return true;
    } else if (peers.isUndecided(address)) {
      return false;
    }
    if (log.ledger().siteLists().of(clone.site()).everyone().contains(address)) {
      // Safety rule: members-never-expire.
      return true;
    }
    for (ServerEntry mate : roster.active()) {
      if (mate.site().equals(clone.site()) && !mate.address().equals(address)) {
        Peer peer = peers.reach(mate.address());
        if (mate.address().equals(self.address()) || (peer != null && peer.isServing())) {
          countSilence(address);
          return true;
        } else if (peers.isUndecided(mate.address())) {
          return false;
        }
      }
    }
    heardAt.remove(address);
    return true;
  }

  private void countSilence(String address) {
    long now = peers.clock().awake();
    if (now - heardAt.computeIfAbsent(address, _ -> now) > self.tuning().expiryMillis()) {
      heardAt.remove(address);
      log.originate(0, new Departure(address, roster.version(address), false));
      self.note(
          Notice.OPERATOR,
          "the clone " + address + " has been silent for too long, and has expired");
    }
  }
}
