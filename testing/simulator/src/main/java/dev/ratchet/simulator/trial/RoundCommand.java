package dev.ratchet.simulator.trial;

import static dev.ratchet.simulator.world.Scheduler.MILLISECOND;
import static dev.ratchet.simulator.world.Scheduler.SECOND;

import dev.ratchet.replication.port.Tuning;
import dev.ratchet.simulator.cluster.Cluster;
import dev.ratchet.simulator.world.DiskImage;
import dev.ratchet.simulator.world.Machine;
import dev.ratchet.simulator.world.SimEdit;
import java.util.List;
import java.util.function.DoubleUnaryOperator;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/**
 * {@code ratchet simulate round}. Its hosts are fitted to the borrowed machines of
 * journal/what-a-round-waits-for.md.
 */
@Command(
    name = "round",
    description = "Trace writes through a site of 23 on noisy hosts, 6 ms from a site of 3.")
@SuppressWarnings("NullAway.Init")
public final class RoundCommand implements Runnable {
  private static final int NEAR = 23;
  private static final int FAR = 3;
  private static final long HOP_MICROS = 1500;
  private static final long EVENT_MICROS = 70;
  private static final long CHANGES_APPLIED_A_SECOND = 25_000;

  /** What the hosts of the youngest servers take, which count as noisy. */
  private static final List<Double> NOISY_SHARES = List.of(0.18, 0.25, 0.4);

  @Spec CommandSpec spec;

  @Option(
      names = "--stolen",
      paramLabel = "PERCENT",
      description = "What a quiet host takes (default: 5). With 0, no server stalls.")
  int stolenPercent = 5;

  @Option(names = "--seconds", paramLabel = "N", description = "Simulated load (default: 8).")
  int seconds = 8;

  @Option(names = "--seed", paramLabel = "N", description = "Default: 1.")
  long seed = 1;

  @Override
  public void run() {
    if (stolenPercent < 0 || stolenPercent > 15 || seconds < 1) {
      throw new ParameterException(
          spec.commandLine(), "use 0 to 15 percent, and at least one second");
    }
    ReadSite site = loadedSite();
    List<Machine> quiet = site.servers.subList(0, NEAR - NOISY_SHARES.size());
    for (Machine server : site.cluster.living()) {
      int noisy = site.servers.indexOf(server) - quiet.size();
      slow(site, server, noisy >= 0 ? NOISY_SHARES.get(noisy) : stolenPercent / 100.0);
    }
    site.cluster.run(5 * SECOND);
    site.beginTiming();
    WriteTrace trace = new WriteTrace(site.servers, quiet);
    site.cluster.world.watch(trace);
    site.cluster.run(seconds * SECOND);

    spec.commandLine().getOut().printf("%-40s   p50    p99%n", "Simulated ms");
    trace.times().forEach((step, micros) -> print("until " + step, at -> Meter.millis(micros, at)));
    print("a write on a quiet host", at -> site.writeMillis(quiet::contains, at));
    print("on a noisy one", at -> site.writeMillis(it -> !quiet.contains(it), at));
    print("the wait for leases on a quiet host", at -> site.readMillis(quiet::contains, at));
    print("on a noisy one", at -> site.readMillis(it -> !quiet.contains(it), at));
  }

  private ReadSite loadedSite() {
    BusyCluster.Shape shape = new BusyCluster.Shape(2 * FAR, 2, 2, 6, 1, 0, seed);
    BusyCluster busy = new BusyCluster(shape, 0, Tuning.DEFAULT, HOP_MICROS);
    Cluster cluster = busy.cluster;
    for (int count = FAR; count < NEAR; count++) {
      cluster.launch("site0", new DiskImage());
    }
    cluster.settle();
    cluster.run(20 * SECOND);
    ReadSite site = new ReadSite(busy, seed);
    for (Machine server : cluster.living()) {
      double perSecond = site.servers.contains(server) ? 215.0 / NEAR : 2785.0 / FAR;
      site.offer(server, SimEdit.Kind.MODIFY, perSecond);
    }
    return site;
  }

  /** Beside the host's stalls come the collector's, and short waits for a core. */
  private void slow(ReadSite site, Machine server, double share) {
    server.slowProcessor(EVENT_MICROS);
    server.slowSyncs(3 * MILLISECOND / 2);
    server.setApplyRate(CHANGES_APPLIED_A_SECOND);
    if (stolenPercent > 0) {
      site.steal(server, share);
      site.stallStore(server, share, ReadSite.MEAN_STALL);
      site.steal(server, 0.01, 8 * MILLISECOND);
      site.steal(server, 0.2, MILLISECOND);
    }
  }

  private void print(String what, DoubleUnaryOperator millisAt) {
    spec.commandLine()
        .getOut()
        .printf(
            "%-40s %5.1f %6.1f%n", what, millisAt.applyAsDouble(0.5), millisAt.applyAsDouble(0.99));
    spec.commandLine().getOut().flush();
  }
}
