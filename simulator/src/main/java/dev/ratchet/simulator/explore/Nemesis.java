package dev.ratchet.simulator.explore;

import static dev.ratchet.simulator.world.Scheduler.MILLISECOND;

import dev.ratchet.replication.Replica;
import dev.ratchet.simulator.Cluster;
import dev.ratchet.simulator.world.DiskImage;
import dev.ratchet.simulator.world.Machine;
import dev.ratchet.simulator.world.MemorySnapshot;
import dev.ratchet.simulator.world.Room;
import dev.ratchet.simulator.world.World;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * Injects faults in rounds. Each seed uses its own subset of them, since a few kinds repeated reach
 * deeper than all kinds mixed. Most rounds lose one server, as the promises allow; some lose more.
 */
final class Nemesis {
  private static final long DAY_MILLIS = 86_400_000;
  private static final int MOST_ADDED_SERVERS = 4;

  /** More than one step's reads of the token and of entropy. */
  private static final int SNAPSHOT_POINTS = 6;

  final Map<Fault, Integer> injected = new EnumMap<>(Fault.class);

  private final Cluster cluster;
  private final World world;
  private final SplittableRandom random;
  private final Workload workload;
  private final List<Fault> menu = new ArrayList<>();
  private final List<Snapshot> snapshots = new ArrayList<>();
  private final List<Machine> lost = new ArrayList<>();
  private final int mostServers;
  private int mostLost;
  private Machine focus;

  private record Snapshot(Machine of, DiskImage disk, @Nullable MemorySnapshot memory) {}

  Nemesis(Cluster cluster) {
    this.cluster = cluster;
    this.world = cluster.world;
    this.random = world.random;
    this.workload = new Workload(cluster);
    this.mostServers = world.machines().size() + MOST_ADDED_SERVERS;
    this.focus = world.machines().getFirst();
    while (menu.stream().noneMatch(fault -> fault.loss)) {
      for (Fault fault : Fault.values()) {
        if (random.nextInt(3) == 0) {
          menu.add(fault);
        }
      }
    }
  }

  /** Some faults with traffic between them, losing at most that many servers. */
  void round(int faults, int losses) {
    begin(losses);
    for (int i = 0; i < faults; i++) {
      workload.burst(focus);
      pause();
      Machine busy = world.lastBusy();
      Machine target =
          switch (random.nextInt(3)) {
            case 0 -> focus;
            case 1 -> busy == null ? focus : busy;
            default -> any(cluster.living());
          };
      if (random.nextBoolean()) {
        snapshot(target);
      }
      strike(any(menu), target);
    }
    workload.burst(focus);
    pause();
  }

  /**
   * Aims at one server, since chance rarely lines these up: it writes while cut off with a few others, and is then lost just as those that hold its newest changes go out of reach.
   */
  void ambush(int waves, int losses) {
    begin(losses);
    Machine victim = focus;
    cluster.living().forEach(this::snapshot);
    List<Fault> reverts = menu.stream().filter(fault -> fault.loss && fault != Fault.DEATH).toList();
    for (int wave = 0; wave < waves; wave++) {
      List<Machine> company = new ArrayList<>(List.of(victim, any(cluster.living()), any(cluster.living())));
      split(company.subList(0, random.nextInt(2, 4)));
      // Long enough, half of the time, for witness lists and voters to change.
      cluster.run(random.nextBoolean() ? 0 : random.nextLong(3000, 4500) * MILLISECOND);
      interfere(victim);
      workload.burst(victim);
      cluster.run(random.nextLong(MILLISECOND << random.nextInt(4, 10)));
      company = confidants(victim);
      split(company);
      strike(reverts.isEmpty() ? Fault.DISK_REVERT : any(reverts), victim);
      if (mostLost > 1 && !company.isEmpty()) {
        strike(Fault.DISK_REVERT, any(company));
      }
      pause();
      interfere(victim);
      workload.burst(any(cluster.living()));
      cluster.run(random.nextLong(2500 * MILLISECOND));
    }
  }

