package dev.ratchet.simulator.trial;

import static dev.ratchet.simulator.world.Scheduler.MILLISECOND;
import static dev.ratchet.simulator.world.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.replication.port.Notice;
import dev.ratchet.replication.port.Timing;
import dev.ratchet.replication.port.Tuning;
import dev.ratchet.simulator.check.ReplicasConverge;
import dev.ratchet.simulator.cluster.Cluster;
import dev.ratchet.simulator.world.DiskImage;
import dev.ratchet.simulator.world.Machine;
import dev.ratchet.simulator.world.Observer;
import dev.ratchet.simulator.world.SimEdit;
import dev.ratchet.simulator.world.SimRequest;
import dev.ratchet.simulator.world.SimSession;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What crosses between sites, and how often a server waits for that, in simulated time. */
class WanTest {
  private static final int SITES = 5;
  private static final int ROUND_TRIP = 40;
  private static final int WRITES = 500;

  private static final int SERVERS = 3 * SITES;

  /** Small pools keep claims open through a cut, and a small budget makes a backlog take time. */
  private static final Tuning SLOW =
      new Tuning(
          3_600_000,
          20_000,
          16,
          999_000,
          1000,
          200_000,
          2,
          1 << 19,
          600_000,
          60_000,
          3_600_000,
          Timing.DEFAULT);

  private final BusyCluster hospital =
      new BusyCluster(new BusyCluster.Shape(SERVERS, SITES, ROUND_TRIP, WRITES, 1), 0, SLOW);
  private final Cluster cluster = hospital.cluster;
  private final Machine oldest = hospital.oldestIn(null);
  private final Machine last = cluster.world.machines().getLast();

  @Test
  void aBacklogCrossesEachLinkOnceWhenTheOldestSiteIsCutOff() {
    Meter meter = new Meter(cluster.world);
    cluster.isolate(hospital.site(oldest.site()));
    hospital.load(12 * SECOND);
    cluster.heal();
    cluster.runUntil(() -> ReplicasConverge.identical(cluster.living()), 20 * SECOND);
    meter.stop();

    assertThat(ReplicasConverge.identical(cluster.living())).isTrue();
    assertThat(meter.wanCrossingsPerWrite() / (SITES - 1)).isLessThan(1.2);
    cluster.settle();
  }

  @Test
  void aRootThatLagsGivesUpItsWanLinkAndTakesItBack() {
    BusyCluster sites = new BusyCluster(new BusyCluster.Shape(8, 2, ROUND_TRIP, WRITES, 1), 0);
    List<Machine> roots = List.of(sites.oldestIn("site0"), sites.oldestIn("site1"));
    for (Machine root : roots) {
      sites.spare(root);
      root.starve(60);
      assertThat(crossingsAfter(sites, 8 * SECOND)).isLessThan(1.1);
      root.cure();
      assertThat(crossingsAfter(sites, 15 * SECOND)).isLessThan(1.1);
    }
    sites.cluster.settle();
  }

  private static double crossingsAfter(BusyCluster sites, long time) {
    sites.load(time);
    Meter meter = new Meter(sites.cluster.world);
    sites.load(2 * SECOND);
    meter.stop();
    assertThat(meter.failedWrites()).isZero();
    return meter.wanCrossingsPerWrite();
  }

  @Test
  void aClaimThatWaitedForAHealPullsNoBacklogFromTheVoters() {
    cluster.isolate(hospital.site(last.site()));
    for (Machine machine : hospital.site(last.site())) {
      for (int i = 0; i < 500; i++) {
        cluster.send(machine, new SimSession(), SimEdit.Kind.ADD, 0);
      }
    }
    hospital.load(12 * SECOND);
    List<Pull> pulls = watchBulkPulls();
    long lacking = (long) cluster.world.facts.size() - last.held().cardinality();
    Meter meter = new Meter(cluster.world);
    cluster.settle();
    meter.stop();

    // When both ends dial at once, one link replaces the other, and the same pull goes on over it.
    assertThat(Set.copyOf(pulls))
        .filteredOn(pull -> pull.by.site().equals(last.site()))
        .filteredOn(pull -> !pull.from.site().equals(last.site()))
        .hasSize(1);
    assertThat(meter.backlogOverWanTo(hospital.site(last.site()))).isBetween(1L, lacking);
  }

