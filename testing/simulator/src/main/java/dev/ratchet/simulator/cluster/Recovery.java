package dev.ratchet.simulator.cluster;

import static dev.ratchet.simulator.check.ReplicasConverge.LIMIT;
import static dev.ratchet.simulator.world.Scheduler.MILLISECOND;
import static dev.ratchet.simulator.world.Scheduler.SECOND;

import dev.ratchet.replication.Replica;
import dev.ratchet.replication.port.ReplicaStatus;
import dev.ratchet.simulator.check.ReplicasConverge;
import dev.ratchet.simulator.check.ServiceGoesOn;
import dev.ratchet.simulator.world.Machine;
import dev.ratchet.simulator.world.Room;
import dev.ratchet.simulator.world.SimEdit;
import dev.ratchet.simulator.world.SimRequest;
import dev.ratchet.simulator.world.SimSession;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One heal, and the checks that follow it. It also plays an operator, where the design needs one.
 */
final class Recovery {
  private static final long OPERATOR_DELAY = 12 * SECOND;

  /** A lost request looks like a slow one, so a client tries again after this long. */
  private static final long CLIENT_TIMEOUT = 11 * SECOND;

  private final Cluster cluster;
  private final List<Machine> living;
  private long operatorDueAt;
  private boolean removedTheDead;

  Recovery(Cluster cluster) {
    this.cluster = cluster;
    this.living = cluster.living();
  }

  void run() {
    cluster.heal();
    for (Machine machine : living) {
      machine.setRoom(Room.PLENTY);
      machine.cure();
      machine.resume();
      machine.start();
    }
    operatorDueAt = cluster.now() + OPERATOR_DELAY;
    converge();
    for (SimSession session : cluster.sessions) {
      if (cluster.envelope.mayBeGone(session) && !cluster.sites.lostNothing()) {
        session.forget();
      } else {
        succeedEverywhere(session, null, "honoured a session's token");
      }
    }
    succeedEverywhere(null, SimEdit.Kind.ADD, "saved a write");
    converge();
    if (rosterIsAlive() && !await(() -> cutOff().isEmpty())) {
      throw ServiceGoesOn.never(cutOff().getFirst(), "saved in two sites again");
    }
    // A server may have switched to a copy meanwhile, and shows nothing until it has passed its
    // gate.
    converge();
    cluster.world.settled(living);
    cluster.world.tell("", "the cluster has settled");
  }

  private void converge() {
    if (!await(() -> allServe() && ReplicasConverge.identical(living))) {
      for (Machine machine : living) {
        if (!machine.serving()) {
          throw ServiceGoesOn.never(machine, "passed its gate");
        }
      }
      throw cluster.convergence.late(living);
    }
  }

  /**
   * A dead server that is still listed may be all that there is of the other sites or their voters.
   */
  private boolean rosterIsAlive() {
    return Cluster.status(living.getFirst()).servers().stream()
        .noneMatch(entry -> cluster.machine(entry.address()).dead());
  }

  private List<Machine> cutOff() {
    return living.stream()
        .filter(machine -> machine.replica() instanceof Replica core && core.siteStatus().cutOff())
        .toList();
  }

  private boolean allServe() {
    return living.stream().allMatch(Machine::serving);
  }

  /** Each server gets its own copy of the session, so that one's answer does not help the next. */
  private void succeedEverywhere(
      @Nullable SimSession session, SimEdit.@Nullable Kind kind, String goal) {
    List<Attempt> attempts = new ArrayList<>();
    for (Machine machine : living) {
      attempts.add(new Attempt(machine, session == null ? new SimSession() : session.copy(), kind));
    }
    if (!await(() -> attempts.removeIf(Attempt::advance) && attempts.isEmpty())) {
      throw ServiceGoesOn.never(attempts.getFirst().machine, goal);
    }
  }

  /** The limit starts again when an operator acts, since nothing is promised before that. */
  private boolean await(BooleanSupplier condition) {
    long deadline = cluster.now() + LIMIT;
    while (!cluster.runUntil(condition, Math.min(deadline, operatorDueAt) - cluster.now())) {
      if (cluster.now() >= deadline) {
        return false;
      }
      operatorDueAt = cluster.now() + OPERATOR_DELAY;
      if (acceptDamage()
          || emptyWhatWasGivenUp()
          || acceptRevertOfAll()
          || overruleTheArchive()
          || setClocks()) {
        deadline = cluster.now() + LIMIT;
      } else if (!removedTheDead && declareDeadGone()) {
        removedTheDead = true;
        deadline = cluster.now() + LIMIT;
      }
    }
    return true;
  }

  /**
   * Only where no living server has a disk that may be whole, and so could vouch for the others.
   */
  private boolean acceptRevertOfAll() {
    if (cluster.envelope.hasUntouchedServer()
        || living.stream()
            .anyMatch(machine ->
                !(machine.replica() instanceof Replica core)
                    || core.status().identity().trust().mayBeWhole())) {
      return false;
    }
    List<Machine> asking =
        living.stream()
            .filter(machine -> Cluster.status(machine).nextStep().endsWith("ratchet reopen"))
            .toList();
    asking.forEach(Machine::reopen);
    return !asking.isEmpty();
  }