  private void interfere(Machine victim) {
    switch (random.nextInt(6)) {
      case 0 -> strike(Fault.POWER_LOSS, victim);
      case 1 -> strike(any(menu), any(cluster.living()));
      default -> { return; }
    }
    pause();
  }

  /** The others that hold the newest of the machine's changes that has not reached everyone. */
  private List<Machine> confidants(Machine machine) {
    for (int fact = machine.held().length() - 1; fact >= 0; fact = machine.held().previousSetBit(fact - 1)) {
      List<Machine> holders = cluster.living();
      int index = fact;
      if (holders.removeIf(other -> !other.held().get(index)) && holders.size() > 1) {
        holders.remove(machine);
        return holders;
      }
    }
    return List.of();
  }

  private void split(List<Machine> side) {
    injected.merge(Fault.PARTITION, 1, Integer::sum);
    cluster.heal();
    cluster.isolate(side);
    world.wires.refuseCuts();
  }

  private void begin(int losses) {
    lost.clear();
    mostLost = Math.min(losses, cluster.living().size() - 1);
    focus = any(cluster.living());
    snapshot(focus);
  }

  /** Injects a fault, at another server if the round may lose no more. */
  private void strike(Fault fault, Machine aim) {
      Machine target = aim;
      if ((fault == Fault.MEMORY_CLONE || fault == Fault.MEMORY_REVERT) && !target.records()) {
        target = any(world.machines().stream().filter(Machine::records).toList());
      }
      if (fault.loss && !lost.contains(target) && lost.size() >= mostLost) {
        target = lost.isEmpty() ? null : any(lost);
      }
      if (target != null && !target.dead() && inject(fault, target)) {
        injected.merge(fault, 1, Integer::sum);
        if (fault.loss && !lost.contains(target)) {
          lost.add(target); } } }

  /** Faults while the cluster is founded, when there is no second copy yet to lose or clone. */
  void harassFounding(int faults) {
    for (int i = 0; i < faults; i++) {
      pause();
      Fault fault = any(List.of(Fault.CRASH, Fault.POWER_LOSS, Fault.PARTITION, Fault.LINK_RESET));
      inject(fault, any(cluster.living()));
    }
  }

  /** A count of events lands inside an exchange of messages; a time outlasts timeouts. */
  private void pause() {
    switch (random.nextInt(8)) {
      case 0, 1, 2, 3 -> {
        for (int left = random.nextInt(1 << random.nextInt(2, 8)); left > 0; left--) {
          world.scheduler.step(cluster.now() + 50 * MILLISECOND);
        }
      }
      case 4, 5, 6 -> cluster.run(random.nextLong(MILLISECOND << random.nextInt(4, 10)));
      default -> cluster.run(random.nextLong(MILLISECOND << random.nextInt(10, 14)));
    }
  }

  private boolean inject(Fault fault, Machine target) {
    switch (fault) {
      case CRASH -> {
        target.crash();
        later(target::start);
      }
      case POWER_LOSS -> losePower(target);
      case POWER_LOSS_EVERYWHERE -> cluster.living().forEach(this::losePower);
      case PAUSE -> {
        target.pause();
        later(target::resume);
      }
      case LINK_RESET -> world.wires.resetAnyLink();
      case PARTITION -> {
        List<Machine> side = new ArrayList<>(world.machines());
        side.removeIf(machine -> !machine.equals(target) && random.nextInt(3) > 0);
        cluster.isolate(side);
        if (random.nextBoolean()) {
          world.wires.refuseCuts();
        }
      }
      case ONE_WAY_PARTITION -> {
        boolean deaf = random.nextBoolean();
        world.machines().forEach(other -> cut(deaf ? other : target, deaf ? target : other));
      }
      case WITNESSES_CUT -> {
        Replica replica = target.replica();
        for (String name : replica == null ? List.<String>of() : replica.status().witnesses()) {
          cut(target, cluster.machine(name));
          cut(cluster.machine(name), target);
        }
      }
      case RANDOM_CUTS -> world.machines().forEach(from -> cut(from, any(world.machines())));
      case HEAL -> cluster.heal();
      case CLOCK_ERROR -> target.setClockError(DAY_MILLIS * random.nextInt(-1, 2));
      case FULL_DISK -> {
        target.setRoom(random.nextBoolean() ? Room.NEARLY_FULL : Room.FULL);
        later(() -> target.setRoom(Room.PLENTY));
      }
      case LIVE_TOKEN_CHANGE -> target.changeToken();
      case JOIN, DISK_CLONE, MEMORY_CLONE -> {
        return world.machines().size() < mostServers && addServer(fault, target);
      }
      case DISK_REVERT, FILE_RESTORE, SILENT_REVERT, MEMORY_REVERT -> {
        return revert(fault, target);
      }
      case FOREIGN_IMAGE -> {
        Machine other = any(world.machines());
        if (other.equals(target) || !other.hasIdentity()) {
          return false;
        }
        cluster.restore(target, snapshotOf(other).disk.copy(), "the image of " + other);
      }
      case EMPTY_DISK -> cluster.wipe(target);
      case DEATH -> {
        if (cluster.living().size() <= 2 || !leavesASeed(target)) {
          return false;
        }
        target.dieForGood();
      }
    }
    return true;
  }

