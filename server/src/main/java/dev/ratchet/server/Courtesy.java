package dev.ratchet.server;

import dev.ratchet.platform.IdleCores;
import dev.ratchet.replication.join.Newcomer;

/** Decides how far a clone with no clients gives way on a crowded host. */
final class Courtesy {
  /** Peers keep their links, and one spell takes in all that came meanwhile. */
  static final long LONGEST_REST_MILLIS = 1200;

  private static final long SHORTEST_REST_MILLIS = 50;

  /** Less is usual on any host. */
  private static final double LEAST_STOLEN_CORES = 0.5;

  private long restMillis;
  private boolean awaited;

  /** It begins only for mates that suffer. Those recover, so only room on the host ends it. */
  void review(IdleCores.Reading cores, Newcomer standing) {
    awaited = standing.awaited();
    if (!standing.spare()) {
      restMillis = 0;
    } else if (!isCrowded(cores)) {
      restMillis = restMillis > SHORTEST_REST_MILLIS ? restMillis * 3 / 4 : 0;
    } else if (standing.matesStarve() || restMillis > 0) {
      restMillis = LONGEST_REST_MILLIS;
    }
  }

  /** It waits for its hypervisor longer than it runs, or other programs leave it under a core. */
  private static boolean isCrowded(IdleCores.Reading cores) {
    return cores.stolen() > Math.max(cores.own(), LEAST_STOLEN_CORES)
        || cores.idle() + cores.own() < 1;
  }

  boolean putsOffChores() {
    return restMillis > 0;
  }

  /** Between two spells of the replica's thread. */
  long restMillis() {
    return awaited ? 0 : restMillis;
  }
}
