package dev.ratchet.simulator.check;

import dev.ratchet.replication.Replica;
import dev.ratchet.replication.port.ReplicaStatus;
import dev.ratchet.simulator.world.Machine;
import dev.ratchet.simulator.world.Violation;

/**
 * Liveness. After a heal every server that is not dead passes its gate, honours every session's
 * token, and saves a write that needs an ID.
 */
public final class ServiceGoesOn {
  public static final String NAME = "ServiceGoesOn";

  private ServiceGoesOn() {}

  /** The verdict on a machine that did not do something in time. */
  public static Violation never(Machine machine, String did) {
    Replica replica = machine.replica();
    String state = replica == null ? "it is not running" : describe(replica.status());
    return new Violation(NAME, machine + " never " + did + "; " + state);
  }

  private static String describe(ReplicaStatus status) {
    return "%s, witnesses %s, voters %s, journal %d, confirmed %d, waiting for %s. %s"
        .formatted(
            status.state(),
            status.witnesses(),
            status.voters(),
            status.lastUsn(),
            status.confirmedUsn(),
            status.waitingFor(),
            status.nextStep());
  }
}
