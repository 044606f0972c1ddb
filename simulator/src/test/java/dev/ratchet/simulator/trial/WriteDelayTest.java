package dev.ratchet.simulator.trial;

import static dev.ratchet.simulator.world.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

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
