package dev.ratchet.simulator.trial;

import static dev.ratchet.simulator.world.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.replication.port.Timing;
import dev.ratchet.replication.port.Tuning;
import dev.ratchet.replication.wire.Message.Changes;
import dev.ratchet.replication.wire.Message.Fetching;
import dev.ratchet.replication.wire.Message.LayerAsk;
import dev.ratchet.simulator.check.ReplicasConverge;
import dev.ratchet.simulator.cluster.Cluster;
import dev.ratchet.simulator.world.DiskImage;
import dev.ratchet.simulator.world.Machine;
import dev.ratchet.simulator.world.SimEdit;
import dev.ratchet.simulator.world.SimRequest;
import dev.ratchet.simulator.world.SimSession;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A serving site takes a large backlog as layers. */
class BulkHealTest {
  private static final int WRITES = 1000;
  private static final int BACKLOG = 10_000;
  private static final int ROUND_TRIP = 40;

  /** The live path would take ten seconds over the backlog, beside the clients' writes. */
  private static final int APPLY_RATE = 2000;

  /** A site heals in bulk from 2,000 changes. */
  private static final Tuning SMALL =
      new Tuning(
          3_600_000,
          20_000,
          2048,
          999_000,
          100,
          2000,
          2,
          64 << 20,
          600_000,
          60_000,
          3_600_000,
          Timing.DEFAULT);

  private final BusyCluster hospital =
      new BusyCluster(new BusyCluster.Shape(8, 2, ROUND_TRIP, WRITES, 1), 0, SMALL);
  private final Cluster cluster = hospital.cluster;
  private final List<Machine> machines = cluster.world.machines();
  private final List<Machine> site = hospital.site(machines.getLast().site());
  private final List<Machine> others = machines.stream().filter(m -> !site.contains(m)).toList();

  @Test
  void writesDoNotQueueBehindTheBacklogWhichCrossesTheWanOnce() {
    writeBacklog(site, others, BACKLOG);
    Meter meter = new Meter(cluster.world);
    assertThat(hospital.loadUntil(() -> isHealing(site), 3 * SECOND)).isTrue();
    assertThat(
            hospital.loadUntil(
                () -> site.stream().allMatch(m -> m.entries().cardinality() > BACKLOG), 3 * SECOND))
        .isTrue();
    meter.stop();

    assertThat(meter.failedWrites()).isZero();
    assertThat(meter.saveMillis(1)).isLessThan(100 + 2 * ROUND_TRIP);
    assertThat(meter.backlogOverWanTo(site)).isLessThan(BACKLOG * 5 / 4);
    cluster.settle();
  }

  /** Three of the four are a quorum, and a read here depends on all that its server shows. */
  @ParameterizedTest
  @CsvSource({"1, 8", "2, 25", "3, 25"})
  void noReadWaitsForServersThatAreSlowToReadyTheLayers(int slow, int seconds) {
    writeBacklog(site, others, BACKLOG);
    site.reversed().subList(0, slow).forEach(machine -> machine.setReadyingDelay(seconds * SECOND));
    assertPromptReadsUntilShown(site, seconds + 2);
    cluster.settle();
  }

  @Test
  void noReadWaitsForServersWhoseFetchIsTriedAgain() {
    writeBacklog(site, others, BACKLOG);
    Machine first = hospital.oldestIn(site.getFirst().site());
    site.stream()
        .filter(machine -> !machine.equals(first))
        .forEach(machine -> machine.failFetches(2));
    assertPromptReadsUntilShown(site, 5);
    cluster.settle();
  }

  @Test
  void aQuorumLeavesBehindAServerThatNeverGetsReady() {
    writeBacklog(site, others, BACKLOG);
    site.getLast().setReadyingDelay(40 * SECOND);
    assertPromptReadsUntilShown(site.subList(0, 3), 13);
    cluster.settle();
  }

