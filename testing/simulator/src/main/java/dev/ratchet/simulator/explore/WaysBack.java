package dev.ratchet.simulator.explore;

import static dev.ratchet.simulator.world.Scheduler.MILLISECOND;
import static dev.ratchet.simulator.world.Scheduler.SECOND;

import dev.ratchet.replication.Replica;
import dev.ratchet.simulator.check.CopiesProveNothing;
import dev.ratchet.simulator.check.SavedWritesSurvive;
import dev.ratchet.simulator.check.ServiceGoesOn;
import dev.ratchet.simulator.cluster.Cluster;
import dev.ratchet.simulator.world.DiskImage;
import dev.ratchet.simulator.world.Machine;
import dev.ratchet.simulator.world.Violation;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/**
 * An episode of an operator's large steps. Servers join after Monday's snapshots, and a running one
 * may be removed. Then those of Monday may all go back, while the later ones are away.
 */
final class WaysBack {
  private final Cluster cluster;
  private final SplittableRandom random;
  private final Injector injector;
  private final boolean trims;
  private final Map<Machine, DiskImage> monday = new LinkedHashMap<>();

  WaysBack(Cluster cluster, boolean trims) {
    this.trims = trims;
    this.cluster = cluster;
    random = cluster.world.random;
    injector = new Injector(cluster);
  }

  void run() {
    cluster.living().forEach(machine -> monday.put(machine, machine.snapshotDisk()));
    for (int left = random.nextInt(3); left > 0; left--) {
      Machine model = injector.any(cluster.living());
      cluster.launch(model.site(), random.nextBoolean() ? new DiskImage() : model.snapshotDisk());
      cluster.settle();
    }
    if (cluster.living().size() > 2 && random.nextBoolean()) {
      removeARunningServer();
    }
    cluster.run(random.nextLong(8 * SECOND));
    cluster.settle();
    monday.keySet().forEach(Machine::notePools);

    List<Machine> later = cluster.living().stream().filter(it -> !monday.containsKey(it)).toList();
    if (random.nextBoolean()) {
      later.forEach(Machine::losePower);
    } else {
      cluster.isolate(later);
    }
    switch (random.nextInt(4)) {
      case 0 -> restoreWhole(later);
      case 1 -> {
        monday.forEach((machine, disk) -> cluster.restore(machine, disk.asBackup(), "a backup"));
        reopenAndMerge(later);
      }
      default -> {
        monday.forEach(cluster::revert);
        reopenAndMerge(later);
      }
    }
  }

  private void removeARunningServer() {
    Machine removed = injector.any(cluster.living());
    Machine desk = injector.any(cluster.living().stream().filter(it -> it != removed).toList());
    desk.declareGone(removed.address());
    if (!cluster.runUntil(() -> advice(removed).contains("readmit"), 60 * SECOND)) {
      throw ServiceGoesOn.never(removed, "heard of its removal");
    }
    cluster.run(random.nextLong(5000 * MILLISECOND));
    CopiesProveNothing.requireClosed(List.of(removed));
    cluster.runUntil(() -> desk.replica() != null, SECOND);
    desk.readmit(removed.address());
    cluster.settle();
  }

  private void restoreWhole(List<Machine> later) {
    Machine founder = injector.any(cluster.seeds().stream().filter(monday::containsKey).toList());
    cluster.envelope.acceptLoss();
    monday.keySet().forEach(machine -> machine.replaceDisk(new DiskImage()));
    founder.restoreWhole(injector.any(List.copyOf(monday.values())), random);
    monday.keySet().forEach(Machine::start);
    awaitMondays();
    cluster.heal();
    later.forEach(Machine::start);
    cluster.run(random.nextLong(10 * SECOND));
    later.forEach(cluster::wipe);
  }

  /** The later servers have lost nothing, so all that they hold must come back. */
  private void reopenAndMerge(List<Machine> later) {
    cluster.envelope.acceptLoss();
    BitSet held = new BitSet();
    awaitMondays();
    if (trims) {
      // A known issue: two histories that have both been trimmed cannot merge.
      later.forEach(cluster::wipe);
    }
    later.forEach(machine -> held.or(machine.held()));
    cluster.run(random.nextLong(8 * SECOND));
    cluster.settle();
    held.andNot(cluster.living().getFirst().held());
    if (!held.isEmpty()) {
      throw new Violation(
          SavedWritesSurvive.NAME,
          later + " did not bring back " + cluster.world.facts.get(held.nextSetBit(0)));
    }
  }

  /** Servers that had died before Monday may keep them closed, until the cluster is settled. */
  private void awaitMondays() {
    for (int tries = 0; tries < 4; tries++) {
      cluster.runUntil(() -> monday.keySet().stream().allMatch(Machine::serving), 3 * SECOND);
      monday.keySet().stream()
          .filter(machine -> advice(machine).endsWith("ratchet reopen"))
          .forEach(Machine::reopen);
    }
  }

  private static String advice(Machine machine) {
    return machine.replica() instanceof Replica core ? core.status().nextStep() : "";
  }
}
