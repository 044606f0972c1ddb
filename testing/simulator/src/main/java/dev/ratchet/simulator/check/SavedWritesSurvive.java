package dev.ratchet.simulator.check;

import dev.ratchet.model.Write.Outcome;
import dev.ratchet.simulator.world.Fact;
import dev.ratchet.simulator.world.Facts;
import dev.ratchet.simulator.world.Machine;
import dev.ratchet.simulator.world.Observer;
import dev.ratchet.simulator.world.SimRequest;
import dev.ratchet.simulator.world.Violation;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Promise 1. A write is acknowledged, or shown at all, only once two machines have synced it; it is
 * on every server when the cluster settles; and a refused write is in no journal.
 */
public final class SavedWritesSurvive implements Observer {
  public static final String NAME = "SavedWritesSurvive";

  private final Facts facts;
  private final Envelope envelope;
  private final Map<Integer, Machine> firstCopy = new HashMap<>();
  private final BitSet twoCopies = new BitSet();
  private final BitSet saved = new BitSet();
  private final BitSet writtenRequests = new BitSet();
  private final BitSet refusedRequests = new BitSet();

  public SavedWritesSurvive(Facts facts, Envelope envelope) {
    this.facts = facts;
    this.envelope = envelope;
  }

  @Override
  public void created(Machine machine, Fact fact) {
    if (fact.edit() != null) {
      writtenRequests.set(fact.edit().request());
      checkRefusal(fact.edit().request());
    }
  }

  @Override
  public void durable(Machine machine, Fact fact) {
    if (!twoCopies.get(fact.index())
        && !firstCopy.computeIfAbsent(fact.index(), _ -> machine).equals(machine)) {
      twoCopies.set(fact.index());
    }
  }

  @Override
  public void shown(Machine machine, Fact fact) {
    if (!twoCopies.get(fact.index())) {
      throw new Violation(NAME, machine + " shows " + fact + " before two servers have synced it");
    }
  }

  @Override
  public void answered(Machine machine, SimRequest request, Outcome outcome) {
    Fact fact = request.fact();
    if (fact != null) {
      shown(machine, fact);
      saved.set(fact.index());
    } else if (outcome != Outcome.UNKNOWN) {
      refusedRequests.set(request.number());
      checkRefusal(request.number());
    }
  }

  @Override
  public void settled(List<Machine> machines) {
    for (Machine machine : machines) {
      Fact missing = facts.firstMissing(saved, machine.entries(), envelope::mayBeGone);
      if (missing != null) {
        throw new Violation(NAME, machine + " lacks the saved write " + missing);
      }
      saved.and(machine.entries());
    }
  }

  private void checkRefusal(int request) {
    if (writtenRequests.get(request) && refusedRequests.get(request)) {
      throw new Violation(NAME, "request " + request + " was refused, and also written");
    }
  }
}
