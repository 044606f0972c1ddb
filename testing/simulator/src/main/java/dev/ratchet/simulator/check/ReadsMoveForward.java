package dev.ratchet.simulator.check;

import dev.ratchet.model.Write.Outcome;
import dev.ratchet.replication.record.Control;
import dev.ratchet.simulator.world.Fact;
import dev.ratchet.simulator.world.Facts;
import dev.ratchet.simulator.world.Machine;
import dev.ratchet.simulator.world.Observer;
import dev.ratchet.simulator.world.Scheduler;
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
 * Promise 5. An answer to a session reflects all that the session has read or saved, whatever the
 * faults. Even without a token, an address that opens again shows all that it has ever shown.
 */
public final class ReadsMoveForward implements Observer {
  public static final String NAME = "ReadsMoveForward";

  private final Facts facts;
  private final Scheduler scheduler;
  private final Envelope envelope;
  private final Map<Machine, Long> lostAt = new HashMap<>();
  private final Map<Machine, Fact> expected = new HashMap<>();
  private final World world;
  private final BitSet told = new BitSet();
  private final Set<String> expired = new HashSet<>();
  private final Map<Machine, BitSet> shown = new HashMap<>();

  public ReadsMoveForward(World world, Envelope envelope) {
    this.facts = world.facts;
    this.scheduler = world.scheduler;
    this.envelope = envelope;
    this.world = world;
  }

  @Override
  public void read(Machine machine, SimRequest request) {
    if (machine.runsUnderOldToken()
        && request.sentAt() > lostAt.getOrDefault(machine, Long.MAX_VALUE)) {
      serving(machine);
    }
    Fact missing = facts.firstMissing(request.seen(), machine.entries());
    if (missing != null) {
      throw new Violation(NAME, machine + " answered a session without its " + missing);
    }
  }

  @Override
  public void shown(Machine machine, Fact fact) {
    shownAt(machine).set(fact.index());
  }

  @Override
  public void serving(Machine machine) {
    Fact due = expected.remove(machine);
    if (due != null && !machine.entries().get(due.index())) {
      throw new Violation(NAME, machine + " opened without " + due);
    }
    Fact missing =
        facts.firstMissing(
            shownAt(machine),
            machine.entries(),
            fact -> envelope.mayBeMissed(fact) || leftUntoldWithAClone(fact));
    if (missing != null) {
      throw new Violation(NAME, machine + " serves without " + missing + ", which it had shown");
    }
  }

  /** No client has seen it or been told that it is saved, and a clone that holds it has expired. */
  boolean leftUntoldWithAClone(Fact fact) {
    return !told.get(fact.index())
        && expired.stream()
            .anyMatch(clone ->
                world.machineAt(clone) instanceof Machine holder
                    && holder.held().get(fact.index()));
  }

  @Override
  public void answered(Machine machine, SimRequest request, Outcome outcome) {
    if (request.fact() instanceof Fact saved) {
      told.set(saved.index());
    }
  }

  @Override
  public void readAll(Machine machine, BitSet entries) {
    told.or(entries);
  }

  @Override
  public void created(Machine machine, Fact fact) {
    if (fact.edit() == null
        && Control.decode(fact.change().payload()) instanceof Control.Departure gone
        && !gone.declared()) {
      expired.add(gone.address());
    }
  }

  @Override
  public void lost(Machine machine, boolean detectable) {
    lostAt.put(machine, scheduler.now());
    if (!detectable) {
      shownAt(machine).clear();
    }
  }

  @Override
  public void settled(List<Machine> machines) {
    expired.removeIf(clone -> machines.stream().map(Machine::address).anyMatch(clone::equals));
    if (!envelope.keepsWrites()) {
      machines.forEach(machine -> shownAt(machine).and(machine.entries()));
    }
  }

  /** For a story in which the machine may open only once it shows a change that others saved. */
  public void expect(Machine machine, Fact fact) {
    expected.put(machine, fact);
  }

  private BitSet shownAt(Machine machine) {
    return shown.computeIfAbsent(machine, _ -> new BitSet());
  }
}
