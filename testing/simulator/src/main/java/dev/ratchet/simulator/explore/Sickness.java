package dev.ratchet.simulator.explore;

import static dev.ratchet.simulator.world.Scheduler.MILLISECOND;
import static dev.ratchet.simulator.world.Scheduler.SECOND;

import dev.ratchet.simulator.check.ReplicasConverge;
import dev.ratchet.simulator.check.ServiceGoesOn;
import dev.ratchet.simulator.cluster.Cluster;
import dev.ratchet.simulator.world.DiskImage;
import dev.ratchet.simulator.world.Hang;
import dev.ratchet.simulator.world.Machine;
import dev.ratchet.simulator.world.SimEdit;
import dev.ratchet.simulator.world.SimRequest;
import dev.ratchet.simulator.world.SimSession;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;

/**
 * An episode in which servers stay half alive: one that has roles, or new ones that hold loans and
 * slots. The others have to converge and save writes before anyone is cured.
 */
final class Sickness {
  private static final long CLIENT_TIMEOUT = 11 * SECOND;

  private final Cluster cluster;
  private final SplittableRandom random;
  private final Injector injector;
  private final BurstyClients workload;
  private final List<Machine> sound;

  Sickness(Cluster cluster) {
    this.cluster = cluster;
    random = cluster.world.random;
    injector = new Injector(cluster);
    workload = new BurstyClients(cluster);
    sound = cluster.living();
  }

  void run() {
    // A site of two needs both, and the dead may already be all that the voters can spare.
    Machine victim = injector.any(sound);
    boolean spared = cluster.site(victim.site()).size() > 2;
    boolean whole = sound.size() == cluster.world.machines().size();
    DiskImage old = victim.snapshotDisk();
    writeForAWhile();
    if (random.nextBoolean()) {
      sound.remove(victim);
      afflict(victim);
    } else {
      spared = true;
      for (int left = random.nextInt(1, 4); left > 0; left--) {
        Machine added =
            cluster.launch(victim.site(), random.nextBoolean() ? old.copy() : new DiskImage());
        added.hang(
            injector.any(List.of(Hang.FETCH_WRITE, Hang.FETCH_SYNC, Hang.READYING, Hang.JOURNAL)));
      }
    }
    writeForAWhile();
    Machine absent = injector.any(sound);
    injector.split(random.nextBoolean() ? cluster.site(absent.site()) : List.of(absent));
    writeForAWhile();
    cluster.heal();
    if (whole && spared) {
      sound.forEach(this::requireSaves);
      requireConvergence();
    }
  }

  private void afflict(Machine machine) {
    switch (random.nextInt(4)) {
      case 0 -> machine.starve(random.nextInt(5, 60));
      case 1 -> machine.losePackets(random.nextInt(2, 30));
      default -> machine.hang(injector.any(List.of(Hang.values())));
    }
  }

  private void writeForAWhile() {
    for (int bursts = random.nextInt(4, 24); bursts > 0; bursts--) {
      workload.burst(injector.any(sound));
      cluster.run(random.nextLong(600 * MILLISECOND));
    }
  }

  private void requireSaves(Machine machine) {
    long deadline = cluster.now() + ReplicasConverge.LIMIT;
    while (cluster.now() < deadline) {
      SimRequest write = cluster.send(machine, new SimSession(), SimEdit.Kind.MODIFY, 0);
      cluster.runUntil(write::answered, CLIENT_TIMEOUT);
      if (write.succeeded()) {
        return;
      }
      cluster.run(100 * MILLISECOND);
    }
    throw ServiceGoesOn.never(machine, "saved a write beside a sick server");
  }

  private void requireConvergence() {
    BitSet shown = new BitSet();
    sound.forEach(machine -> shown.or(machine.entries()));
    List<Machine> behind = new ArrayList<>(sound);
    if (!cluster.runUntil(
        () ->
            behind.removeIf(machine -> shown.stream().allMatch(machine.entries()::get))
                && behind.isEmpty(),
        ReplicasConverge.LIMIT)) {
      throw ServiceGoesOn.never(behind.getFirst(), "caught up beside a sick server");
    }
  }
}
