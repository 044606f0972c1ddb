package dev.ratchet.simulator.trial;

import static dev.ratchet.simulator.world.Scheduler.MILLISECOND;
import static dev.ratchet.simulator.world.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.replication.port.Timing;
import dev.ratchet.replication.wire.Message;
import dev.ratchet.simulator.cluster.Cluster;
import dev.ratchet.simulator.world.Machine;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What leases cost the clients of a large site, in simulated time. */
class ReadSiteTest {
  @Test
  void noisyHostsHoldUpWritesOnlyBriefly() {
    ReadSite site = site(MILLISECOND / 2);
    Machine worst = site.servers.getLast();
    for (Machine server : site.servers.subList(1, site.servers.size())) {
      site.steal(server, server.equals(worst) ? 0.35 : 0.05);
      site.stallStore(server, 0.05, 20 * MILLISECOND);
    }
    site.cluster.run(4 * SECOND);

    assertThat(site.writeMillis(it -> !it.equals(worst), 0.9)).isLessThan(30);
    assertThat(site.readMillis(it -> !it.equals(worst), 0.9)).isZero();
  }

  @Test
  void leasesGrowWhereRoundTripsAreLong() {
    ReadSite site = site(8 * MILLISECOND);
    site.cluster.run(2 * SECOND);
    site.beginTiming();
    site.cluster.run(SECOND);

    assertThat(site.readMillis(_ -> true, 0.99)).isZero();
  }

  @Test
  void leasesGrowWhereMostServersStallOften() {
    ReadSite site = site(MILLISECOND / 10);
    site.servers.forEach(server -> site.steal(server, 0.3, 15 * MILLISECOND));
    site.cluster.run(3 * SECOND);
    List<Long> asked = new ArrayList<>();
    site.cluster.world.wires.tap((_, _, message, _) -> {
      if (message instanceof Message.LeaseAsk ask && ask.shortMillis() > 0) {
        asked.add(ask.shortMillis());
      }
    });
    site.cluster.run(SECOND);
    assertThat(asked).containsOnly(Timing.DEFAULT.lease());
  }

  @Test
  void writesAreQuickAgainSoonAfterTheWholeSiteHasStalled() {
    ReadSite site = site(MILLISECOND / 10);
    site.cluster.run(SECOND);
    double usual = site.writeMillis(_ -> true, 0.9);
    site.servers.forEach(Machine::pause);
    site.cluster.run(SECOND);
    site.servers.forEach(Machine::resume);
    site.cluster.run(4 * SECOND);
    site.beginTiming();
    site.cluster.run(SECOND);
    assertThat(site.writeMillis(_ -> true, 0.9)).isLessThan(1.5 * usual);
  }

  /** Its turns begin on time, so only its site can tell. */
  @Test
  void aServerThatItsSiteKeepsNamingLateSaysThatItIsSlow() {
    ReadSite site = warmSite(5, 50);
    Machine slow = site.servers.getLast();
    slow.hangStore(300 * MILLISECOND);
    assertThat(site.cluster.runUntil(() -> isSlow(slow), 4 * SECOND)).as("one stall").isFalse();
    slow.setApplyRate(30);
    assertThat(site.cluster.runUntil(() -> isSlow(slow), 5 * SECOND)).isTrue();
    assertThat(site.servers).filteredOn(ReadSiteTest::isSlow).containsExactly(slow);
    slow.setApplyRate(100_000);
    assertThat(site.cluster.runUntil(() -> !isSlow(slow), 30 * SECOND)).isTrue();
  }

  /** One stall costs a clone its lease for three seconds, where it costs a member half of one. */
  @Test
  void aCloneIsSlowOnlyIfItsSiteKeepsNamingItLate() {
    ReadSite site = warmSite(3, 50);
    Machine clone = site.cluster.launch("site0", site.servers.getFirst().snapshotDisk());
    site.offer(clone, null, 200);
    site.cluster.run(Timing.DEFAULT.patience().warmUp() * MILLISECOND + 2 * SECOND);
    assertThat(isSlow(clone)).isFalse();

    clone.hangStore(300 * MILLISECOND);
    assertThat(site.cluster.runUntil(() -> isSlow(clone), 5 * SECOND)).as("one stall").isFalse();
    clone.setApplyRate(30);
    assertThat(site.cluster.runUntil(() -> isSlow(clone), 5 * SECOND)).isTrue();
  }

  @Test
  void aServerThatWasStarvedHasItsLeaseAndIsReadyWhileItStillSaysThatItLags() {
    ReadSite site = warmSite(5, 200);
    Machine starved = site.servers.getLast();
    starved.starve(25);
    site.cluster.run(6 * SECOND);
    assertThat(isSlow(starved)).isTrue();

    starved.cure();
    site.cluster.run(5 * SECOND);
    site.beginTiming();
    assertThat(site.cluster.runUntil(() -> !isSlow(starved), 3 * SECOND)).isTrue();

    assertThat(site.readMillis(starved::equals, 0.9)).isZero();
    assertThat(Cluster.status(starved).warnings().toString()).contains("processor time");
    assertThat(site.cluster.runUntil(() -> isSlow(starved), 8 * SECOND)).as("again").isFalse();
  }

  /** It misses too few probes to straggle, but would still set the slowest writes' pace. */
  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void aServerThatLagsInAQuietSiteHoldsUpNoWrite(int servers) {
    ReadSite site = warmSite(servers, 200);
    Machine noisy = site.servers.getLast();
    site.cluster.run(SECOND);
    double usual = site.writeMillis(_ -> true, 0.99);

    site.steal(noisy, 0.2);
    site.cluster.run(8 * SECOND);
    site.beginTiming();
    site.cluster.run(5 * SECOND);

    assertThat(site.writeMillis(it -> !it.equals(noisy), 0.99)).isLessThan(2 * usual);
    assertThat(isSlow(noisy)).isTrue();
  }

  /** Every quorum of two has both servers, so neither is ever named late. */
  @Test
  void aStarvedServerThatKeepsItsLeaseIsSlowToo() {
    ReadSite site = new ReadSite(new BusyCluster.Shape(4, 2, 2, 6, 200, 16, 1), MILLISECOND / 2);
    Machine starved = site.servers.getLast();
    starved.starve(50);
    site.cluster.run(5 * SECOND);
    assertThat(site.servers).filteredOn(ReadSiteTest::isSlow).containsExactly(starved);
    starved.cure();
    assertThat(site.cluster.runUntil(() -> !isSlow(starved), 5 * SECOND)).isTrue();
  }

  @Test
  void serversThatAllFallBehindAlikeDoNot() {
    ReadSite site = warmSite(5, 50);
    site.servers.forEach(server -> server.setApplyRate(30));
    site.cluster.run(6 * SECOND);
    assertThat(site.servers).noneMatch(ReadSiteTest::isSlow);
  }

  private static boolean isSlow(Machine server) {
    return server.replica().lags(true);
  }

  private static ReadSite warmSite(int servers, int writesPerSecond) {
    return new ReadSite(
        new BusyCluster.Shape(servers, 1, 1, 0, writesPerSecond, 15, 1), MILLISECOND / 2);
  }

  private static ReadSite site(long lanDelay) {
    return new ReadSite(new BusyCluster.Shape(9, 1, 1, 0, 200, 5, 1), lanDelay);
  }
}
