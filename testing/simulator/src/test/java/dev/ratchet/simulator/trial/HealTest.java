package dev.ratchet.simulator.trial;

import static dev.ratchet.simulator.world.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.replication.port.Timing;
import dev.ratchet.replication.port.Tuning;
import dev.ratchet.simulator.check.ReplicasConverge;
import dev.ratchet.simulator.cluster.Cluster;
import dev.ratchet.simulator.world.Machine;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a backlog costs the clients of servers that are slow to apply it, in simulated time. */
class HealTest {
  private static final int WRITES = 2000;
  private static final int CUT_SECONDS = 30;

  /** Neighbours differ in speed, so that a witness is fed faster than it can apply. */
  @ParameterizedTest
  @ValueSource(ints = {25_000, 100_000})
  void backlogsDrainAtHalfTheSlowestRateOrMore(int slowest) {
    BusyCluster hospital = new BusyCluster(new BusyCluster.Shape(10, 2, 40, WRITES, 1), 0);
    Cluster cluster = hospital.cluster;
    List<Machine> machines = cluster.world.machines();
    for (int i = 0; i < machines.size(); i++) {
      machines.get(i).setApplyRate(slowest * (1L + i % 3));
    }
    cluster.isolate(hospital.site(machines.getLast().site()));
    hospital.load(CUT_SECONDS * SECOND);

    cluster.heal();
    long backlog = WRITES * CUT_SECONDS / 2;
    assertHeals(hospital, 2 * SECOND + 2 * backlog * SECOND / slowest, 100);
  }

  /** In a site of two, one witness is remote, so the backlog comes from a server that waits. */
  @Test
  void aFastServerDoesNotRunAwayFromItsSlowWitnesses() {
    BusyCluster hospital = new BusyCluster(new BusyCluster.Shape(4, 2, 2, WRITES, 1), 0);
    Cluster cluster = hospital.cluster;
    List<Machine> machines = cluster.world.machines();
    machines.forEach(machine -> machine.setApplyRate(15_000));
    Machine fast = hospital.oldestIn(machines.getLast().site());
    fast.setApplyRate(1_000_000);
    cluster.isolate(hospital.site(fast.site()));
    hospital.load(2 * CUT_SECONDS * SECOND);

    cluster.heal();
    assertHeals(hospital, 10 * SECOND, 250);
  }

  /** All at once they would take 1.4 s. */
  @Test
  void theChangesAfterAMountComeInNoFasterThanTheyAreApplied() {
    Tuning tuning =
        new Tuning(
            3_600_000,
            20_000,
            2048,
            999_000,
            8000,
            8000,
            2,
            64 << 20,
            600_000,
            60_000,
            3_600_000,
            Timing.DEFAULT);
    BusyCluster hospital =
        new BusyCluster(new BusyCluster.Shape(4, 2, 2, 40, 100, 16, 1), 0, tuning);
    Cluster cluster = hospital.cluster;
    List<Machine> far = hospital.site("site1");
    cluster.isolate(far);
    cluster.run(15 * SECOND);
    hospital.write(hospital.site("site0"), 9000);
    far.forEach(machine -> machine.setApplyRate(5000));
    far.forEach(machine -> machine.setReadyingDelay(4 * SECOND));
    cluster.heal();
    cluster.run(2 * SECOND);
    hospital.write(hospital.site("site0"), 7000);

    Meter meter = new Meter(cluster.world);
    assertThat(
            hospital.loadUntil(() -> far.getFirst().entries().cardinality() > 16_500, 9 * SECOND))
        .isTrue();
    meter.stop();
    assertThat(meter.saveMillis(1)).isLessThan(600);
  }

  /** Writes wait while their sites' backlogs cross. None fails, and later ones are quick. */
  private static void assertHeals(BusyCluster hospital, long limit, double saveMillis) {
    Cluster cluster = hospital.cluster;
    long end = cluster.now() + limit;
    Meter whole = new Meter(cluster.world);
    assertThat(hospital.loadUntil(hospital::isLinked, limit)).isTrue();
    hospital.load(SECOND / 2);
    Meter linked = new Meter(cluster.world);
    hospital.load(end - cluster.now());
    boolean identical =
        cluster.runUntil(() -> ReplicasConverge.identical(cluster.living()), SECOND / 5);
    linked.stop();
    whole.stop();

    assertThat(identical).isTrue();
    assertThat(whole.failedWrites()).isZero();
    assertThat(linked.writes()).isPositive();
    assertThat(linked.saveMillis(1)).isLessThan(saveMillis);
  }

  /** Each change waits a WAN round trip for its confirmation, so a short tail would starve it. */
  @Test
  void aServerAloneInAFarSiteStillDrainsItsBacklogInTwentySeconds() {
    assertLoneServerDrains(120, 19);
  }

  @Test
  void aServerAloneInAFarSiteStillDrainsItsBacklogInUnderAMinute() {
    assertLoneServerDrains(240, 45);
  }

  private static void assertLoneServerDrains(int cutSeconds, int loadedSeconds) {
    BusyCluster hospital = new BusyCluster(new BusyCluster.Shape(3, 2, 200, WRITES, 1), 0);
    Cluster cluster = hospital.cluster;
    List<Machine> machines = cluster.world.machines();
    List<Machine> far = hospital.site(machines.get(1).site());
    assertThat(far).hasSize(1);
    cluster.isolate(far);
    hospital.load(cutSeconds * SECOND);

    cluster.heal();
    hospital.load(loadedSeconds * SECOND);
    assertThat(cluster.runUntil(() -> ReplicasConverge.identical(machines), SECOND)).isTrue();
  }
}
