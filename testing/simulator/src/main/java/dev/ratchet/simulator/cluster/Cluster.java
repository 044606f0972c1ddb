package dev.ratchet.simulator.cluster;

import static dev.ratchet.simulator.world.Scheduler.MILLISECOND;
import static java.util.Objects.requireNonNull;

import dev.ratchet.model.Change;
import dev.ratchet.model.RunId;
import dev.ratchet.model.Stamp;
import dev.ratchet.replication.port.ReplicaStatus;
import dev.ratchet.replication.port.Settings;
import dev.ratchet.replication.port.Tuning;
import dev.ratchet.replication.record.Batch;
import dev.ratchet.replication.record.Control;
import dev.ratchet.replication.record.Placement;
import dev.ratchet.simulator.check.ClonesLeaveCleanly;
import dev.ratchet.simulator.check.Envelope;
import dev.ratchet.simulator.check.GateNeeds;
import dev.ratchet.simulator.check.IdsNeverRepeat;
import dev.ratchet.simulator.check.OneOwner;
import dev.ratchet.simulator.check.OperatorsPrevail;
import dev.ratchet.simulator.check.ReadsMoveForward;
import dev.ratchet.simulator.check.ReplicasConverge;
import dev.ratchet.simulator.check.SavedInTwoSites;
import dev.ratchet.simulator.check.SavedWritesSurvive;
import dev.ratchet.simulator.check.ServersReidentify;
import dev.ratchet.simulator.check.SiteShowsSavedWrites;
import dev.ratchet.simulator.world.Conditions;
import dev.ratchet.simulator.world.DiskImage;
import dev.ratchet.simulator.world.Machine;
import dev.ratchet.simulator.world.MemorySnapshot;
import dev.ratchet.simulator.world.SimEdit;
import dev.ratchet.simulator.world.SimRequest;
import dev.ratchet.simulator.world.SimSession;
import dev.ratchet.simulator.world.World;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A simulated cluster under every checker, with the verbs of its hosts and clients. */
public final class Cluster {
  private static final int MOST_SEEDS = 5;

  public final World world;
  public final Envelope envelope = new Envelope();

  final GateNeeds gates = new GateNeeds(envelope);
  final ReplicasConverge convergence;
  public final SavedInTwoSites sites;
  public final ServersReidentify identities;
  public final ReadsMoveForward reads;
  public final ClonesLeaveCleanly clones;
  final List<SimSession> sessions = new ArrayList<>();
  private final Tuning tuning;
  private final boolean hasTokenSource;
  private List<String> seeds = List.of();
  private int requests;
  private boolean refusesWhenCutOff;

  /** How the founder's first fellows get their data. */
  public enum Start {
    EMPTY,
    COPIED
  }

  public Cluster(long seed, Conditions conditions, Tuning tuning, boolean hasTokenSource) {
    this.tuning = tuning;
    this.hasTokenSource = hasTokenSource;
    world = new World(seed, conditions);
    convergence = new ReplicasConverge(world.facts);
    world.watch(new SavedWritesSurvive(world.facts, envelope));
    world.watch(convergence);
    world.watch(new IdsNeverRepeat(world.facts, envelope, tuning.poolSize()));
    reads = new ReadsMoveForward(world, envelope);
    identities = new ServersReidentify(world, envelope, reads);
    world.watch(identities);
    world.watch(reads);
    sites = new SavedInTwoSites(world, envelope, tuning.longBacklog());
    world.watch(sites);
    world.watch(new SiteShowsSavedWrites(world, envelope, tuning.timing()));
    clones = new ClonesLeaveCleanly(world);
    world.watch(clones);
    world.watch(new OperatorsPrevail(world.facts));
    world.watch(new OneOwner(envelope));
    world.watch(gates);
    world.watch(envelope);
  }

  /** Chooses the strict setting for the servers that are made from now on. */
  public void refuseWhenCutOff() {
    refusesWhenCutOff = true;
  }

  /** Makes s0, s1, ... without starting them. Server N is in site N mod {@code sites}. */
  public void found(int servers, int sites, Start start, List<Batch> history) {
    seeds = IntStream.range(0, Math.min(servers, MOST_SEEDS)).mapToObj(i -> "s" + i).toList();
    DiskImage first = DiskImage.founding(world.facts, history);
    add("site0", first.copy()).issueTicket();
    for (int i = 1; i < servers; i++) {
      add("site" + i % sites, start == Start.COPIED ? first.copyFiles() : new DiskImage());
    }
  }

  /**
   * A history in which the lowest pools are taken. A draw that lands among them moves up to the
   * first free pool, so servers often draw the same one.
   */
  public static List<Batch> poolsTaken(int count) {
    byte[] claim = new Control.Claim(IntStream.range(0, count).boxed().toList()).encode();
    Stamp stamp = new Stamp(0, Machine.EPOCH_MILLIS, new RunId(1, 1), 1);
    List<Change> changes = List.of(new Change(stamp, 0, true, claim));
    return List.of(new Batch(0, Machine.EPOCH_MILLIS, changes, List.of(), List.of(), null));
  }

