package dev.ratchet.simulator.check;

import dev.ratchet.model.RunId;
import dev.ratchet.replication.port.Notice;
import dev.ratchet.replication.port.Tuning;
import dev.ratchet.replication.record.Control;
import dev.ratchet.simulator.world.Fact;
import dev.ratchet.simulator.world.Facts;
import dev.ratchet.simulator.world.Machine;
import dev.ratchet.simulator.world.Observer;
import dev.ratchet.simulator.world.SimEdit;
import dev.ratchet.simulator.world.Violation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Promise 3. In no two timelines does one (run, USN), from which entryUUID is derived, name two
 * changes; and no number from a pool is given to two entries. No two runs share a name.
 */
public final class IdsNeverRepeat implements Observer {
  public static final String NAME = "IdsNeverRepeat";

  private final Facts facts;
  private final Envelope envelope;
  private final int poolSize;
  private final Map<RunId, List<Fact>> claims = new HashMap<>();
  private final Set<String> runs = new HashSet<>();
  private final Map<Long, Fact> owners = new HashMap<>();

  public IdsNeverRepeat(Facts facts, Envelope envelope, int poolSize) {
    this.poolSize = poolSize;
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
    if (fact.edit() == null && Control.decode(fact.change().payload()) instanceof Control.Claim) {
      claims.computeIfAbsent(fact.change().origin(), _ -> new ArrayList<>()).add(fact);
    } else if (fact.edit() != null && fact.edit().kind() == SimEdit.Kind.ADD) {
      Fact owner = owners.put(fact.edit().subject(), fact);
      if (owner != null && !wasGrantedTwice(fact.edit().subject(), owner, fact)) {
        throw new Violation(NAME, machine + " gave " + fact + " the ID of " + owner);
      }
    }
  }

  /** Whether two runs each claimed the ID's pool, and the voters may have forgotten one claim. */
  private boolean wasGrantedTwice(long id, Fact first, Fact second) {
    int pool = (int) ((id - Tuning.ID_FLOOR) / poolSize);
    return !first.change().origin().equals(second.change().origin())
        && Stream.of(first, second)
            .flatMap(add -> claims.getOrDefault(add.change().origin(), List.of()).stream())
            .filter(envelope::mayBeForgotten)
            .anyMatch(claim ->
                Control.decode(claim.change().payload()) instanceof Control.Claim drawn
                    && drawn.pools().contains(pool));
  }
}
