package dev.ratchet.simulator.trial;

import static dev.ratchet.simulator.world.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.simulator.cluster.Cluster;
import dev.ratchet.simulator.world.Machine;
import java.util.List;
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
  void onlyTheVotersSearchForTheOneServerThatKeptItsToken() {
    BusyCluster hospital = new BusyCluster(new BusyCluster.Shape(48, 12, 12, 40, 100, 1, 1), 0);
    Cluster cluster = hospital.cluster;
    List<Machine> servers = cluster.living();
    List<String> voters = Cluster.status(servers.getFirst()).voters();
    assertThat(voters).doesNotContain(servers.getLast().address());
    servers.forEach(Machine::losePower);
    List<Machine> reverted = servers.subList(0, servers.size() - 1);
    reverted.forEach(Machine::changeToken);
    reverted.forEach(Machine::start);

    cluster.run(2 * SECOND);

    assertThat(servers).noneMatch(Machine::serving);
    // Every gate also needs the deputies, which are the servers of two sites.
    assertThat(reverted)
        .filteredOn(server -> Cluster.status(server).links().size() > 30)
        .hasSizeLessThan(20);
    assertThat(reverted)
        .allSatisfy(server ->
            assertThat(Cluster.status(server).waitingFor()).contains(servers.getLast().address()));
    servers.getLast().start();
    assertThat(cluster.runUntil(() -> servers.stream().allMatch(Machine::serving), 4 * SECOND))
        .isTrue();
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
