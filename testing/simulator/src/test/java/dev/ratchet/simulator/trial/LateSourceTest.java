package dev.ratchet.simulator.trial;

import static dev.ratchet.simulator.world.Scheduler.MILLISECOND;
import static dev.ratchet.simulator.world.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.replication.port.Timing;
import dev.ratchet.replication.port.Tuning;
import dev.ratchet.simulator.cluster.Cluster;
import dev.ratchet.simulator.world.Machine;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Two servers that are both far behind may answer each other while their backlog is arriving. */
class LateSourceTest {
  private static final int WRITES = 4000;
  private static final int BACKLOG = 72_000;
  private static final int LONG_BACKLOG = 2000;

  /** A small budget makes a backlog take time. */
  private static final Tuning SLOW =
      new Tuning(
          3_600_000,
          20_000,
          2048,
          999_000,
          100,
          LONG_BACKLOG,
          2,
          1 << 18,
          600_000,
          60_000,
          3_600_000,
          Timing.DEFAULT);

  @Test
  void theBacklogDoesNotPileUpInMemory() {
    BusyCluster hospital = new BusyCluster(new BusyCluster.Shape(9, 3, 40, WRITES, 1), 0, SLOW);
    Cluster cluster = hospital.cluster;
    List<Machine> site = hospital.site(cluster.world.machines().getLast().site());
    Machine source = site.getFirst();
    List<Machine> behind = site.subList(1, site.size());
    behind.forEach(Machine::crash);
    hospital.load(BACKLOG * SECOND / WRITES);
    cluster.run(SECOND);
    cluster.isolate(site);
    source.crash();
    behind.forEach(Machine::start);
    behind.forEach(machine -> machine.setApplyRate(1000));
    // They are about to give up waiting for their site.
    cluster.run(1900 * MILLISECOND);
    source.start();

    cluster.runUntil(
        () -> {
          assertThat(behind).allMatch(machine -> machine.heldForWriteChecks() < BACKLOG / 2);
          return behind.stream().allMatch(Machine::serving);
        },
        60 * SECOND);

    assertThat(behind).allMatch(Machine::serving);
    behind.forEach(machine -> machine.setApplyRate(100_000));
    cluster.heal();
    cluster.settle();
  }
}
