package dev.ratchet.simulator.explore;

import static dev.ratchet.simulator.world.Scheduler.MILLISECOND;

import dev.ratchet.replication.Replica;
import dev.ratchet.simulator.cluster.Cluster;
import dev.ratchet.simulator.world.Damage;
import dev.ratchet.simulator.world.DiskImage;
import dev.ratchet.simulator.world.Machine;
import dev.ratchet.simulator.world.MemorySnapshot;
import dev.ratchet.simulator.world.Room;
import dev.ratchet.simulator.world.SimEdit;
import dev.ratchet.simulator.world.SimSession;
import dev.ratchet.simulator.world.World;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** Carries out single faults, and keeps the snapshots that reverts and clones start from. */
final class Injector {
  private static final long DAY_MILLIS = 86_400_000;
  private static final int MOST_ADDED_SERVERS = 4;

  /** The pauses of one site all begin within this time. */
  private static final long PAUSES_BEGIN = 1000 * MILLISECOND;

  /** More than one step's reads of the token and of entropy. */
  private static final int SNAPSHOT_POINTS = 6;

  final Map<Fault, Integer> injected = new EnumMap<>(Fault.class);

  private final Cluster cluster;
  private final World world;
  private final SplittableRandom random;
  private final List<Snapshot> snapshots = new ArrayList<>();
  private final int mostServers;

  record Snapshot(Machine of, DiskImage disk, @Nullable MemorySnapshot memory) {}

  Injector(Cluster cluster) {
    this.cluster = cluster;
    this.world = cluster.world;
    this.random = world.random;
    this.mostServers = world.machines().size() + MOST_ADDED_SERVERS;
  }

  /** Replaces all cuts by one, at which links break at once. */
  void split(List<Machine> side) {
    injected.merge(Fault.PARTITION, 1, Integer::sum);
    cluster.heal();
    cluster.isolate(side);
    world.wires.refuseCuts();
  }

  /** Returns false, having done nothing, if the fault does not apply to the machine as it is. */
  boolean inject(Fault fault, Machine target) {
    boolean applies = apply(fault, target);
    if (applies) {
      injected.merge(fault, 1, Integer::sum);
    }
    return applies;
  }

  private boolean apply(Fault fault, Machine target) {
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
      case HIDDEN_PAUSE -> {
        target.pause();
        later(() -> target.resumeHidden(false));
      }
      case SITE_PAUSES -> pauseInTurn(cluster.site(target.site()));
      case SITE_POWER_LOSS -> cluster.site(target.site()).forEach(this::losePower);
      case SITE_CUT -> cluster.isolate(cluster.site(target.site()));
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
      case DISK_REVERT, FILE_RESTORE, SILENT_REVERT, MEMORY_REVERT, MEMORY_REPLAY -> {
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
      case DAMAGE -> {
        if (!target.hasIdentity()) {
          return false;
        }
        List<Damage> parts = List.of(Damage.values());
        Set<Damage> found = EnumSet.of(any(parts));
        found.add(any(parts));
        target.findDamage(found, random.nextDouble());
      }
      case DEATH -> {
        if (cluster.living().size() <= 2 || !leavesASeed(target)) {
          return false;
        }
        target.dieForGood();
      }
    }
    return true;
  }

  private void pauseInTurn(List<Machine> site) {
    for (Machine machine : site) {
      if (random.nextInt(4) > 0) {
        soon(() -> {
          machine.pause();
          ask(any(site), SimEdit.Kind.MODIFY);
          later(() -> {
            ask(machine, null);
            machine.resume();
            soon(() -> ask(any(site), null));
          });
        });
      }
      soon(() -> ask(any(site), null));
    }
    cluster.run(PAUSES_BEGIN);
  }

  private void ask(Machine machine, SimEdit.@Nullable Kind kind) {
    cluster.send(machine, new SimSession(), kind, 0);
  }

  /** An empty disk knows only its configured seeds, so two of those stay alive. */
  private boolean leavesASeed(Machine dying) {
    return cluster.seeds().stream().filter(seed -> !seed.dead() && !seed.equals(dying)).count()
        >= 2;
  }

  private boolean addServer(Fault fault, Machine source) {
    Snapshot snapshot = snapshotOf(source);
    if (fault == Fault.JOIN) {
      cluster.launch(source.site(), new DiskImage());
    } else if (fault == Fault.DISK_CLONE && snapshot.disk.hasIdentity()) {
      world.tell(source, "is cloned");
      cluster.launch(source.site(), snapshot.disk.copy());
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
    } else if (fault == Fault.MEMORY_REPLAY
        && snapshot.memory != null
        && world.machines().stream()
            .noneMatch(other -> !other.equals(target) && other.replaysRandomness())) {
      // Two that replay together, and reach only each other, have nothing new to be named by.
      world.tell(target, "is reverted with its memory, token and randomness");
      target.replay(snapshot.memory);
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

  Snapshot snapshot(Machine machine) {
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

  private void soon(Runnable action) {
    world.scheduler.after(random.nextLong(PAUSES_BEGIN), action);
  }

  private void later(Runnable repair) {
    world.scheduler.after(random.nextLong(MILLISECOND << random.nextInt(1, 14)), repair);
  }

  <T> T any(List<T> items) {
    return items.get(random.nextInt(items.size()));
  }
}
