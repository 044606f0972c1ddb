package dev.ratchet.simulator.check;

import dev.ratchet.model.Change;
import dev.ratchet.model.RunId;
import dev.ratchet.model.Stamp;
import dev.ratchet.model.Write.Outcome;
import dev.ratchet.replication.record.Control;
import dev.ratchet.simulator.world.Fact;
import dev.ratchet.simulator.world.Machine;
import dev.ratchet.simulator.world.Observer;
import dev.ratchet.simulator.world.SimEdit;
import dev.ratchet.simulator.world.SimRequest;
import dev.ratchet.simulator.world.Violation;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Two owners never act at once: no conditional write is stamped under a claim once one has been
 * stamped under a higher. And they have one order: of any two that take effect, whatever their
 * clients were told, one was checked against the other. That covers every condition and every kind
 * of write.
 */
public final class OneOwner implements Observer {
  public static final String NAME = "OneOwner";

  /**
   * @param write the write's intent, if it has one
   * @param checkedAgainst what its server's journal held before that
   */
  private record Stamped(Fact write, Fact claim, BitSet checkedAgainst) {}

  private record Made(Stamped stamped, Fact change) {
    /** A check sees the changes in the journal, and the intents of its own claim. */
    boolean follows(Made other) {
      boolean oneClaim = stamped.claim.index() == other.stamped.claim.index();
      return stamped.checkedAgainst.get((oneClaim ? other.stamped.write : other.change).index());
    }
  }

  private record Claimed(Fact claim, long at) {}

  private final Envelope envelope;
  private final Map<RunId, Claimed> claims = new HashMap<>();
  private final Map<Stamp, Stamped> stamped = new HashMap<>();
  private final Map<Integer, Made> made = new LinkedHashMap<>();
  private final BitSet judged = new BitSet();
  private @Nullable Stamped highest;

  public OneOwner(Envelope envelope) {
    this.envelope = envelope;
  }

  @Override
  public void created(Machine machine, Fact fact) {
    if (fact.change().control()
        && Control.decode(fact.change().payload()) instanceof Control.OwnerClaim) {
      claims.put(fact.change().origin(), new Claimed(fact, machine.now()));
    }
  }

  @Override
  public void journaled(Machine machine, Fact fact, BitSet before) {
    if (judged.get(fact.index())) {
      return;
    }
    judged.set(fact.index());
    Change change = fact.change();
    if (change.control() && Control.decode(change.payload()) instanceof Control.Intent intent) {
      change = intent.change();
    } else if (!isConditional(fact) || stamped.containsKey(change.stamp())) {
      return;
    }
    if (!(claims.get(fact.change().origin()) instanceof Claimed(Fact claim, long claimedAt))) {
      throw new Violation(NAME, machine + " wrote " + fact + " without a claim");
    }
    Stamped write = new Stamped(fact, claim, (BitSet) before.clone());
    stamped.put(change.stamp(), write);
    if (highest == null || !highest.claim.change().stamp().beats(claim.change().stamp())) {
      highest = write;
    } else if (machine.uptimeHiddenAt() < claimedAt && !mayBeForgotten(highest, write)) {
      throw new Violation(
          NAME, machine + " wrote " + fact + " after its successor's " + highest.write);
    }
  }

  @Override
  public void answered(Machine machine, SimRequest request, Outcome outcome) {
    if (request.fact() instanceof Fact fact
        && stamped.get(fact.change().stamp()) instanceof Stamped write) {
      place(machine, new Made(write, fact));
    }
  }

  @Override
  public void shown(Machine machine, Fact fact) {
    if (isConditional(fact)
        && stamped.get(fact.change().stamp()) instanceof Stamped write
        && write.write.change().control()) {
      place(machine, new Made(write, fact));
    }
  }

  private static boolean isConditional(Fact fact) {
    return fact.edit() instanceof SimEdit edit && edit.kind() == SimEdit.Kind.CONDITIONAL;
  }

  private void place(Machine machine, Made write) {
    if (made.containsKey(write.change.index())) {
      return;
    }
    for (Made other : made.values()) {
      if (!write.follows(other)
          && !other.follows(write)
          && !mayBeForgotten(other.stamped, write.stamped)) {
        throw new Violation(
            NAME, machine + " made " + write.change + " unaware of " + other.change);
      }
    }
    made.put(write.change.index(), write);
  }

  private boolean mayBeForgotten(Stamped one, Stamped other) {
    return List.of(one.write, one.claim, other.write, other.claim).stream()
        .anyMatch(fact -> envelope.mayBeForgotten(fact) || envelope.mayBeGone(fact));
  }

  /** What is lost for good binds no later owner. */
  @Override
  public void settled(List<Machine> machines) {
    BitSet held = machines.getFirst().held();
    made.keySet().removeIf(change -> !held.get(change));
    if (highest != null && !held.get(highest.claim.index())) {
      highest = null;
    }
  }
}