  /** Only overlapping losses can leave it with what no server holds. */
  private boolean overruleTheArchive() {
    List<Machine> asking =
        living.stream()
            .filter(machine ->
                !cluster.envelope.keepsWrites()
                    && machine.replica() instanceof Replica core
                    && core.status().nextStep().startsWith("The archive has saved writes"))
            .toList();
    asking.forEach(cluster.identities::expectNewIdentity);
    asking.forEach(Machine::reopen);
    return !asking.isEmpty();
  }

  private boolean emptyWhatWasGivenUp() {
    List<Machine> refused =
        living.stream()
            .filter(machine ->
                machine.replica() instanceof Replica core
                    && core.status().nextStep().contains("reopen gave up")
                    && cluster.envelope.holdsWhatWasGivenUp(machine, living))
            .toList();
    refused.forEach(cluster::wipe);
    return !refused.isEmpty();
  }

  /**
   * A stated limit: a damaged disk and a reverted witness wait for each other, since neither can
   * tell whether that witness ever had the damaged end.
   */
  private boolean waitsForASuspect(Machine damaged) {
    return damaged.replica() instanceof Replica core
        && core.status().waitingFor().stream()
            .map(cluster::machine)
            .anyMatch(witness ->
                witness.replica() instanceof Replica other
                    && !other.status().identity().trust().mayBeWhole()
                    && other.status().waitingFor().contains(damaged.address()));
  }

  /** Only where the voters' clocks give no time, and a server lacks it for that reason. */
  private boolean setClocks() {
    boolean needed =
        cluster.envelope.lacksMedianClock(living)
            && living.stream()
                .anyMatch(machine -> machine.serving() && !Cluster.status(machine).knowsTime());
    if (needed) {
      living.forEach(machine -> machine.setClockError(0));
    }
    return needed;
  }

  /** Otherwise only overlapping losses can leave a damaged disk with what no other server holds. */
  private boolean acceptDamage() {
    List<Machine> waiting = living.stream().filter(Machine::awaitsRepair).toList();
    if (waiting.isEmpty()
        || (cluster.envelope.keepsWrites() && !waiting.stream().allMatch(this::waitsForASuspect))) {
      return false;
    }
    waiting.forEach(cluster::wipe);
    return true;
  }

  /** Only when they are half of a voter set, or a server rightly waits for one of them. */
  private boolean declareDeadGone() {
    List<Machine> dead = cluster.world.machines().stream().filter(Machine::dead).toList();
    boolean needed = cluster.envelope.lacksVoters(living);
    Machine desk = null;
    for (Machine machine : living) {
      if (machine.replica() instanceof Replica core) {
        ReplicaStatus status = core.status();
        needed |= dead.stream().anyMatch(it -> rightlyWaits(machine, status, it));
        if (status.state() != ReplicaStatus.State.SEEDING) {
          desk = desk == null || (machine.serving() && !desk.serving()) ? machine : desk;
        }
      }
    }
    if (!needed || desk == null) {
      return false;
    }
    dead.stream().map(Machine::address).forEach(desk::declareGone);
    return true;
  }

  /**
   * A gate or a repair may wait for whom it needs, pools after the loss of most voters, and a
   * strict site for another site. A site may refuse if it has no rescue group left, or by a known
   * issue, if a restart has left it no sure voters.
   */
  private boolean rightlyWaits(Machine machine, ReplicaStatus status, Machine dead) {
    String site = machine.site();
    return (status.waitingFor().contains(dead.address())
            && cluster.gates.needs(machine, dead, living))
        || (status.lacksIds() && cluster.envelope.awaitsTheDeadAfterLostVoters())
        || (machine.refusesWhenCutOff() && status.inSite().cutOff() && !dead.site().equals(site))
        || (status.inSite().refusal().contains(dead.address())
            && (cluster.gates.lacksRescueGroup(site, living)
                || cluster.envelope.lacksSureVoters(living, site)));
  }

  /** A client that repeats one request at one server until it succeeds. */
  private final class Attempt {
    private final Machine machine;
    private final SimSession session;
    private final SimEdit.@Nullable Kind kind;
    private @Nullable SimRequest request;
    private long sentAt;

    Attempt(Machine machine, SimSession session, SimEdit.@Nullable Kind kind) {
      this.machine = machine;
      this.session = session;
      this.kind = kind;
    }

    boolean advance() {
      long waited = cluster.now() - sentAt;
      if (request == null
          || (!request.succeeded()
              && waited >= (request.answered() ? 100 * MILLISECOND : CLIENT_TIMEOUT))) {
        sentAt = cluster.now();
        request = cluster.send(machine, session, kind, 0);
      }
      return request.succeeded();
    }
  }
}
