package dev.ratchet.replication.link;

import dev.ratchet.replication.identity.Self;
import dev.ratchet.replication.log.Applier;
import dev.ratchet.replication.log.Beat;
import dev.ratchet.replication.log.Log;

/**
 * Decides when peers' changes may enter the journal. A client's write waits for all that is
 * journaled before it, so the unapplied tail is held to what this server has lately been getting
 * applied in {@link #QUEUE_MILLIS}, plus what must be on its way to a witness to keep that pace.
 */
final class Admission {
  private static final long QUEUE_MILLIS = 25;
  private static final long MEASURED_MILLIS = 100;
  private static final int MEASURED_PROBES = 3;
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
  private long probeUsn;
  private long probeAt;
  private long quickestMillis = Long.MAX_VALUE;
  private int probes;
  private long nextOverdraftAt;

  Admission(Self self, Log log, Applier applier) {
    this.self = self;
    this.log = log;
    this.applier = applier;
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

  /** Called on every turn, after the changes that it admits. */
  void measure() {
    timeConfirmation();
    long millis = self.now() - measuredAt;
    if (millis >= MEASURED_MILLIS && probes >= MEASURED_PROBES) {
      long applied = applier.appliedUsn() - measuredUsn;
      long wanted = applied * (QUEUE_MILLIS + quickestMillis * 5 / 4) / millis;
      tail = Math.clamp(wanted, SHORTEST_TAIL, LONGEST_TAIL);
      measuredAt = self.now();
      measuredUsn = applier.appliedUsn();
      quickestMillis = Long.MAX_VALUE;
      probes = 0;
    }
  }

  /** Follows one USN at a time until it is durable here and on a witness. */
  private void timeConfirmation() {
    long safeUsn = Math.min(log.durableUsn(), applier.confirmedUsn());
    if (probeUsn > 0 && safeUsn >= probeUsn) {
      quickestMillis = Math.min(quickestMillis, self.now() - probeAt);
      probes++;
      probeUsn = 0;
    }
    if (probeUsn == 0 && log.lastUsn() > safeUsn) {
      probeUsn = log.lastUsn();
      probeAt = self.now();
    }
  }
}
