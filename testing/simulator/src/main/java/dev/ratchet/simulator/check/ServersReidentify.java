package dev.ratchet.simulator.check;

import static java.util.Objects.requireNonNull;

import dev.ratchet.replication.port.Notice;
import dev.ratchet.replication.record.Control;
import dev.ratchet.replication.record.ServerEntry;
import dev.ratchet.simulator.world.Fact;
import dev.ratchet.simulator.world.Facts;
import dev.ratchet.simulator.world.Machine;
import dev.ratchet.simulator.world.Observer;
import dev.ratchet.simulator.world.SimEdit;
import dev.ratchet.simulator.world.Violation;
import dev.ratchet.simulator.world.World;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;

/**
 * Promise 4. A reverted or cloned server writes nothing under its old run and serves under a new
 * invocation ID, which a plain restart keeps. No journal skips a change or takes one twice. A
 * deleted entry comes back only by an undelete of that very delete, and then stays.
 */
public final class ServersReidentify implements Observer {
  public static final String NAME = "ServersReidentify";

  private final List<Machine> machines;
  private final Facts facts;
  private final Envelope envelope;
  private final ReadsMoveForward reads;
  private final Map<UUID, Machine> servedUnder = new HashMap<>();
  private final Map<Machine, UUID> mustKeep = new HashMap<>();
  private final Set<Machine> mustChange = new HashSet<>();
  private final Set<Machine> everSilentlyLost = new HashSet<>();
  private final Map<Machine, Map<Integer, Fact>> deletesShown = new HashMap<>();
  private final Map<Machine, List<Integer>> lists = new HashMap<>();
  private final BitSet strayLists = new BitSet();

  private boolean everOverlapped;

  public ServersReidentify(World world, Envelope envelope, ReadsMoveForward reads) {
    this.reads = reads;
    machines = world.machines();
    facts = world.facts;
    this.envelope = envelope;
  }

  @Override
  public void created(Machine machine, Fact fact) {
    if (fact.change().control()) {
      Control record = Control.decode(fact.change().payload());
      if (record instanceof ServerEntry || record instanceof Control.Presence) {
        lists.computeIfAbsent(machine, _ -> new ArrayList<>()).add(fact.index());
      } else if (record instanceof Control.Departure gone && gone.declared()) {
        mustKeep.keySet().removeIf(removed -> removed.address().equals(gone.address()));
      }
    }
    if (machine.runsUnderOldToken()) {
      throw new Violation(NAME, machine + " wrote " + fact + " after its token had changed");
    }
  }

  @Override
  public void journaled(Machine machine, Fact fact, BitSet before) {
    if (before.get(fact.index())) {
      throw new Violation(NAME, machine + " journaled " + fact + " twice");
    }
    int skipped = fact.causes().firstNotIn(before);
    if (skipped >= 0) {
      throw new Violation(
          NAME, machine + " skipped " + facts.get(skipped) + " and journaled " + fact);
    }
  }

  /** A clone may have kept a record that its original lost in a power cut: proof of a lost run. */
  @Override
  public void noted(Machine machine, Notice notice, String text) {
    if (notice != Notice.REIDENTIFIED) {
      return;
    }
    if (text.contains("it is a clone of")) {
      strayLists.or(machine.held());
    } else if (lists.getOrDefault(machine, List.of()).stream()
        .anyMatch(list ->
            strayLists.get(list)
                && !machine.held().get(list)
                && machines.stream().anyMatch(other -> other.held().get(list)))) {
      mustKeep.remove(machine);
    }
  }

  @Override
  public void shown(Machine machine, Fact fact) {
    if (fact.edit() != null
        && (fact.edit().kind() == SimEdit.Kind.DELETE
            || fact.edit().kind() == SimEdit.Kind.UNDELETE)) {
      deletesShown.computeIfAbsent(machine, _ -> new LinkedHashMap<>()).put(fact.index(), fact);
    }
  }

  @Override
  public void serving(Machine machine) {
    UUID id = requireNonNull(machine.replica()).invocationId();
    Machine earlier = servedUnder.put(id, machine);
    if (mustChange.remove(machine)
        ? earlier != null
        : earlier != null && !earlier.equals(machine)) {
      throw new Violation(
          NAME, machine + " serves under an invocation ID that " + earlier + " had");
    }
    UUID kept = mustKeep.put(machine, id);
    everOverlapped |= !envelope.keepsWrites();
    // Otherwise a peer may yet bring proof of a lost run, and that rightly changes the ID.
    boolean undisturbed = !everOverlapped && !everSilentlyLost.contains(machine);
    if (kept != null && !kept.equals(id) && machine.hasTokenSource() && undisturbed) {
      throw new Violation(NAME, machine + " changed its invocation ID in a plain restart");
    }
    checkDeletes(machine);
  }

  /** For a story in which a revert that the token missed must be found before the server opens. */
  public void expectNewIdentity(Machine machine) {
    tokenChanged(machine);
  }

  @Override
  public void tokenChanged(Machine machine) {
    mustKeep.remove(machine);
    mustChange.add(machine);
  }

  @Override
  public void lost(Machine machine, boolean detectable) {
    tokenChanged(machine);
    // A list from a run that the loss undid may reach the server only after it serves again.
    lists.getOrDefault(machine, List.of()).forEach(strayLists::set);
    if (!detectable) {
      mustChange.remove(machine);
      everSilentlyLost.add(machine);
      deletesShown.remove(machine);
    }
  }

  @Override
  public void settled(List<Machine> living) {
    if (!envelope.keepsWrites()) {
      everOverlapped = true;
      deletesShown.forEach(
          (machine, shown) -> shown.keySet().removeIf(index -> !machine.entries().get(index)));
    }
  }

  private void checkDeletes(Machine machine) {
    for (Fact fact : deletesShown.getOrDefault(machine, Map.of()).values()) {
      SimEdit edit = requireNonNull(fact.edit());
      // An undelete follows its delete in every journal, so it cannot explain a missing one.
      if (machine.entries().get((int) edit.subject())
          && !machine.entries().get(fact.index())
          && !envelope.mayBeMissed(fact)
          && !reads.leftUntoldWithAClone(fact)) {
        String fault = edit.kind() == SimEdit.Kind.DELETE ? " shows" : " hides";
        throw new Violation(NAME, machine + fault + " an entry again after its " + fact);
      }
    }
  }
}
