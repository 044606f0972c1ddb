package dev.ratchet.simulator.check;

import dev.ratchet.replication.port.Notice;
import dev.ratchet.simulator.world.Fact;
import dev.ratchet.simulator.world.Facts;
import dev.ratchet.simulator.world.Machine;
import dev.ratchet.simulator.world.Observer;
import dev.ratchet.simulator.world.Scheduler;
import dev.ratchet.simulator.world.Violation;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Promise 2. Within 60 s of a heal, and with no client traffic, all servers have applied the same
 * changes. No stream ever has a gap.
 */
public final class ReplicasConverge implements Observer {
  public static final String NAME = "ReplicasConverge";
  public static final long LIMIT = 60 * Scheduler.SECOND;

  private final Facts facts;

  /** Those whose disks have been short of room since the cluster settled. */
  private final Set<Machine> lackedRoom = new HashSet<>();

  public ReplicasConverge(Facts facts) {
    this.facts = facts;
  }

  public static boolean identical(List<Machine> machines) {
    for (Machine machine : machines) {
      if (!machine.appliedAll() || !machine.held().equals(machines.getFirst().held())) {
        return false;
      }
    }
    return true;
  }

  /** The verdict on machines that still differ when the time is up. */
  public Violation late(List<Machine> machines) {
    for (Machine machine : machines) {
      for (Machine other : machines) {
        Fact missing = facts.firstMissing(other.held(), machine.held());
        if (missing != null) {
          return new Violation(
              NAME, machine + " never got " + missing + ", which " + other + " has");
        }
      }
    }
    List<Machine> behind = machines.stream().filter(machine -> !machine.appliedAll()).toList();
    return new Violation(NAME, behind + " never applied the end of the journal");
  }

  @Override
  public void roomChanged(Machine machine) {
    lackedRoom.add(machine);
  }

  @Override
  public void settled(List<Machine> machines) {
    lackedRoom.clear();
  }

  @Override
  public void noted(Machine machine, Notice notice, String text) {
    if (notice == Notice.ALARM && !(text.startsWith("No room") && lackedRoom.contains(machine))) {
      throw new Violation(NAME, machine + " raised an alarm: " + text);
    }
  }
}
