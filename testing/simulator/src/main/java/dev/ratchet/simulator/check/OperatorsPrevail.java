package dev.ratchet.simulator.check;

import dev.ratchet.replication.record.Control;
import dev.ratchet.replication.record.ServerEntry;
import dev.ratchet.simulator.world.Fact;
import dev.ratchet.simulator.world.Facts;
import dev.ratchet.simulator.world.Machine;
import dev.ratchet.simulator.world.Observer;
import dev.ratchet.simulator.world.Violation;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;

/** What an operator has thrown out stays out: a removed server, and all that a restore undid. */
public final class OperatorsPrevail implements Observer {
  public static final String NAME = "OperatorsPrevail";

  private final Facts facts;
  private final Map<String, Fact> removals = new HashMap<>();
  private final BitSet undone = new BitSet();
  private int epochIndex = -1;

  public OperatorsPrevail(Facts facts) {
    this.facts = facts;
  }

  /**
   * Takes out of {@code givenUp} what the reopened disks hold. That includes the change of each of
   * their intents, which the next owner must make.
   */
  public static void spareHeld(BitSet givenUp, Collection<Machine> reopened, Facts facts) {
    for (Machine machine : reopened) {
      givenUp.andNot(machine.held());
      machine.held().stream()
          .mapToObj(index -> facts.get(index).change())
          .filter(change -> change.control())
          .forEach(record -> {
            if (Control.decode(record.payload()) instanceof Control.Intent intent
                && facts.firstNamedLike(intent.change()) instanceof Fact made) {
              givenUp.clear(made.index());
            }
          });
    }
  }

  /** For an episode in which only disks that went back still have the changes of a lost history. */
  public static void requireWithout(BitSet givenUp, Collection<Machine> reopened) {
    for (Machine machine : reopened) {
      if (machine.held().intersects(givenUp)) {
        throw new Violation(NAME, machine + " took a change that a reopen had given up");
      }
    }
  }

  @Override
  public void restoredWhole(BitSet backup) {
    undone.set(0, facts.size());
    undone.andNot(backup);
    epochIndex = facts.size();
  }

  @Override
  public void created(Machine machine, Fact fact) {
    if (epochIndex >= 0 && fact.index() != epochIndex && !machine.held().get(epochIndex)) {
      undone.set(fact.index());
    }
    Control record = fact.change().control() ? Control.decode(fact.change().payload()) : null;
    if (record instanceof Control.Departure departure) {
      if (departure.declared()) {
        removals.put(departure.address(), fact);
      } else {
        removals.remove(departure.address());
      }
    } else if (record instanceof ServerEntry entry) {
      Fact removal = removals.get(entry.address());
      if (removal != null && machine.held().get(removal.index())) {
        throw new Violation(NAME, machine + " came back by itself after " + removal);
      }
    }
  }

  @Override
  public void journaled(Machine machine, Fact fact, BitSet before) {
    if (epochIndex >= 0 && before.get(epochIndex) && undone.get(fact.index())) {
      throw new Violation(NAME, machine + " took " + fact + ", which a restore had undone");
    }
  }
}
