package dev.ratchet.simulator.check;

import static dev.ratchet.simulator.world.Scheduler.MILLISECOND;

import dev.ratchet.model.Write.Outcome;
import dev.ratchet.replication.Replica;
import dev.ratchet.replication.identity.ClusterClock;
import dev.ratchet.replication.record.Control;
import dev.ratchet.simulator.world.Fact;
import dev.ratchet.simulator.world.Machine;
import dev.ratchet.simulator.world.Observer;
import dev.ratchet.simulator.world.SimRequest;
import dev.ratchet.simulator.world.Violation;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.ToLongFunction;

/**
 * A write bears the true time, whatever its server's clock says. That takes enough right clocks. As
 * an observer it judges every write until two clocks have been wrong alike, since two may be all
 * that a server hears. A story that knows better calls {@link #require}.
 */
public final class DatesAreRight implements Observer {
  public static final String NAME = "DatesAreRight";

  private static final long TOLERANCE_MILLIS = 500;
  private static final long RIGHT_MILLIS = 100;
  private static final long ASKED_WITHIN = 2 * ClusterClock.ASK_MILLIS * MILLISECOND;

  private final List<Machine> machines;
  private final BitSet unchecked = new BitSet();
  private long settledAt;
  private int enoughWrong = 2;

  public DatesAreRight(List<Machine> machines) {
    this.machines = machines;
  }

  @Override
  public void answered(Machine machine, SimRequest request, Outcome outcome) {
    if (request.fact() instanceof Fact write
        && !(mayHaveMissedAPause(machine) && unchecked.get(write.index()))
        && !areWrongAlike(Machine::mostFast)
        && !areWrongAlike(Machine::mostSlow)) {
      // A server goes by its own clock if the others that it hears agree with that.
      require(machine, write, request.sentAt(), ClusterClock.TOLERANCE_MILLIS + TOLERANCE_MILLIS);
    }
  }

  /** A removal can leave one server as most of the voters. */
  @Override
  public void created(Machine machine, Fact fact) {
    if (fact.edit() == null
        && Control.decode(fact.change().payload()) instanceof Control.Departure gone
        && gone.declared()) {
      enoughWrong = 1;
    }
  }

  @Override
  public void settled(List<Machine> living) {
    settledAt = living.getFirst().now();
  }

  /**
   * A known issue: only a peer that has kept the time can show a server that a hidden pause has
   * made its dates early.
   */
  @Override
  public void durable(Machine machine, Fact fact) {
    if (fact.edit() != null
        && machine.replica() instanceof Replica peer
        && !peer.run().equals(fact.change().origin())
        && (!peer.knowsTime()
            || peer.timeMillis() - Machine.EPOCH_MILLIS
                < machine.now() / MILLISECOND - TOLERANCE_MILLIS)) {
      unchecked.set(fact.index());
    }
  }

  private boolean mayHaveMissedAPause(Machine machine) {
    return machine.uptimeHiddenAt() >= Math.max(0, settledAt - ASKED_WITHIN);
  }

  private boolean areWrongAlike(ToLongFunction<Machine> error) {
    return machines.stream().filter(machine -> error.applyAsLong(machine) > RIGHT_MILLIS).count()
        >= enoughWrong;
  }

  /** The machine has just saved the write. */
  public static void require(Machine machine, Fact write) {
    require(machine, write, machine.now(), TOLERANCE_MILLIS);
  }

  /** It has saved the write at some time since that was sent. */
  public static void require(Machine machine, SimRequest write) {
    require(machine, Objects.requireNonNull(write.fact()), write.sentAt(), TOLERANCE_MILLIS);
  }

  private static void require(Machine machine, Fact write, long sentAt, long toleranceMillis) {
    long date = write.change().stamp().timeMillis() - Machine.EPOCH_MILLIS;
    long error = date - Math.clamp(date, sentAt / MILLISECOND, machine.now() / MILLISECOND);
    if (Math.abs(error) > toleranceMillis) {
      throw new Violation(NAME, machine + " dated " + write + " wrongly by " + error + " ms");
    }
  }
}
