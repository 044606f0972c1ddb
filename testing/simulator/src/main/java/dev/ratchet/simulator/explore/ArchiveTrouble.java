package dev.ratchet.simulator.explore;

import static dev.ratchet.simulator.world.Scheduler.MILLISECOND;
import static dev.ratchet.simulator.world.Scheduler.SECOND;

import dev.ratchet.simulator.check.CopiesProveNothing;
import dev.ratchet.simulator.cluster.Cluster;
import dev.ratchet.simulator.world.DiskImage;
import dev.ratchet.simulator.world.Machine;
import dev.ratchet.simulator.world.SimArchive;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SplittableRandom;

/**
 * Episodes beside an archive. Ordinary faults revert its sources, and a host reverts the archive.
 * None of that may need an operator, and a restore of every disk must.
 */
final class ArchiveTrouble {
  private final Cluster cluster;
  private final Nemesis nemesis;
  private final SplittableRandom random;

  ArchiveTrouble(Cluster cluster, Nemesis nemesis) {
    this.cluster = cluster;
    this.nemesis = nemesis;
    random = cluster.world.random;
  }

  void run() {
    SimArchive archive = new SimArchive(cluster.world);
    cluster.run(3 * SECOND);
    cluster.settle();
    SimArchive.Folder old = archive.snapshot();
    nemesis.episode(random.nextInt(2, 8), 1);
    if (random.nextBoolean()) {
      archive.revert(old);
    }
    if (random.nextBoolean()) {
      cluster.living().forEach(Machine::losePower);
    }
    cluster.settle();

    Map<Machine, DiskImage> earlier = new LinkedHashMap<>();
    cluster.living().forEach(machine -> earlier.put(machine, machine.snapshotDisk()));
    cluster.settle();
    archive.setRunning(random.nextBoolean());
    earlier.forEach((machine, disk) ->
        cluster.restore(machine, disk.copy(), "an old disk under its present token"));
    cluster.run(random.nextLong(5000 * MILLISECOND));
    archive.setRunning(true);
    cluster.run(random.nextLong(5000 * MILLISECOND));
    CopiesProveNothing.requireClosed(cluster.living());
  }
}
