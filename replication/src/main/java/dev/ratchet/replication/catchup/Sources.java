package dev.ratchet.replication.catchup;

import dev.ratchet.replication.identity.LocalRun;
import dev.ratchet.replication.link.Lag;
import dev.ratchet.replication.link.Peer;
import dev.ratchet.replication.link.Peers;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * The peers that have let this catch-up down. They come last until it is over, so it never goes
 * back and forth between sources that lag only while they supply it.
 */
final class Sources {
  /** Long enough for another source to turn up, also beyond a WAN link outside the tree. */
  private static final long REST_MILLIS = 5000;

  private final LocalRun self;
  private final Peers peers;
  private final Map<String, Long> passedOverAt = new HashMap<>();
  private final Set<String> taken = new HashSet<>();
  private long nextLookAt;

  Sources(LocalRun self, Peers peers) {
    this.self = self;
    this.peers = peers;
  }

  void passOver(Peer peer) {
    passedOverAt.put(peer.address(), self.now());
    nextLookAt = self.now();
    lookForOthers();
  }

  boolean isPassedOver(Peer peer) {
    return passedOverAt.containsKey(peer.address());
  }

  void suppliesAnother(Peer peer) {
    taken.add(peer.address());
  }

  /** Whether it was found supplying another. It will be until that fetch is over. */
  boolean isTaken(Peer peer) {
    return taken.contains(peer.address());
  }

  /** Whether it is not to be asked yet, even if no other is known. */
  boolean rests(Peer peer) {
    return passedOverAt.get(peer.address()) instanceof Long at && !self.reached(at + REST_MILLIS);
  }

  /** Whether it is worth leaving another source for this one. */
  boolean isSound(Peer peer) {
    return !peer.lags() && !isPassedOver(peer);
  }

  /** A peer that is not followed says how far ahead it is only when it is asked. */
  void lookForOthers() {
    if (self.now() >= nextLookAt) {
      nextLookAt = self.now() + Lag.PERIOD_MILLIS;
      peers.all().forEach(peer -> peer.inbound().refresh());
    }
  }

  void forgive() {
    passedOverAt.clear();
    taken.clear();
  }
}
