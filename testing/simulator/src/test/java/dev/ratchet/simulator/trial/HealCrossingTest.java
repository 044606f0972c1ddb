package dev.ratchet.simulator.trial;

import static dev.ratchet.simulator.world.Scheduler.MILLISECOND;
import static dev.ratchet.simulator.world.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.simulator.cluster.Cluster;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A backlog that is too small for layers crosses the WAN once. */
class HealCrossingTest {
  /**
   * Both ends are dialling as the cut ends, each at some point of its retries. In a site of two,
   * each server then also lists a witness in the other site again.
   */
  @ParameterizedTest
  @CsvSource({"2, 0", "2, 200", "2, 600", "3, 0", "3, 100", "3, 200", "3, 300", "3, 400"})
  void wheneverTheCutEnds(int sites, int moreMillis) {
    BusyCluster hospital = new BusyCluster(new BusyCluster.Shape(2 * sites, sites, 40, 200, 1), 0);
    Cluster cluster = hospital.cluster;
    Meter meter = new Meter(cluster.world);
    cluster.isolate(hospital.site(cluster.living().getLast().site()));
    hospital.load(12 * SECOND + moreMillis * MILLISECOND);
    cluster.living().forEach(machine -> machine.setApplyRate(1000));

    cluster.settle();

    assertThat(meter.wanCrossingsPerWrite() / (sites - 1)).isBetween(1.0, 1.1);
  }
}
