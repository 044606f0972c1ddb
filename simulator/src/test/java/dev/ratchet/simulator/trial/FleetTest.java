package dev.ratchet.simulator.trial;

import static dev.ratchet.simulator.world.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.simulator.cluster.Cluster;
import dev.ratchet.simulator.world.Machine;
import org.junit.jupiter.api.Test;

/** What must not grow with the number of servers. */
class FleetTest {
  @Test
  void theVotersDoNotKeepALinkToEveryServerAfterAPowerCut() {
    BusyCluster hospital = new BusyCluster(new BusyCluster.Shape(40, 5, 5, 40, 100, 1, 1), 0);
    Cluster cluster = hospital.cluster;

    cluster.living().forEach(Machine::losePower);
    cluster.living().forEach(Machine::start);
    hospital.awaitServing(cluster.living());
    cluster.run(3 * SECOND);

    assertThat(cluster.living())
        .allSatisfy(server -> assertThat(Cluster.status(server).links()).hasSizeLessThan(25));
  }

  @Test
  void serversAtRestExchangeNoVectors() {
    Cluster cluster = new BusyCluster(new BusyCluster.Shape(9, 3, 40, 100, 1), 0).cluster;
    cluster.run(30 * SECOND);

    Meter meter = new Meter(cluster.world);
    cluster.run(30 * SECOND);

    assertThat(meter.bytesByKind())
        .containsKey("Pulse")
        .doesNotContainKeys("Heads", "Pull", "Changes");
  }
}
