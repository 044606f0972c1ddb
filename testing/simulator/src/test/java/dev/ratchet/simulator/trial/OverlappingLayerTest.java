package dev.ratchet.simulator.trial;

import static dev.ratchet.simulator.world.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.replication.port.Notice;
import dev.ratchet.replication.port.Timing;
import dev.ratchet.replication.port.Tuning;
import dev.ratchet.simulator.cluster.Cluster;
import dev.ratchet.simulator.world.Machine;
import dev.ratchet.simulator.world.Observer;
import dev.ratchet.simulator.world.SimEdit;
import dev.ratchet.simulator.world.SimSession;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A short cut's backlog lies in a layer of which the healing site holds most. */
class OverlappingLayerTest {
  private static final int HELD = 600;
  private static final int BACKLOG = 200;

  /** A site heals by layers from 150 changes. */
  private static final Tuning TINY =
      new Tuning(
          3_600_000,
          20_000,
          2048,
          999_000,
          100,
          150,
          2,
          64 << 20,
          600_000,
          60_000,
          3_600_000,
          Timing.DEFAULT);

  @ParameterizedTest
  @CsvSource({"10, true", "200000, false"})
  void itCrossesOnlyALineThatBringsItSoonerThanAReplay(long microsAKilobyte, boolean mounts) {
    BusyCluster hospital = new BusyCluster(new BusyCluster.Shape(6, 2, 40, 1, 1), 0, TINY);
    Cluster cluster = hospital.cluster;
    Machine writer = cluster.world.machines().getFirst();
    List<Machine> site = hospital.site(cluster.world.machines().getLast().site());
    List<Notice> notices = new ArrayList<>();
    write(cluster, writer, HELD);
    cluster.isolate(site);
    cluster.run(15 * SECOND);
    write(cluster, writer, BACKLOG);
    cluster.world.watch(
        new Observer() {
          @Override
          public void noted(Machine machine, Notice notice, String text) {
            notices.add(notice);
          }
        });
    cluster.world.wires.slowFiles(microsAKilobyte);
    cluster.heal();

    assertThat(
            cluster.runUntil(
                () -> site.stream().allMatch(m -> m.entries().cardinality() >= HELD + BACKLOG),
                4 * SECOND))
        .isTrue();
    assertThat(notices).contains(Notice.FETCHING);
    assertThat(notices.contains(Notice.MOUNTED)).isEqualTo(mounts);
    cluster.settle();
  }

  private static void write(Cluster cluster, Machine writer, int changes) {
    for (int i = 0; i < changes; i++) {
      cluster.send(writer, new SimSession(), SimEdit.Kind.MODIFY, 150);
    }
    cluster.run(SECOND);
  }
}
