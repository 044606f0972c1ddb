package dev.ratchet.simulator.explore;

import dev.ratchet.simulator.cluster.Cluster;
import dev.ratchet.simulator.world.Machine;
import dev.ratchet.simulator.world.SimEdit;
import dev.ratchet.simulator.world.SimSession;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** Clients that come in bursts, so that faults meet writes in flight and idle time costs little. */
final class BurstyClients {
  private static final int SESSIONS = 2;

  /** Large enough that a few such writes fill a message, and some dozens a stream's window. */
  private static final int LARGE_PAYLOAD_BYTES = 24 << 10;

  private final Cluster cluster;
  private final SplittableRandom random;
  private final List<SimSession> sessions = new ArrayList<>();
  private final boolean heavy;
  private final boolean counts;

  BurstyClients(Cluster cluster) {
    this.cluster = cluster;
    this.random = cluster.world.random;
    int habit = random.nextInt(16);
    this.heavy = habit == 0;
    this.counts = habit % 2 == 0;
    for (int i = 0; i < SESSIONS; i++) {
      sessions.add(cluster.newSession());
    }
  }

  /** A few requests within the next milliseconds, half of them at the server in focus. */
  void burst(Machine focus) {
    for (int left = random.nextInt(1, 5); left > 0; left--) {
      cluster.world.scheduler.after(random.nextLong(1L << random.nextInt(15)), () -> send(focus));
    }
    if (heavy && random.nextInt(4) == 0) {
      // More than a source sends without a bulk slot.
      for (int left = random.nextInt(260, 500); left > 0; left--) {
        cluster.send(
            focus, new SimSession(), SimEdit.Kind.MODIFY, left % 10 == 0 ? LARGE_PAYLOAD_BYTES : 0);
      }
    }
  }

  private void send(Machine focus) {
    List<Machine> machines = cluster.world.machines();
    Machine machine = random.nextBoolean() ? focus : machines.get(random.nextInt(machines.size()));
    SimSession session =
        random.nextBoolean() ? new SimSession() : sessions.get(random.nextInt(SESSIONS));
    SimEdit.Kind kind =
        switch (random.nextInt(8)) {
          case 0, 1 -> SimEdit.Kind.ADD;
          case 2 -> counts ? SimEdit.Kind.CONDITIONAL : SimEdit.Kind.ADD;
          case 3 -> SimEdit.Kind.MODIFY;
          case 4 -> SimEdit.Kind.UNDELETE;
          case 5 -> SimEdit.Kind.DELETE;
          default -> null;
        };
    cluster.send(machine, session, kind, 0);
  }
}
