package dev.ratchet.simulator.check;

import dev.ratchet.simulator.world.Fact;
import dev.ratchet.simulator.world.Machine;
import dev.ratchet.simulator.world.Observer;
import dev.ratchet.simulator.world.SimEdit;
import dev.ratchet.simulator.world.Violation;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;

/**
 * Conditional writes have one order, whatever their clients were told. Any two that have taken
 * effect must be such that one was checked against the other. That holds for every condition and
 * every kind of write, deletes and renames included.
 *
 * <p>A deposed owner's write still breaks this, so a cluster is not watched by it unless a history
 * asks. See journal/deposed-owners.md.
 */
public final class OneOrder implements Observer {
  public static final String NAME = "OneOrder";

  /** By each write's index, what its server's journal held before it. */
  private final Map<Integer, BitSet> checkedAgainst = new HashMap<>();

  private final Map<Integer, Fact> inEffect = new LinkedHashMap<>();

  @Override
  public void journaled(Machine machine, Fact fact, BitSet before) {
    if (fact.edit() instanceof SimEdit edit && edit.kind() == SimEdit.Kind.CONDITIONAL) {
      checkedAgainst.computeIfAbsent(fact.index(), _ -> (BitSet) before.clone());
    }
  }

  @Override
  public void shown(Machine machine, Fact fact) {
    if (!checkedAgainst.containsKey(fact.index()) || inEffect.containsKey(fact.index())) {
      return;
    }
    for (Fact other : inEffect.values()) {
      if (!follows(fact, other) && !follows(other, fact)) {
        throw new Violation(
            NAME, machine + " shows " + fact + ", which has no order with " + other);
      }
    }
    inEffect.put(fact.index(), fact);
  }

  private boolean follows(Fact later, Fact earlier) {
    return Objects.requireNonNull(checkedAgainst.get(later.index())).get(earlier.index());
  }
}
