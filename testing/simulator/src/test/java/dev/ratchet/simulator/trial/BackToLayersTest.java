package dev.ratchet.simulator.trial;

import static dev.ratchet.simulator.world.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.replication.port.Timing;
import dev.ratchet.replication.port.Tuning;
import dev.ratchet.replication.wire.Message.LayerAsk;
import dev.ratchet.replication.wire.Message.LayersBusy;
import dev.ratchet.replication.wire.Message.SeedAsk;
import dev.ratchet.simulator.cluster.Cluster;
import dev.ratchet.simulator.world.Machine;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A server that began a replay because its source was busy takes layers after all. */
class BackToLayersTest {
  /** A site heals in bulk from 500 changes. */
  private static final Tuning SMALL =
      new Tuning(
          3_600_000,
          20_000,
          2048,
          999_000,
          100,
          500,
          2,
          64 << 20,
          600_000,
          60_000,
          3_600_000,
          Timing.DEFAULT);

  private record Ask(Machine by, Machine of, long question) {}

  private final List<Machine> copiers = new ArrayList<>();

  /** A backlog that passes through several sites is a mount in the journals of those on its way. */
  @Test
  void aServerThatPreferredAReplayReturnsToLayersAndCopiesNoDirectory() {
    BusyCluster hospital = new BusyCluster(new BusyCluster.Shape(9, 3, 40, 600, 1), 0, SMALL);
    Cluster cluster = hospital.cluster;
    List<Machine> hub = hospital.site("site0");
    List<Machine> origin = hospital.site("site1");
    List<Machine> last = hospital.site("site2");
    hub.forEach(hospital::spare);
    last.forEach(hospital::spare);
    cluster.isolate(origin);
    cluster.isolate(last);
    hospital.load(15 * SECOND);
    cluster.heal();
    cluster.isolate(last);
    cluster.run(5 * SECOND);
    cluster.heal();
    cluster.isolate(origin);

    turnDownFirstAsks(cluster);
    cluster.run(4 * SECOND);

    assertThat(copiers).isEmpty();
    assertThat(last).allMatch(server -> server.entries().equals(hub.getFirst().entries()));
    cluster.settle();
  }

  /** Once it has prepared to open, a server at its gate replays as slowly as one that serves. */
  @Test
  void soDoesAServerThatMeetsABacklogJustBeforeItOpens() {
    BusyCluster hospital = new BusyCluster(new BusyCluster.Shape(4, 1, 40, 2000, 1), 0, SMALL);
    Cluster cluster = hospital.cluster;
    Machine late = cluster.living().getLast();
    late.crash();
    hospital.load(SECOND / 30);
    late.setApplyRate(10);
    late.start();
    cluster.run(SECOND);
    cluster.isolate(List.of(late));
    hospital.load(20 * SECOND);
    assertThat(late.serving()).isFalse();
    // A replay of the 30,000 changes would take 30 s.
    late.setApplyRate(1000);
    cluster.heal();

    turnDownFirstAsks(cluster);

    assertThat(cluster.runUntil(late::serving, 25 * SECOND)).isTrue();
    cluster.settle();
  }

  private void turnDownFirstAsks(Cluster cluster) {
    List<Ask> asks = new ArrayList<>();
    cluster.world.wires.tap((from, to, message, _) -> {
      if (message instanceof LayerAsk ask) {
        asks.add(new Ask(from, to, ask.question()));
      } else if (message instanceof SeedAsk) {
        copiers.add(from);
      }
    });
    for (long end = cluster.now() + 5 * SECOND; asks.isEmpty(); ) {
      assertThat(cluster.world.scheduler.step(end)).isTrue();
    }
    for (long end = cluster.now() + SECOND / 2; cluster.world.scheduler.step(end); asks.clear()) {
      asks.forEach(
          ask -> cluster.world.wires.inject(ask.of, ask.by, new LayersBusy(ask.question, "")));
    }
  }
}
