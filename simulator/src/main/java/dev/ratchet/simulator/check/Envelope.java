package dev.ratchet.simulator.check;

import dev.ratchet.replication.record.Control;
import dev.ratchet.simulator.world.Fact;
import dev.ratchet.simulator.world.Machine;
import dev.ratchet.simulator.world.Observer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Which promises the faults so far leave in force. A server is lost when its state is replaced or
 * it dies; losses overlap unless the cluster settles between them. Crashes, clones, delays and
 * partitions never weaken a promise.
 */
public final class Envelope implements Observer {
  private final List<List<String>> voterSets = new ArrayList<>();
  private final Set<String> lost = new HashSet<>();
  private final Set<String> dead = new HashSet<>();
  private boolean silentLoss;
  private boolean overlapping;
  private boolean votersLost;
  private boolean voterSilentlyReverted;

  /** Whether all that was saved or shown must still exist. */
  public boolean keepsWrites() {
    return !overlapping;
  }

  public boolean keepsPoolsUnique() {
    return !(votersLost || voterSilentlyReverted);
  }

  /** After a majority of voters is lost at once, trims can leave no source to re-seed from. */
  public boolean keepsConverging() {
    return !votersLost;
  }

  /** Whether the dead may be half of some voter set, so that only an operator can unblock it. */
  public boolean mayLackVoters() {
    return voterSets.stream().anyMatch(set -> 2 * count(set, dead) >= set.size());
  }

  @Override
  public void created(Machine machine, Fact fact) {
    if (fact.change().control()
        && Control.decode(fact.change().payload()) instanceof Control.Proposal proposal) {
      voterSets.add(proposal.voters());
      countVoters();
    }
  }

  @Override
  public void lost(Machine machine, boolean detectable) {
    overlapping |= silentLoss || (!detectable && !lost.isEmpty());
    silentLoss |= !detectable;
    lost.add(machine.address());
    overlapping |= lost.size() > 1;
    voterSilentlyReverted |=
        !detectable && voterSets.stream().anyMatch(set -> set.contains(machine.address()));
    countVoters();
  }

  @Override
  public void died(Machine machine) {
    dead.add(machine.address());

    lost(machine, true);
  }

  /** Registered after the checkers, which still need to know how the round went. */
  @Override
  public void settled(List<Machine> machines) {
    lost.clear();
    silentLoss = false;
    overlapping = false;
  }

  private void countVoters() {
    for (List<String> set : voterSets) {
      votersLost |= count(set, lost) > Math.max(1, (set.size() - 1) / 2);
    }
  }

  private static long count(List<String> set, Set<String> among) {
    return set.stream().filter(among::contains).count();
  }
}
