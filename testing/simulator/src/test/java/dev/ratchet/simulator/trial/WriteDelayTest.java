package dev.ratchet.simulator.trial;

import static dev.ratchet.simulator.world.Scheduler.MILLISECOND;
import static dev.ratchet.simulator.world.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.replication.port.Tuning;
import dev.ratchet.simulator.world.Machine;
import dev.ratchet.simulator.world.SimSession;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What the protocol adds to a write, in simulated time, where processors cost nothing. */
class WriteDelayTest {
  private static final int ROUND_TRIP = 40;

  /** The next choice of remote witness confirms too, and must not get in the way. */
  @Test
  void aWriteTakesLittleMoreThanTheRoundTrip() {
    assertThat(load(cluster(16, 2, 430), 3 * SECOND).saveMillis(0.99)).isLessThan(ROUND_TRIP + 8);
  }

  @Test
  void aSingleSiteGathersNoLongerThanItsLoadCallsFor() {
    assertThat(load(cluster(8, 1, 215), 3 * SECOND).saveMillis(0.99)).isLessThan(5);
  }

  @Test
  void aWriteInALargeSiteWaitsForOnePause() {
    assertThat(load(cluster(23, 1, 3000), SECOND).saveMillis(0.99)).isLessThan(12);
  }

  /**
   * Six hops in the site, and a sync at the far end. A second level in the tree adds up to four.
   */
  @Test
  void aWriteInALargeSiteTakesNoLongerWayThanByItsRoot() {
    int hop = 3;
    BusyCluster.Shape shape = new BusyCluster.Shape(24, 2, 2, 12, 1000, 10, 1);
    BusyCluster busy = new BusyCluster(shape, 0, Tuning.DEFAULT, hop * MILLISECOND);
    assertThat(load(busy, SECOND).saveMillis(0.5)).isLessThan(12 + 6 * hop + 3);
  }

  /** A sync takes a millisecond here. */
  @Test
  void aSmallSiteNeverPauses() {
    assertThat(load(cluster(3, 1, 30_000), SECOND).saveMillis(0.99)).isLessThan(5);
  }

  @ParameterizedTest
  @CsvSource({"3,1,20", "8,1,20", "6,2,100", "6,2,200"})
  void aSlowDiskAtTheRootAtMostDoublesTheOthersWrites(int servers, int sites, int syncMillis) {
    BusyCluster busy = cluster(servers, sites, 500);
    Machine root = busy.oldestIn("site0");
    busy.spare(root);
    double usual = load(busy, SECOND).saveMillis(0.99);
    root.slowSyncs(syncMillis * MILLISECOND);
    busy.load(5 * SECOND);
    Meter meter = new Meter(busy.cluster.world);
    busy.load(5 * SECOND);
    meter.stop();
    assertThat(meter.failedWrites()).isZero();
    assertThat(meter.saveMillis(0.99)).isLessThan(2 * usual);
  }

  /** The first is the root, the second a parent, and the sixth of a large site its gatherer. */
  @ParameterizedTest
  @CsvSource({"3,1,0", "12,1,0", "12,1,1", "12,1,5", "12,1,9", "8,2,0", "8,2,1"})
  void aStarvedServerAtMostDoublesTheOthersWrites(int servers, int sites, int age) {
    BusyCluster busy = new BusyCluster(new BusyCluster.Shape(servers, sites, 6, 1000, 1), 0);
    Machine starved = busy.byAge().get(age);
    busy.spare(starved);
    double usual = load(busy, SECOND).saveMillis(0.99);

    stopAThirdOfTheTime(busy, starved, 5);
    Meter meter = new Meter(busy.cluster.world);
    stopAThirdOfTheTime(busy, starved, 2);
    meter.stop();

    assertThat(meter.failedWrites()).isZero();
    assertThat(meter.saveMillis(0.99)).isLessThan(2 * usual);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 5, 9})
  void aServerThatFreezesHoldsUpAPacedSiteOnlyForItsLease(int age) {
    BusyCluster busy = cluster(12, 1, 3000);
    Machine frozen = busy.byAge().get(age);
    busy.spare(frozen);
    busy.load(SECOND);
    busy.cluster.send(frozen, new SimSession(), null, 0);
    busy.load(5 * MILLISECOND);
    frozen.pause();

    assertThat(load(busy, SECOND).saveMillis(1)).isLessThan(250);
  }

  private static void stopAThirdOfTheTime(BusyCluster busy, Machine machine, int seconds) {
    for (int i = 0; i < 10 * seconds; i++) {
      machine.pause();
      busy.load(33 * MILLISECOND);
      machine.resume();
      busy.load(67 * MILLISECOND);
    }
  }

  /** With a report for every round, the gatherer alone would need over two processors. */
  @Test
  void aLargeSiteThatIsShortOfProcessorsKeepsUp() {
    BusyCluster busy = cluster(23, 1, 3000);
    busy.cluster.world.machines().forEach(machine -> machine.slowProcessor(200));
    busy.load(2 * SECOND);
    assertThat(load(busy, SECOND).saveMillis(0.99)).isLessThan(200);
  }

  /** Far more writes are then on their way than a backlog may put ahead of a client's. */
  @Test
  void twoSitesThatWriteFlatOutDoNotHoldEachOtherUp() {
    BusyCluster sites = new BusyCluster(new BusyCluster.Shape(6, 2, 300, 40_000, 1), 0);
    assertThat(load(sites, SECOND).saveMillis(0.99)).isLessThan(300 + 50);
  }

  private static BusyCluster cluster(int servers, int sites, int writesPerSecond) {
    return new BusyCluster(
        new BusyCluster.Shape(servers, sites, ROUND_TRIP, writesPerSecond, 1), 0);
  }

  private static Meter load(BusyCluster busy, long duration) {
    Meter meter = new Meter(busy.cluster.world);
    busy.load(duration);
    busy.cluster.run(SECOND);
    meter.stop();
    assertThat(meter.failedWrites()).isZero();
    busy.cluster.settle();
    return meter;
  }
}
