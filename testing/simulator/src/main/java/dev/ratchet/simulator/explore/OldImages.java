package dev.ratchet.simulator.explore;

import static dev.ratchet.simulator.world.Scheduler.MILLISECOND;

import dev.ratchet.simulator.check.CopiesProveNothing;
import dev.ratchet.simulator.check.OperatorsPrevail;
import dev.ratchet.simulator.check.ServersReidentify;
import dev.ratchet.simulator.cluster.Cluster;
import dev.ratchet.simulator.world.DiskImage;
import dev.ratchet.simulator.world.Machine;
import dev.ratchet.simulator.world.Violation;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;

/** An episode in which hosts put in images that are no recent snapshot of the server's own. */
final class OldImages {
  private final Cluster cluster;
  private final SplittableRandom random;
  private final Injector injector;
  private final DiskImage setUp;

  /** Made before the cluster's first start. */
  OldImages(Cluster cluster) {
    this.cluster = cluster;
    random = cluster.world.random;
    injector = new Injector(cluster);
    setUp = founder().snapshotDisk();
  }

  void run() {
    switch (random.nextInt(3)) {
      case 0 -> startFromBeforeTheFounding();
      case 1 -> giveAllOneTemplate();
      default -> copyForwardPastAReopen();
    }
  }

  private void startFromBeforeTheFounding() {
    Machine copy = founder();
    if (copy.dead() || random.nextBoolean()) {
      copy = cluster.launch(copy.site(), setUp.copy());
    } else {
      cluster.revert(copy, setUp);
    }
    List<Machine> pair = List.of(copy, cluster.launch(copy.site(), new DiskImage()));
    injector.split(pair);
    requireClosedAWhile(pair);
  }

  private void giveAllOneTemplate() {
    DiskImage template = injector.any(cluster.living()).snapshotDisk();
    cluster.settle();
    cluster.living().forEach(machine -> cluster.revert(machine, template));
    requireClosedAWhile(cluster.living());
  }

  private void copyForwardPastAReopen() {
    Map<Machine, DiskImage> earlier = new LinkedHashMap<>();
    cluster.living().forEach(machine -> earlier.put(machine, machine.snapshotDisk()));
    for (int left = random.nextInt(1, 6); left > 0; left--) {
      injector.any(cluster.living()).changeToken();
      cluster.settle();
    }
    Machine target = injector.any(cluster.living());
    DiskImage later = target.snapshotDisk();
    BitSet givenUp = (BitSet) target.held().clone();
    earlier.forEach(cluster::revert);
    requireClosedAWhile(cluster.living());
    cluster.settle();

    OperatorsPrevail.spareHeld(givenUp, cluster.living(), cluster.world.facts);
    Map<Machine, UUID> untouched = new LinkedHashMap<>();
    cluster.living().forEach(machine -> untouched.put(machine, invocationId(machine)));
    untouched.remove(target);
    cluster.revert(target, later);
    cluster.settle();
    OperatorsPrevail.requireWithout(givenUp, cluster.living());
    untouched.forEach((machine, id) -> {
      if (!id.equals(invocationId(machine))) {
        throw new Violation(
            ServersReidentify.NAME,
            machine + " changed its invocation ID for a revert of " + target);
      }
    });
  }

  private void requireClosedAWhile(List<Machine> copies) {
    cluster.run(random.nextLong(5000 * MILLISECOND));
    CopiesProveNothing.requireClosed(copies);
  }

  private Machine founder() {
    return cluster.world.machines().getFirst();
  }

  private static UUID invocationId(Machine machine) {
    return Cluster.status(machine).identity().invocationId();
  }
}