  /** A read may have to outwait the lease of a server that is left behind, and no more. */
  private void assertPromptReadsUntilShown(List<Machine> servers, int seconds) {
    long end = cluster.now() + seconds * SECOND;
    for (int after = 0; after < 10; cluster.run(SECOND / 50)) {
      List<SimRequest> reads = servers.stream().map(cluster::readAll).toList();
      assertThat(cluster.runUntil(() -> reads.stream().allMatch(SimRequest::succeeded), SECOND / 4))
          .as("all reads are answered")
          .isTrue();
      assertThat(cluster.now()).isLessThan(end);
      after += servers.stream().allMatch(m -> m.entries().cardinality() >= BACKLOG) ? 1 : 0;
    }
  }

  @Test
  void aSiteThatFellBackOnAReplayReturnsToLayers() {
    writeBacklog(site, others, 2 * BACKLOG);
    hospital.oldestIn(site.getFirst().site()).failFetches(3);
    assertThat(cluster.runUntil(() -> !isBehind(machines), 4 * SECOND)).isFalse();
    assertThat(cluster.runUntil(() -> !isBehind(machines), 4 * SECOND)).isTrue();
    cluster.settle();
  }

  @Test
  void ofTwoServersThatAskOverTheWanAtOnceOnlyOneFetches() {
    Machine second = site.getLast();
    second.crash();
    cluster.run(5 * SECOND);
    writeBacklog(site, others, BACKLOG);
    List<Machine> askers = new ArrayList<>();
    cluster.world.wires.tap((from, to, message, _) -> {
      if (message instanceof LayerAsk && askers.add(from)) {
        cluster.world.wires.delayNext(to, from, SECOND / 3);
      }
    });
    cluster.world.wires.slowFiles(1000);
    assertThat(hospital.loadUntil(() -> !askers.isEmpty(), 3 * SECOND)).isTrue();
    second.start();
    Meter meter = new Meter(cluster.world);
    cluster.run(5 * SECOND);
    meter.stop();
    assertThat(meter.backlogOverWanTo(site)).isBetween((long) BACKLOG, BACKLOG * 5L / 4);
    cluster.settle();
  }

  /** The root's heads stand still during its fetch, as if the tree brought it nothing. */
  @Test
  void otherSitesReturnToAHealingRootOnlyOnceItHasMounted() {
    BusyCluster three = new BusyCluster(new BusyCluster.Shape(9, 3, ROUND_TRIP, 2000, 1), 0, SMALL);
    List<Machine> root = three.site(three.oldestIn(null).site());
    root.forEach(three::spare);
    three.cluster.isolate(root);
    three.load(15 * SECOND);
    root.forEach(machine -> machine.setReadyingDelay(8 * SECOND));
    three.cluster.heal();
    Meter meter = new Meter(three.cluster.world);

    three.load(7 * SECOND);
    three.cluster.settle();

    assertThat(meter.failedWrites()).isZero();
    assertThat(meter.saveMillis(1)).isLessThan(1000);
  }

  @Test
  void bothSitesHealAtOnce() {
    writeBacklog(site, machines, 2 * BACKLOG);
    assertThat(hospital.loadUntil(() -> isHealing(site) && isHealing(others), 3 * SECOND)).isTrue();
    assertThat(hospital.loadUntil(() -> !isBehind(machines), 3 * SECOND)).isTrue();
    cluster.settle();
  }

  @Test
  void theHalvesOfASplitSiteHealEachOther() {
    writeBacklog(site.subList(0, 2), site, BACKLOG * 3 / 4);
    assertThat(hospital.loadUntil(() -> isHealing(site.subList(0, 2)), 3 * SECOND)).isTrue();
    cluster.settle();
  }