  /** An empty disk knows only its configured seeds, so two of those stay alive. */
  private boolean leavesASeed(Machine dying) {
    return cluster.seeds().stream().filter(seed -> !seed.dead() && !seed.equals(dying)).count()
        >= 2;
  }

  private boolean addServer(Fault fault, Machine source) {
    Snapshot snapshot = snapshotOf(source);
    if (fault == Fault.JOIN) {
      focus = cluster.launch(source.site(), new DiskImage());
    } else if (fault == Fault.DISK_CLONE && snapshot.disk.hasIdentity()) {
      world.tell(source, "is cloned");
      focus = cluster.launch(source.site(), snapshot.disk.copy());
    } else if (fault == Fault.MEMORY_CLONE
        && snapshot.memory != null
        && snapshot.disk.hasIdentity()) {
      if (random.nextBoolean()) {
        // Then the clone is first on the wire, in its original's name.
        losePower(source);
      }
      cluster.cloneMemory(source.site(), snapshot.memory);
    } else {
      return false;
    }
    return true;
  }

  private boolean revert(Fault fault, Machine target) {
    Snapshot snapshot = snapshotOf(target);
    if (!snapshot.disk.hasIdentity()) {
      return false;
    } else if (fault == Fault.DISK_REVERT) {
      cluster.revert(target, snapshot.disk);
    } else if (fault == Fault.FILE_RESTORE) {
      cluster.restore(target, snapshot.disk.copyFiles(), "its files back from a backup");
    } else if (fault == Fault.SILENT_REVERT) {
      cluster.restore(target, snapshot.disk.copy(), "an old disk under its present token");
    } else if (snapshot.memory != null) {
      world.tell(target, "is reverted with its memory");
      target.resumeFrom(snapshot.memory);
    } else {
      return false;
    }
    return true;
  }

  /** Any snapshot of the machine, also one from a timeline that was abandoned. */
  private Snapshot snapshotOf(Machine machine) {
    List<Snapshot> taken = snapshots.stream().filter(each -> each.of.equals(machine)).toList();
    return taken.isEmpty()
        ? snapshot(machine)
        : random.nextBoolean() ? taken.getLast() : any(taken);
  }

  private Snapshot snapshot(Machine machine) {
    world.tell(machine, "has a snapshot taken");
    DiskImage disk = machine.snapshotDisk();
    if (random.nextBoolean()) {
      disk.losePower(random);
    }
    snapshots.add(
        new Snapshot(machine, disk, machine.snapshotMemory(random.nextInt(SNAPSHOT_POINTS))));
    return snapshots.getLast();
  }

  private void losePower(Machine machine) {
    machine.losePower();
    later(machine::start);
  }

  private void cut(Machine from, Machine to) {
    if (!from.equals(to)) {
      world.tell(from, "cannot reach " + to);
      world.wires.cut(from, to);
    }
  }

  private void later(Runnable repair) {
    world.scheduler.after(random.nextLong(MILLISECOND << random.nextInt(1, 14)), repair);
  }

  private <T> T any(List<T> items) {
    return items.get(random.nextInt(items.size()));
  }
}
