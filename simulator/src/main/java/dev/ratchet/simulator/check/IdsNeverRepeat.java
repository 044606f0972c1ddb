package dev.ratchet.simulator.check;

import dev.ratchet.simulator.world.Edit;
import dev.ratchet.simulator.world.Fact;
import dev.ratchet.simulator.world.Facts;
import dev.ratchet.simulator.world.Machine;
import dev.ratchet.simulator.world.Observer;
import dev.ratchet.simulator.world.Violation;
import java.util.HashMap;
import java.util.Map;

/**
 * Promise 3. In no two timelines does one (run, USN), from which entryUUID is derived, name two
 * changes; and no number from a pool is given to two entries.
 */
public final class IdsNeverRepeat implements Observer {
  public static final String NAME = "IdsNeverRepeat";

  private final Facts facts;
  private final Envelope envelope;
  private final Map<Long, Fact> owners = new HashMap<>();

  public IdsNeverRepeat(Facts facts, Envelope envelope) {
    this.facts = facts;
    this.envelope = envelope;
  }

  @Override
  public void created(Machine machine, Fact fact) {
    Fact namesake = facts.firstNamedLike(fact.change());
    if (namesake != null && namesake.index() != fact.index()) {
      throw new Violation(NAME, machine + " wrote " + fact + " under the name of " + namesake);
    }
    if (fact.edit() != null && fact.edit().kind() == Edit.Kind.ADD) {
      Fact owner = owners.put(fact.edit().subject(), fact);
      if (owner != null && envelope.keepsPoolsUnique()) {
        throw new Violation(NAME, machine + " gave " + fact + " the ID of " + owner);
      }
    }
  }
}
