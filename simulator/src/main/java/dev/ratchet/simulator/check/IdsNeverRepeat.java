package dev.ratchet.simulator.check;

import dev.ratchet.replication.port.Notice;
import dev.ratchet.simulator.world.Fact;
import dev.ratchet.simulator.world.Facts;
import dev.ratchet.simulator.world.Machine;
import dev.ratchet.simulator.world.Observer;
import dev.ratchet.simulator.world.SimEdit;
import dev.ratchet.simulator.world.Violation;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Promise 3. In no two timelines does one (run, USN), from which entryUUID is derived, name two
 * changes; and no number from a pool is given to two entries. No two runs share a name.
 */
public final class IdsNeverRepeat implements Observer {
  public static final String NAME = "IdsNeverRepeat";

  private final Facts facts;
  private final Envelope envelope;
  private final Set<String> runs = new HashSet<>();
  private final Map<Long, Fact> owners = new HashMap<>();

  public IdsNeverRepeat(Facts facts, Envelope envelope) {
    this.facts = facts;
    this.envelope = envelope;
  }

  /** A run that a snapshot caught as it was named ends before anything of it leaves. */
  @Override
  public void noted(Machine machine, Notice notice, String text) {
    if (notice == Notice.NAMED
        && !machine.runsUnderOldToken()
        && !runs.add(text.split(" ", 3)[1])) {
      throw new Violation(NAME, machine + " took the name of an earlier run: " + text);
    }
  }

  @Override
  public void created(Machine machine, Fact fact) {
    Fact namesake = facts.firstNamedLike(fact.change());
    if (namesake != null && namesake.index() != fact.index()) {
      throw new Violation(NAME, machine + " wrote " + fact + " under the name of " + namesake);
    }
    if (fact.edit() != null && fact.edit().kind() == SimEdit.Kind.ADD) {
      Fact owner = owners.put(fact.edit().subject(), fact);
      if (owner != null && envelope.keepsPoolsUnique()) {
        throw new Violation(NAME, machine + " gave " + fact + " the ID of " + owner);
      }
    }
  }
}
