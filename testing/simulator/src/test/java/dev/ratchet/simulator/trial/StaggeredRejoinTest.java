package dev.ratchet.simulator.trial;

import static dev.ratchet.simulator.world.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.replication.port.Timing;
import dev.ratchet.replication.port.Tuning;
import dev.ratchet.simulator.cluster.Cluster;
import dev.ratchet.simulator.world.Machine;
import dev.ratchet.simulator.world.SimEdit;
import dev.ratchet.simulator.world.SimSession;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Servers that are behind by different amounts start one after another. */
class StaggeredRejoinTest {
  static final Tuning SMALL =
      new Tuning(
          3_600_000,
          20_000,
          2048,
          999_000,
          100,
          100_000,
          2,
          64 << 20,
          600_000,
          600_000,
          3_600_000,
          Timing.DEFAULT);

  /** All three sources are taken. With a lead, one of them is about to be free. */
  @ParameterizedTest
  @CsvSource({"3, 3", "5, 3", "3, 0"})
  void oneThatLacksLittleDoesNotWaitForTheEndOfALongFetch(int early, int leadSeconds) {
    BusyCluster hospital = new BusyCluster(new BusyCluster.Shape(7, 1, 0, 200, 1), 0, SMALL);
    Cluster cluster = hospital.cluster;
    List<String> voters = Cluster.status(cluster.world.machines().getFirst()).voters();
    List<Machine> machines =
        cluster.world.machines().stream()
            .sorted(Comparator.comparing(machine -> !voters.contains(machine.address())))
            .toList();
    List<Machine> late = new ArrayList<>(machines.subList(3, 6));
    Machine near = machines.getLast();
    late.forEach(Machine::crash);
    cluster.run(5 * SECOND);
    for (int i = 0; i < 20_000; i++) {
      cluster.send(machines.getFirst(), new SimSession(), SimEdit.Kind.MODIFY, 150);
      cluster.run(i % 500 == 0 ? SECOND / 20 : 0);
    }
    cluster.run(SECOND);
    near.crash();
    hospital.load(3 * SECOND);
    cluster.world.wires.slowFiles(1000);
    late.remove(machines.get(early));
    machines.get(early).start();
    cluster.run(leadSeconds * SECOND);
    late.forEach(Machine::start);
    cluster.run(SECOND / 10);
    near.start();

    assertThat(cluster.runUntil(near::serving, 2 * SECOND)).isTrue();
    cluster.settle();
  }
}
