package dev.ratchet.simulator.trial;

import static dev.ratchet.simulator.world.Scheduler.MILLISECOND;
import static dev.ratchet.simulator.world.Scheduler.SECOND;

import dev.ratchet.simulator.world.Machine;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A measurement: what three rules do to two stalling servers of nine, and to their site. */
class LagRaceTest {
  @Test
  void race() {
    for (double share : new double[] {0, 0.08, 0.15, 0.25, 0.4}) {
      for (String rule : List.of("today", "keepsLease", "bar25")) {
        for (int seed = 1; seed <= 2; seed++) {
          System.setProperty("lag.keepsLease", "" + rule.equals("keepsLease"));
          System.setProperty("lag.bar", rule.equals("bar25") ? "25" : "5");
          run(share, rule, seed);
        }
      }
    }
  }

  @Test
  void afterABurst() {
    for (String rule : List.of("today", "keepsLease")) {
      for (int seed = 1; seed <= 2; seed++) {
        System.setProperty("lag.keepsLease", "" + rule.equals("keepsLease"));
        System.setProperty("lag.bar", "5");
        ReadSite site =
            new ReadSite(new BusyCluster.Shape(9, 1, 1, 0, 200, 15, seed), 3 * MILLISECOND / 2);
        Machine struck = site.servers.getLast();
        site.cluster.run(2 * SECOND);
        struck.starve(70);
        site.cluster.run(4 * SECOND);
        struck.cure();
        StringBuilder line = new StringBuilder("BURST " + rule + " " + seed);
        for (int second = 1; second <= 16; second++) {
          site.beginTiming();
          site.cluster.run(SECOND);
          line.append(" %.1f/%.0f%s".formatted(
              site.readMillis(struck::equals, 0.5),
              site.writeMillis(it -> !it.equals(struck), 0.99),
              struck.replica().lags(true) ? "*" : ""));
        }
        System.out.println(line);
      }
    }
  }

  private static void run(double share, String rule, int seed) {
    ReadSite site =
        new ReadSite(new BusyCluster.Shape(9, 1, 1, 0, 200, 15, seed), 3 * MILLISECOND / 2);
    List<Machine> noisy = site.servers.subList(7, 9);
    for (Machine server : site.servers) {
      site.steal(server, noisy.contains(server) && share > 0 ? share : 0.02);
      site.stallStore(server, 0.02, 7 * MILLISECOND);
    }
    site.cluster.run(8 * SECOND);
    site.beginTiming();
    int[] slow = new int[2];
    for (int second = 0; second < 20; second++) {
      site.cluster.run(SECOND);
      for (Machine server : site.servers) {
        slow[noisy.contains(server) ? 0 : 1] += server.replica().lags(true) ? 1 : 0;
      }
    }
    System.out.printf(
        "RACE %.2f %-10s %d slow %3d%% others %3d%% | reads %.1f %.1f %.1f | others' writes %.1f %.1f%n",
        share,
        rule,
        seed,
        100 * slow[0] / 40,
        100 * slow[1] / 140,
        site.readMillis(noisy::contains, 0.5),
        site.readMillis(noisy::contains, 0.9),
        site.readMillis(noisy::contains, 0.99),
        site.writeMillis(it -> !noisy.contains(it), 0.5),
        site.writeMillis(it -> !noisy.contains(it), 0.99));
  }
}
