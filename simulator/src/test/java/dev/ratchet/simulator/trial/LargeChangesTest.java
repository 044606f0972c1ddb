package dev.ratchet.simulator.trial;

import static dev.ratchet.simulator.world.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.model.Change;
import dev.ratchet.model.RunId;
import dev.ratchet.model.Stamp;
import dev.ratchet.replication.record.PackedChanges;
import dev.ratchet.replication.wire.Message;
import dev.ratchet.simulator.check.ReplicasConverge;
import dev.ratchet.simulator.cluster.Cluster;
import dev.ratchet.simulator.world.Machine;
import dev.ratchet.simulator.world.SimEdit;
import dev.ratchet.simulator.world.SimSession;
import java.util.ArrayList;
import java.util.List;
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

  @ParameterizedTest
  @CsvSource({"1, true", "4, false"})
  void aMateStagesOnlyARoundThatItsOwnHeapHasRoomFor(int megabytes, boolean staged) {
    Cluster cluster = new BusyCluster(new BusyCluster.Shape(3, 1, 20, 1, 1), 0).cluster;
    Machine leader = cluster.world.machines().getFirst();
    Machine mate = cluster.world.machines().getLast();
    Stamp stamp = new Stamp(1, 1, new RunId(9, 9), 1);
    byte[] payload = new SimEdit(0, SimEdit.Kind.MODIFY, 0).encode(megabytes * MEGABYTE);
    PackedChanges block = PackedChanges.of(List.of(new Change(stamp, 0, false, payload)));
    List<Message> reports = new ArrayList<>();
    cluster.world.wires.tap((_, _, message, _) -> {
      if (message instanceof Message.Staged report && !report.rounds().isEmpty()) {
        reports.add(report);
      }
    });

    cluster.world.wires.inject(
        leader, mate, new Message.RoundPart(leader.address(), List.of(), true, block));
    cluster.world.wires.inject(
        leader, mate, new Message.RoundEnd(leader.address(), List.of(), true, block.heads(), 1, 0));
    cluster.run(SECOND);

    assertThat(!reports.isEmpty()).isEqualTo(staged);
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
