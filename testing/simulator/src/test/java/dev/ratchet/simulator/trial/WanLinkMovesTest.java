package dev.ratchet.simulator.trial;

import static dev.ratchet.simulator.world.Scheduler.MILLISECOND;
import static dev.ratchet.simulator.world.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.replication.wire.Message.TreeRole;
import dev.ratchet.replication.wire.Message.Want;
import dev.ratchet.simulator.world.Machine;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A WAN link moves only for a reason, and a move sends few changes twice. */
class WanLinkMovesTest {
  private static final int WRITES = 300;

  /** The second site's link ends at the hub's oldest server, and the third's at the next. */
  @Test
  void aLinkGoesBackOnlyToTheRootOfTheFarSite() {
    BusyCluster busy = sites(3, 40);
    List<Machine> hub = hubOf(busy);

    assertThat(newEnds(busy, "site2", hub.get(1))).containsExactly(hub.get(2));
    assertThat(newEnds(busy, "site1", hub.get(0))).containsExactly(hub.get(1), hub.get(0));
  }

  @Test
  void aLinkStaysInItsFarSiteWhenItsNextChoiceThereLags() {
    BusyCluster busy = sites(3, 40);
    List<Machine> hub = hubOf(busy);
    hub.get(2).starve(60);
    busy.load(6 * SECOND);

    assertThat(newEnds(busy, "site2", hub.get(1))).containsExactly(hub.get(3));
  }

  /** The site has two links for a moment as its root gives up, and again as it comes back. */
  @ParameterizedTest
  @ValueSource(ints = {6, 160})
  void aRootThatLagsForAWhileCostsLittleAndHoldsUpNoWriteAsItReturns(int roundTrip) {
    BusyCluster busy = sites(2, roundTrip);
    Machine root = busy.oldestIn("site1");
    busy.spare(root);
    root.starve(80);
    busy.load(7 * SECOND);
    root.cure();

    Meter meter = new Meter(busy.cluster.world);
    busy.load(15 * SECOND);
    busy.cluster.run(SECOND);
    meter.stop();

    double twiceSeconds = (meter.crossingsPerLinkUsed() - 1) * 15;
    assertThat(twiceSeconds).isBetween(0.1, 1.0);
    assertThat(meter.saveMillis(1)).isLessThan(roundTrip + 100);
  }

  private static BusyCluster sites(int count, int roundTrip) {
    return new BusyCluster(new BusyCluster.Shape(4 * count, count, roundTrip, WRITES, 1), 0);
  }

  private static List<Machine> hubOf(BusyCluster busy) {
    return busy.byAge().stream().filter(it -> it.site().equals("site0")).toList();
  }

  /** Where the site's link goes, in turn, as its far end freezes for a moment and then thaws. */
  private static List<Machine> newEnds(BusyCluster busy, String site, Machine end) {
    List<Machine> ends = new ArrayList<>();
    busy.cluster.world.wires.tap((from, to, message, _) -> {
      if (message instanceof Want want
          && want.role() == TreeRole.PARENT
          && from.site().equals(site)
          && !to.site().equals(site)) {
        ends.add(to);
      }
    });
    end.pause();
    busy.load(300 * MILLISECOND);
    end.resume();
    busy.load(5 * SECOND);
    return ends;
  }
}