  /** Starts a new server on that disk: a clone, or a joiner if the disk is empty. */
  public Machine launch(String site, DiskImage disk) {
    Machine machine = add(site, disk);
    machine.start();
    return machine;
  }

  public Machine cloneMemory(String site, MemorySnapshot snapshot) {
    Machine machine = add(site, new DiskImage());
    world.tell(machine, "is a memory clone");
    machine.resumeFrom(snapshot);
    return machine;
  }

  /** What a hypervisor does: the old disk, a new token, and a start. */
  public void revert(Machine machine, DiskImage snapshot) {
    world.tell(machine, "is reverted");
    machine.changeToken();
    machine.replaceDisk(snapshot.copy());
    machine.start();
  }

  /** Puts in a disk and starts, with the token left as it is. */
  public void restore(Machine machine, DiskImage disk, String what) {
    world.tell(machine, "gets " + what);
    machine.replaceDisk(disk);
    machine.start();
  }

  public void wipe(Machine machine) {
    restore(machine, new DiskImage(), "an empty disk");
  }

  /** The servers of a site that are not dead. */
  public List<Machine> site(String name) {
    return living().stream().filter(machine -> machine.site().equals(name)).toList();
  }

  /** Cuts every link between the side and all other machines, both ways. */
  public void isolate(Collection<Machine> side) {
    world.tell(side, "cut off");
    for (Machine inside : side) {
      for (Machine outside : world.machines()) {
        if (!side.contains(outside)) {
          world.wires.cut(inside, outside);
          world.wires.cut(outside, inside);
        }
      }
    }
  }

  /** What {@code ratchet save-alone} does. */
  public void saveAlone(String site) {
    sites.ordered(site);
    site(site).forEach(Machine::saveAlone);
  }

  public void heal() {
    world.tell("", "the network heals");
    world.wires.heal();
  }

  /** A session whose token must be honoured whenever the cluster settles. */
  public SimSession newSession() {
    sessions.add(new SimSession());
    return sessions.getLast();
  }

  /** Sends a write of that kind, or a read if it is null, without waiting for the answer. */
  public SimRequest send(
      Machine machine, SimSession session, SimEdit.@Nullable Kind kind, int bytes) {
    SimRequest request = new SimRequest(requests++, now(), session, kind, bytes);
    machine.ask(world.conditions.erratic() && requests % 2 == 0 ? request.readingAll() : request);
    return request;
  }

  /** A number that no other request has. */
  public int nextRequest() {
    return requests++;
  }

  /** Gives a server a write that passed its leases just before it lost them. */
  public SimRequest sendPastLeases(Machine machine, SimEdit.Kind kind) {
    SimRequest request = new SimRequest(requests++, now(), new SimSession(), kind, 0).pastLeases();
    machine.ask(request);
    return request;
  }

  /** Sends a read with no token, whose answer depends on every change that the server shows. */
  public SimRequest readAll(Machine machine) {
    SimRequest request = new SimRequest(requests++, now(), new SimSession(), null, 0).readingAll();
    machine.ask(request);
    return request;
  }

  public void run(long duration) {
    long deadline = now() + duration;
    while (world.scheduler.step(deadline)) {}
  }

  /** Looks ever less often, up to ten times a second. False if the time ran out. */
  public boolean runUntil(BooleanSupplier condition, long limit) {
    long began = now();
    while (!condition.getAsBoolean()) {
      long spent = now() - began;
      if (spent >= limit) {
        return false;
      }
      run(Math.clamp(spent / 4, MILLISECOND / 2, 100 * MILLISECOND));
    }
    return true;
  }

  /** Ends every fault but death, and holds the cluster to all that is promised after a heal. */
  public void settle() {
    new Recovery(this).run();
  }

  public long now() {
    return world.scheduler.now();
  }

  public Machine machine(String address) {
    return requireNonNull(world.machineAt(address), address);
  }

  /** The servers that every configuration names as seeds. */
  public List<Machine> seeds() {
    return seeds.stream().map(this::machine).toList();
  }

  public List<Machine> living() {
    List<Machine> living = new ArrayList<>(world.machines());
    living.removeIf(Machine::dead);
    return living;
  }

  public static ReplicaStatus status(Machine machine) {
    return requireNonNull(machine.replica(), "the server is not running").status();
  }

  private Machine add(String site, DiskImage disk) {
    String address = "s" + world.machines().size();
    return new Machine(
        world,
        new Settings(
            address, site, Placement.NONE, "", seeds, hasTokenSource, refusesWhenCutOff, tuning),
        disk);
  }
}
