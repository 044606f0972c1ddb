package dev.ratchet.simulator.trial;

import static dev.ratchet.simulator.world.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.replication.wire.Message;
import dev.ratchet.simulator.check.ReplicasConverge;
import dev.ratchet.simulator.cluster.Cluster;
import dev.ratchet.simulator.world.Machine;
import dev.ratchet.simulator.world.SimEdit;
import dev.ratchet.simulator.world.SimSession;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Changes that take seconds to cross a line, or that a disk cannot keep up with. */
class LargeChangesTest {
  private static final int MEGABYTE = 1 << 20;

  @Test
  void aChangeCrossesASlowLineOnce() {
    BusyCluster hospital = new BusyCluster(new BusyCluster.Shape(8, 2, 20, 1, 1), 0);
    Cluster cluster = hospital.cluster;
    List<Machine> receivers = new ArrayList<>();
    cluster.world.wires.slowWan(6000);
    cluster.world.wires.tap((from, to, message, bytes) -> {
      if (message instanceof Message.Changes
          && bytes > MEGABYTE
          && !from.site().equals(to.site())) {
        receivers.add(to);
      }
    });
    Machine writer = hospital.oldestIn(null);
    cluster.send(writer, new SimSession(), SimEdit.Kind.MODIFY, 4 * MEGABYTE);
    cluster.run(SECOND);
    cluster.runUntil(() -> ReplicasConverge.identical(cluster.living()), 60 * SECOND);

    assertThat(ReplicasConverge.identical(cluster.living())).isTrue();
    assertThat(receivers).hasSize(1);
  }

  /**
   * The line carries the backlog in 45 s. With {@code writes}, more changes are made than cross.
   * With {@code detourSeconds}, the youngest servers of the sites reach each other that much
   * sooner.
   */
  @ParameterizedTest
  @CsvSource({"600, 100000, 0, 0", "8, 8000000, 0, 0", "600, 100000, 100, 0", "600, 100000, 0, 10"})
  void aBacklogOfFewChangesCrossesOnce(int changes, int bytesEach, int writes, int detourSeconds) {
    BusyCluster hospital = new BusyCluster(new BusyCluster.Shape(6, 2, 20, writes, 1), 0);
    Cluster cluster = hospital.cluster;
    List<Machine> far = hospital.site("site1");
    cluster.isolate(far);
    cluster.run(15 * SECOND);
    for (int i = 0; i < changes; i++) {
      cluster.send(hospital.oldestIn("site0"), new SimSession(), SimEdit.Kind.MODIFY, bytesEach);
      cluster.run(bytesEach / 20);
    }
    cluster.run(2 * SECOND);
    int written = hospital.oldestIn("site0").entries().cardinality();
    assertThat(written).isGreaterThanOrEqualTo(changes);
    AtomicLong crossed = new AtomicLong();
    cluster.world.wires.slowWan(750);
    cluster.world.wires.tap((from, to, _, bytes) ->
        crossed.addAndGet(!far.contains(from) && far.contains(to) ? bytes : 0));
    Machine near =
        hospital.byAge().reversed().stream()
            .filter(it -> !far.contains(it))
            .findFirst()
            .orElseThrow();
    Machine beyond =
        hospital.byAge().reversed().stream().filter(far::contains).findFirst().orElseThrow();
    if (detourSeconds > 0) {
      cluster.world.wires.restore(near, beyond);
      cluster.world.wires.restore(beyond, near);
      cluster.run(detourSeconds * SECOND);
      assertThat(crossed.get()).isGreaterThan(MEGABYTE);
    }
    cluster.heal();
    far.forEach(hospital::spare);
    BooleanSupplier healed =
        () -> far.stream().allMatch(it -> it.entries().cardinality() >= written);
    assertThat(
            writes > 0
                ? hospital.loadUntil(healed, 60 * SECOND)
                : cluster.runUntil(healed, 60 * SECOND))
        .isTrue();
    assertThat((double) crossed.get() / changes / bytesEach).isBetween(1.0, 1.2);
  }

  @Test
  void aCatchUpWaitsForItsDisk() {
    BusyCluster hospital = new BusyCluster(new BusyCluster.Shape(3, 1, 20, 1, 1), 0);
    Cluster cluster = hospital.cluster;
    Machine writer = cluster.world.machines().getFirst();
    Machine behind = cluster.world.machines().getLast();
    long held = Cluster.status(behind).lastUsn();
    behind.crash();
    cluster.run(2 * SECOND);
    for (int i = 0; i < 60; i++) {
      cluster.send(writer, new SimSession(), SimEdit.Kind.MODIFY, MEGABYTE);
      cluster.run(SECOND / 20);
    }
    behind.slowSyncs(SECOND);
    behind.start();
    long mostUnsynced = 0;
    for (long end = cluster.now() + 30 * SECOND; cluster.now() < end; cluster.run(SECOND / 10)) {
      if (behind.replica() != null) {
        var status = Cluster.status(behind);
        mostUnsynced =
            Math.max(mostUnsynced, status.lastUsn() - Math.max(held, status.durableUsn()));
      }
    }

    assertThat(mostUnsynced).isBetween(1L, 35L);
    assertThat(behind.serving()).isTrue();
  }
}