  @Test
  void clonesCatchUpFromTheirSiteAndFromEachOther() {
    DiskImage image = last.snapshotDisk();
    hospital.load(5 * SECOND);
    cluster.run(SECOND);
    List<String> fetches = new ArrayList<>();
    cluster.world.watch(
        new Observer() {
          @Override
          public void noted(Machine machine, Notice notice, String text) {
            if (notice == Notice.FETCHING) {
              fetches.add(text);
            }
          }
        });
    Meter meter = new Meter(cluster.world);
    List<Machine> clones = new ArrayList<>();
    while (clones.size() < 30) {
      clones.add(cluster.launch(last.site(), image.copy()));
    }
    cluster.runUntil(() -> clones.stream().allMatch(Machine::serving), 60 * SECOND);
    meter.stop();

    assertThat(clones).allMatch(Machine::serving);
    assertThat(meter.backlogOverWanTo(clones)).isZero();
    assertThat(fetches)
        .filteredOn(text -> clones.stream().anyMatch(clone -> text.contains("from " + clone + ":")))
        .hasSizeGreaterThan(10);
    cluster.settle();
  }

  @Test
  void aFrozenParentDelaysNoWriteByASecond() {
    hospital.load(SECOND);
    Meter meter = new Meter(cluster.world).ignoring(oldest);
    oldest.pause();
    hospital.load(3 * SECOND);
    oldest.resume();
    hospital.load(3 * SECOND);
    cluster.run(2 * SECOND);
    meter.stop();

    assertThat(meter.everywhereMillis(1)).isLessThan(1000);
    cluster.settle();
  }

  /** Six round trips, and one each for the claim and the add to be saved in another site. */
  @Test
  void aRevertedServerSavesAnAddInEightRoundTripsThoughAVoterIsFrozen() {
    DiskImage snapshot = last.snapshotDisk();
    hospital.load(SECOND);
    oldest.pause();
    assertThat(Cluster.status(last).voters()).contains(oldest.address());
    long began = cluster.now();

    cluster.revert(last, snapshot);
    hospital.loadUntil(last::serving, 5 * SECOND);
    SimRequest add = cluster.send(last, new SimSession(), SimEdit.Kind.ADD, 0);
    hospital.loadUntil(add::succeeded, 5 * SECOND);

    assertThat(cluster.now() - began).isLessThan(8 * ROUND_TRIP * MILLISECOND);
    cluster.settle();
  }

  /** The voters' streams repeat what the tree delivers, so they must not last as the gate does. */
  @Test
  void clonesThatAreSlowToApplyAddLittleWanTraffic() {
    DiskImage image = last.snapshotDisk();
    hospital.load(4 * SECOND);
    Meter meter = new Meter(cluster.world);
    List<Machine> clones = new ArrayList<>();
    while (clones.size() < 5) {
      clones.add(cluster.launch(last.site(), image.copy()));
      clones.getLast().setApplyRate(1500);
    }
    hospital.load(10 * SECOND);
    cluster.run(SECOND);
    meter.stop();

    assertThat(clones).allMatch(Machine::serving);
    assertThat(meter.wanCrossingsPerWrite() / (SITES - 1)).isLessThan(1.2);
    cluster.settle();
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void aChangeCrossesEachLinkOnceWhileServersClaimPools(int serversEach) {
    BusyCluster steady =
        new BusyCluster(
            new BusyCluster.Shape(serversEach * SITES, SITES, ROUND_TRIP, 4 * WRITES, 1), 0, SLOW);
    steady.load(2 * SECOND);
    Meter meter = new Meter(steady.cluster.world);

    steady.load(4 * SECOND);
    steady.cluster.run(SECOND);
    meter.stop();

    assertThat(meter.wanCrossingsPerWrite() / (SITES - 1)).isLessThan(1.2);
    assertThat(meter.failedWrites()).isZero();
  }

  private record Pull(Machine by, Machine from) {}

  private List<Pull> watchBulkPulls() {
    List<Pull> pulls = new ArrayList<>();
    cluster.world.watch(
        new Observer() {
          @Override
          public void noted(Machine machine, Notice notice, String text) {
            if (notice == Notice.CATCHING_UP) {
              pulls.add(new Pull(machine, cluster.machine(text.replaceAll(".* ", ""))));
            }
          }
        });
    return pulls;
  }
}
