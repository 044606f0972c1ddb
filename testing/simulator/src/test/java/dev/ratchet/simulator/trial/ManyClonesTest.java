package dev.ratchet.simulator.trial;

import static dev.ratchet.simulator.world.Scheduler.MILLISECOND;
import static dev.ratchet.simulator.world.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.replication.wire.Message.LayerAsk;
import dev.ratchet.replication.wire.Message.LayerReply;
import dev.ratchet.simulator.cluster.Cluster;
import dev.ratchet.simulator.world.DiskImage;
import dev.ratchet.simulator.world.Machine;
import dev.ratchet.simulator.world.SimEdit;
import dev.ratchet.simulator.world.SimSession;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** More clones start than their site has servers to supply them. */
class ManyClonesTest {
  private static final int CLONES = 16;

  /** A fetch takes ten seconds. Asking each server in turn takes longer than one is left alone. */
  @ParameterizedTest
  @CsvSource({"12, 20", "3, 100"})
  void noneWaitsForAnotherFetchToEnd(int servers, int answerMillis) {
    BusyCluster hospital =
        new BusyCluster(new BusyCluster.Shape(servers, 1, 0, 20, 1), 0, StaggeredRejoinTest.SMALL);
    Cluster cluster = hospital.cluster;
    Machine first = cluster.world.machines().getFirst();
    DiskImage image = first.snapshotDisk();
    for (int i = 0; i < 5000; i++) {
      cluster.send(first, new SimSession(), SimEdit.Kind.MODIFY, 150);
      cluster.run(i % 500 == 0 ? SECOND / 20 : 0);
    }
    cluster.run(SECOND);
    cluster.world.wires.slowFiles(12_000);
    Map<Machine, Machine> sourceOf = new HashMap<>();
    cluster.world.wires.tap((from, to, message, _) -> {
      if (message instanceof LayerAsk) {
        cluster.world.wires.delayNext(from, to, answerMillis * MILLISECOND);
      } else if (message instanceof LayerReply) {
        sourceOf.put(to, from);
      }
    });
    List<Machine> sources = cluster.living();
    List<Machine> clones =
        Stream.generate(() -> cluster.launch(first.site(), image.copy())).limit(CLONES).toList();
    hospital.load(3 * SECOND);

    assertThat(sourceOf).containsOnlyKeys(clones);
    assertThat(sourceOf.values()).doesNotHaveDuplicates().containsAll(sources);
    cluster.world.wires.slowFiles(8);
    hospital.awaitServing(clones);
    cluster.settle();
  }
}