  @ParameterizedTest
  @CsvSource({
    "leader, crash, LayerAsk",
    "leader, crash, MountedChanges",
    "leader, pause, Fetching",
    "leader, revert, LayerRelease",
    "leader, cut, MountedChanges",
    "mate, crash, Fetching",
    "mate, pause, LayerAsk",
    "mate, pause, MountedChanges",
    "mate, revert, MountedChanges",
    "mate, cut, LayerRelease",
    "source, crash, LayerAsk",
    "source, pause, Fetching",
    "source, revert, LayerRelease",
    "source, cut, MountedChanges"
  })
  void aHealOutlivesAFaultAtEachStage(String role, String fault, String stage) {
    Map<Machine, DiskImage> snapshots = new HashMap<>();
    machines.forEach(machine -> snapshots.put(machine, machine.snapshotDisk()));
    writeBacklog(site, others, BACKLOG);
    Map<String, Machine> roles = new HashMap<>();
    List<String> stages = new ArrayList<>();
    cluster.world.wires.tap((from, to, message, _) -> {
      if (message instanceof LayerAsk && others.contains(to)) {
        roles.put("leader", from);
        roles.put("source", to);
      } else if (message instanceof LayerAsk) {
        roles.putIfAbsent("mate", from);
      }
      Object sent = message instanceof Changes changes ? changes.block() : message;
      stages.add(sent.getClass().getSimpleName());
    });
    assertThat(hospital.loadUntil(() -> roles.size() == 3 && stages.contains(stage), 5 * SECOND))
        .isTrue();
    cluster.world.wires.tap(null);

    Machine victim = Objects.requireNonNull(roles.get(role));
    switch (fault) {
      case "crash" -> victim.crash();
      case "pause" -> victim.pause();
      case "revert" -> cluster.revert(victim, Objects.requireNonNull(snapshots.get(victim)));
      default -> cluster.isolate(List.of(victim));
    }
    hospital.load(2 * SECOND);
    List<Machine> rest = machines.stream().filter(machine -> !machine.equals(victim)).toList();
    assertThat(cluster.runUntil(() -> ReplicasConverge.identical(rest), 8 * SECOND)).isTrue();
    cluster.settle();
  }

  /**
   * Alone it can name no new witness, and so shows nothing, but its journal must take the backlog.
   */
  @Test
  void aLeaderThatLosesItsWitnessesStillTakesTheBacklog() {
    writeBacklog(site, others, BACKLOG);
    List<Machine> leaders = new ArrayList<>();
    cluster.world.wires.tap((from, _, message, _) -> {
      if (message instanceof Fetching) {
        leaders.add(from);
      }
    });
    assertThat(cluster.runUntil(() -> !leaders.isEmpty(), 5 * SECOND)).isTrue();
    Machine leader = leaders.getFirst();
    cluster.isolate(site.stream().filter(machine -> !machine.equals(leader)).toList());
    assertThat(cluster.runUntil(() -> leader.held().cardinality() >= BACKLOG, 20 * SECOND))
        .isTrue();
    cluster.settle();
  }

  private void writeBacklog(List<Machine> side, List<Machine> writers, int changes) {
    cluster.isolate(side);
    // Until the links have closed, so that they deliver none of the backlog at the heal.
    cluster.run(15 * SECOND);
    for (int i = 0; i < changes; i++) {
      cluster.send(writers.get(i % writers.size()), new SimSession(), SimEdit.Kind.MODIFY, 150);
      cluster.run(i % 100 == 0 ? SECOND / 100 : 0);
    }
    cluster.run(SECOND);
    machines.forEach(machine -> machine.setApplyRate(APPLY_RATE));
    cluster.heal();
  }

  /** Each of them reports its progress. */
  private static boolean isHealing(List<Machine> servers) {
    return servers.stream().allMatch(machine -> Cluster.status(machine).catchUp() != null);
  }

  private boolean isBehind(List<Machine> servers) {
    int most = machines.stream().mapToInt(m -> m.entries().cardinality()).max().orElseThrow();
    return servers.stream()
        .anyMatch(machine ->
            Cluster.status(machine).catchUp() != null
                || machine.entries().cardinality() < most - WRITES / 2);
  }
}
