package dev.ratchet.simulator.trial;

import static dev.ratchet.simulator.world.Scheduler.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.simulator.world.Machine;
import dev.ratchet.simulator.world.SimRequest;
import dev.ratchet.simulator.world.SimSession;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * The checkers watch a site that is paced and read throughout, while its servers lag, freeze, crash
 * and lose links. The random seeds' clients come too seldom for that. -Dseeds runs more.
 */
class BusySiteFaultsTest {
  static IntStream seeds() {
    return IntStream.rangeClosed(1, Integer.getInteger("seeds", 2));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void noReadMissesASavedWrite(int seed) {
    int sites = 1 + seed % 2;
    BusyCluster busy =
        new BusyCluster(new BusyCluster.Shape(4 + 3 * sites, sites, 4, 1500, seed), 0);
    SplittableRandom random = new SplittableRandom(-seed);
    List<SimRequest> reads = new ArrayList<>();
    for (int millis = 0; millis < 3000; millis++) {
      if (random.nextInt(120) == 0) {
        strike(busy, random);
      }
      Machine reader = any(busy, random);
      if (reader.serving()) {
        reads.add(busy.cluster.send(reader, new SimSession(), null, 0));
      }
      busy.load(MILLISECOND);
    }
    busy.cluster.living().forEach(machine -> machine.slowSyncs(0));
    busy.cluster.settle();

    assertThat(reads.stream().filter(SimRequest::succeeded).count())
        .isGreaterThan(reads.size() / 2);
  }

  private static void strike(BusyCluster busy, SplittableRandom random) {
    Machine machine = any(busy, random);
    long length = random.nextLong(20, 600) * MILLISECOND;
    var world = busy.cluster.world;
    switch (random.nextInt(5)) {
      case 0 -> {
        machine.pause();
        world.scheduler.after(length, machine::resume);
      }
      case 1 -> {
        machine.crash();
        world.scheduler.after(length, machine::start);
      }
      case 2 -> {
        world.wires.cut(machine, any(busy, random));
        world.scheduler.after(length, world.wires::heal);
      }
      default -> {
        machine.slowSyncs(length / 3);
        world.scheduler.after(2 * length, () -> machine.slowSyncs(0));
      }
    }
  }

  private static Machine any(BusyCluster busy, SplittableRandom random) {
    List<Machine> machines = busy.cluster.living();
    return machines.get(random.nextInt(machines.size()));
  }
}
