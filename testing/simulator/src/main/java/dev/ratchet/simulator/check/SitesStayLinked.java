package dev.ratchet.simulator.check;

import dev.ratchet.replication.Replica;
import dev.ratchet.simulator.world.Machine;
import dev.ratchet.simulator.world.Violation;
import java.util.List;

/**
 * A site is cut off only when none of its servers can make progress with another site. Whoever
 * injects the faults knows when that is not so, and calls this.
 */
public final class SitesStayLinked {
  public static final String NAME = "SitesStayLinked";

  private SitesStayLinked() {}

  public static void require(List<Machine> machines) {
    for (Machine machine : machines) {
      if (machine.replica() instanceof Replica replica && replica.siteStatus().cutOff()) {
        throw new Violation(NAME, machine + " is cut off, though its site reaches another");
      }
    }
  }
}
