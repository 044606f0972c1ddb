package dev.ratchet.replication.link;

import dev.ratchet.replication.identity.Self;
import dev.ratchet.replication.log.Applier;
import dev.ratchet.replication.log.Beat;
import dev.ratchet.replication.log.Log;

/**
 * Decides when peers' changes may enter the journal. A client's write waits for all that is
 * journaled before it, so the unapplied tail is held to what this server has lately been getting
 * confirmed and applied in {@link #TAIL_MILLIS}.
 */
final class Admission {
  private static final long TAIL_MILLIS = 25;
  private static final long MEASURED_MILLIS = 100;
  private static final int SHORTEST_TAIL = 512;
  private static final int LONGEST_TAIL = 8192;

  /** At the gate only the disk paces a catch-up. */
  private static final int UNSYNCED_CHANGES = 100_000;

  private final Self self;
  private final Log log;
  private final Applier applier;
  private long tail = SHORTEST_TAIL;
  private long measuredAt;
  private long measuredUsn;
  private long nextOverdraftAt;

  Admission(Self self, Log log, Applier applier) {
    this.self = self;
    this.log = log;
    this.applier = applier;
    measuredAt = self.now();
    measuredUsn = applier.appliedUsn();
  }

  /** Whether the oldest message that waits from a peer is to be journaled now. */
  boolean admits(Peer peer) {
    if (self.ending() != null || !self.disk().hasRoom()) {
      return false;
    }
    if (!self.isServing()) {
      return log.lastUsn() - log.durableUsn() < UNSYNCED_CHANGES;
    }
    measure();
    return log.lastUsn() - applier.appliedUsn() < tail
        || ((peer.needsMeAsWitness() || peer.inflow().isAwaited()) && overdraws(peer.inflow()));
  }

  /**
   * A stream that another server's progress hangs on waits only for applying and for time, never
   * for this server's own confirmation: mutual witnesses would deadlock.
   */
  private boolean overdraws(Inflow inflow) {
    long applying = applier.confirmedUsn() - applier.appliedUsn();
    if (!inflow.relaysBacklog()) {
      return applying < LONGEST_TAIL;
    }
    if (applying >= tail || !self.reached(nextOverdraftAt)) {
      return false;
    }
    nextOverdraftAt = Beat.after(self.now());
    return true;
  }

  private void measure() {
    long millis = self.now() - measuredAt;
    if (millis >= MEASURED_MILLIS) {
      long applied = applier.appliedUsn() - measuredUsn;
      tail = Math.clamp(applied * TAIL_MILLIS / millis, SHORTEST_TAIL, LONGEST_TAIL);
      measuredAt = self.now();
      measuredUsn = applier.appliedUsn();
    }
  }
}
