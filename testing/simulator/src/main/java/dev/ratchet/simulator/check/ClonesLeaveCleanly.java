package dev.ratchet.simulator.check;

import dev.ratchet.model.Write.Outcome;
import dev.ratchet.replication.Replica;
import dev.ratchet.replication.record.Control;
import dev.ratchet.replication.record.ServerEntry;
import dev.ratchet.simulator.world.Fact;
import dev.ratchet.simulator.world.Machine;
import dev.ratchet.simulator.world.Observer;
import dev.ratchet.simulator.world.SimRequest;
import dev.ratchet.simulator.world.Violation;
import dev.ratchet.simulator.world.World;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * An expiry weakens nothing. A server that has heard of another site never saves a write as if its
 * own were the only one, unless an operator removed a server there. A dead clone that has expired
 * stops being a voter.
 */
public final class ClonesLeaveCleanly implements Observer {
  public static final String NAME = "ClonesLeaveCleanly";

  private final World world;

  /** For each site, the server entries that name it. */
  private final Map<String, BitSet> entries = new HashMap<>();

  private final Set<String> sitesWithRemovals = new HashSet<>();
  private final Set<String> discarded = new HashSet<>();

  public ClonesLeaveCleanly(World world) {
    this.world = world;
  }

  @Override
  public void created(Machine machine, Fact fact) {
    Control record = fact.change().control() ? Control.decode(fact.change().payload()) : null;
    if (record instanceof ServerEntry entry) {
      entries.computeIfAbsent(entry.site(), _ -> new BitSet()).set(fact.index());
    } else if (record instanceof Control.Departure gone
        && world.machineAt(gone.address()) instanceof Machine leaver) {
      if (gone.declared()) {
        sitesWithRemovals.add(leaver.site());
      } else if (leaver.dead()) {
        discarded.add(leaver.address());
      }
    }
  }

  @Override
  public void restoredWhole(BitSet backup) {
    entries.clear();
    discarded.clear();
  }

  @Override
  public void answered(Machine machine, SimRequest request, Outcome outcome) {
    if (request.fact() == null
        || !(machine.replica() instanceof Replica replica)
        || replica.siteStatus().twoSites()) {
      return;
    }
    entries.forEach((site, facts) -> {
      if (!site.equals(machine.site())
          && !sitesWithRemovals.contains(site)
          && facts.intersects(machine.held())) {
        throw new Violation(NAME, machine + " saved a write as if " + site + " did not exist");
      }
    });
  }

  /** For a cluster that has been at rest with a majority of its voters. */
  public void requireVotedOut(List<Machine> living) {
    for (Machine machine : living) {
      if (machine.replica() instanceof Replica replica
          && replica.status().voters().stream().anyMatch(discarded::contains)) {
        throw new Violation(
            NAME, "an expired clone is among " + machine + "'s " + replica.status().voters());
      }
    }
  }
}
