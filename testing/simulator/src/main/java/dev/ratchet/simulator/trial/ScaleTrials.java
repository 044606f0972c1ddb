package dev.ratchet.simulator.trial;

import static dev.ratchet.simulator.world.Scheduler.SECOND;

import dev.ratchet.simulator.check.ReplicasConverge;
import dev.ratchet.simulator.cluster.Cluster;
import dev.ratchet.simulator.world.DiskImage;
import dev.ratchet.simulator.world.Machine;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** The trials. Each ends by settling, so a run in which a promise broke has no figures. */
enum ScaleTrials {
  STEADY,
  RESET,
  REVERT,
  WITNESS,
  PARENT,
  CLONES,
  CUT_OFF,
  RETIRED,
  POWER_CUT,
  ROUTINE;

  private static final int CLONE_COUNT = 30;
  private static final int RETIRED_RUNS = 100_000;

  /** Every server holds every retired run, and all servers share one heap here. */
  private static final int MOST_SERVERS_WITH_RETIRED_RUNS = 42;

  String run(BusyCluster.Shape shape, long duration, int weeks) {
    return switch (this) {
      case STEADY -> steady(new BusyCluster(shape, 0), duration);
      case RESET -> reset(new BusyCluster(shape, 0), duration);
      case REVERT -> new Outages(new BusyCluster(shape, 0), duration).reverts();
      case PARENT -> new Outages(new BusyCluster(shape, 0), duration).parents();
      case WITNESS -> witness(new BusyCluster(shape, 0), duration);
      case CLONES -> clones(new BusyCluster(shape, 0), duration);
      case CUT_OFF -> cutOff(new BusyCluster(shape, 0), duration);
      case RETIRED -> retired(shape, duration);
      case POWER_CUT -> powerCut(new BusyCluster(shape, 0));
      case ROUTINE -> new Routine(shape).run(weeks);
    };
  }

  private static String steady(BusyCluster hospital, long duration) {
    Cluster cluster = hospital.cluster;
    Meter idle = new Meter(cluster.world);
    cluster.run(duration);
    idle.stop();
    int links =
        cluster.living().stream()
            .mapToInt(machine -> Cluster.status(machine).links().size())
            .max()
            .orElse(0);
    Meter busy = new Meter(cluster.world);
    hospital.load(duration);
    long bytes = busy.bytes();
    converge(cluster);
    busy.stop();
    cluster.settle();
    double serverSeconds = (double) duration / SECOND * cluster.living().size();
    return format(
        """
        %,d writes, %d not saved; saved in p50 %.1f ms, p99 %.1f ms
        shown in the whole site in p50 %.0f ms, p99 %.0f ms; everywhere in p50 %.0f ms, p99 %.0f ms
        %.2f WAN crossings a write; %.3f for each pair of sites that it crosses between
        a server receives %,.0f bytes/s under load and %,.0f idle, before compression; the most links at one are %d\
        """,
        busy.writes(),
        busy.failedWrites(),
        busy.saveMillis(0.5),
        busy.saveMillis(0.99),
        busy.inSiteMillis(0.5),
        busy.inSiteMillis(0.99),
        busy.everywhereMillis(0.5),
        busy.everywhereMillis(0.99),
        busy.wanCrossingsPerWrite(),
        busy.crossingsPerLinkUsed(),
        bytes / serverSeconds,
        idle.bytes() / serverSeconds,
        links);
  }

  /** Without load, so that all traffic is the reset's or idle chatter, which is not subtracted. */
  private static String reset(BusyCluster hospital, long duration) {
    Cluster cluster = hospital.cluster;
    List<Machine> machines = cluster.world.machines();
    List<String> lines = new ArrayList<>();
    for (Machine reverted : List.of(machines.getFirst(), machines.getLast())) {
      DiskImage snapshot = reverted.snapshotDisk();
      hospital.load(duration / 2);
      converge(cluster);
      cluster.run(15 * SECOND);
      Meter idle = new Meter(cluster.world);
      cluster.run(15 * SECOND);
      idle.stop();
      Meter meter = new Meter(cluster.world);
      long began = cluster.now();
      cluster.revert(reverted, snapshot);
      hospital.awaitServing(List.of(reverted));
      long took = cluster.now() - began;
      cluster.run(15 * SECOND - took);
      meter.stop();
      cluster.settle();
      lines.add(
          format(
              "%s serves after %.2f s; in 15 s the others receive %.2f MB (%.2f MB with no reset)"
                  + " and %d changes that they held",
              reverted,
              (double) took / SECOND,
              meter.bytesExceptTo(List.of(reverted)) / 1e6,
              idle.bytesExceptTo(List.of(reverted)) / 1e6,
              meter.resentChangesExceptTo(List.of(reverted))));
    }
    return String.join("\n", lines);
  }

  private static String witness(BusyCluster hospital, long duration) {
    Cluster cluster = hospital.cluster;
    List<String> lines = new ArrayList<>();
    for (boolean freezes : List.of(false, true)) {
      Machine writer = cluster.world.machines().getLast();
      Machine witness = cluster.machine(Cluster.status(writer).witnesses().getFirst());
      hospital.load(SECOND / 2);
      Meter meter = new Meter(cluster.world);
      if (freezes) {
        witness.pause();
      } else {
        witness.crash();
      }
      hospital.load(duration);
      meter.stop();
      cluster.settle();
      lines.add(
          format(
              "%s %s: the slowest of %,d writes elsewhere takes %.1f ms, and %d are not saved",
              witness,
              freezes ? "frozen" : "killed",
              meter.writes(),
              meter.saveMillis(1),
              meter.failedWrites()));
    }
    return String.join("\n", lines);
  }

  private static String clones(BusyCluster hospital, long duration) {
    Cluster cluster = hospital.cluster;
    Machine original = cluster.world.machines().getLast();
    DiskImage image = original.snapshotDisk();
    int before = cluster.world.facts.size();
    hospital.load(duration);
    converge(cluster);
    int backlog = cluster.world.facts.size() - before;
    Meter meter = new Meter(cluster.world);
    long began = cluster.now();
    List<Machine> clones = new ArrayList<>();
    while (clones.size() < CLONE_COUNT) {
      clones.add(cluster.launch(original.site(), image.copy()));
    }
    hospital.awaitServing(clones);
    double seconds = (double) (cluster.now() - began) / SECOND;
    meter.stop();
    cluster.settle();
    return format(
        "%d clones, %,d changes behind, all serve after %.2f s; %,d old changes cross a WAN link",
        CLONE_COUNT, backlog, seconds, meter.backlogOverWanTo(clones));
  }

  private static String cutOff(BusyCluster hospital, long duration) {
    Cluster cluster = hospital.cluster;
    List<Machine> machines = cluster.world.machines();
    List<String> lines = new ArrayList<>();
    for (String site : List.of(hospital.oldestIn(null).site(), machines.getLast().site())) {
      Meter meter = new Meter(cluster.world);
      cluster.isolate(hospital.site(site));
      hospital.load(duration);
      // Outlasts every timeout, so that each side has given up on the other.
      cluster.run(60 * SECOND);
      cluster.heal();
      long healed = cluster.now();
      converge(cluster);
      double seconds = (double) (cluster.now() - healed) / SECOND;
      meter.stop();
      cluster.settle();
      lines.add(
          format(
              "%s cut off: %,d writes, %d not saved; identical %.1f s after the heal;"
                  + " %.2f WAN crossings a write, %.2f of each link used",
              site,
              meter.writes(),
              meter.failedWrites(),
              seconds,
              meter.wanCrossingsPerWrite(),
              meter.crossingsPerLinkUsed()));
    }
    return String.join("\n", lines);
  }

  /** Bytes only: the checkers' own work grows with the history, so CPU needs real servers. */
  private static String retired(BusyCluster.Shape full, long duration) {
    BusyCluster.Shape shape =
        new BusyCluster.Shape(
            Math.min(full.servers(), MOST_SERVERS_WITH_RETIRED_RUNS),
            full.sites(),
            full.regions(),
            full.wanRoundTripMillis(),
            full.writesPerSecond(),
            full.restSeconds(),
            full.seed());
    List<String> lines = new ArrayList<>();
    for (int runs : List.of(0, RETIRED_RUNS)) {
      BusyCluster hospital = new BusyCluster(shape, runs);
      hospital.load(duration);
      Meter meter = new Meter(hospital.cluster.world);
      hospital.load(duration);
      meter.stop();
      hospital.cluster.settle();
      lines.add(
          format(
              "%d servers, %,d retired runs: %,.0f bytes a write",
              shape.servers(), runs, (double) meter.bytes() / meter.writes()));
    }
    return String.join("\n", lines);
  }

  private static void converge(Cluster cluster) {
    List<Machine> living = cluster.living();
    if (!cluster.runUntil(() -> ReplicasConverge.identical(living), ReplicasConverge.LIMIT)) {
      throw new ReplicasConverge(cluster.world.facts).late(living);
    }
  }

  /** On some hosts every start brings a new token, so the second time all but one get one. */
  private static String powerCut(BusyCluster hospital) {
    Cluster cluster = hospital.cluster;
    List<Machine> machines = cluster.living();
    List<String> lines = new ArrayList<>();
    for (boolean newTokens : List.of(false, true)) {
      hospital.load(SECOND / 10);
      machines.forEach(Machine::losePower);
      machines.stream().skip(newTokens ? 1 : machines.size()).forEach(Machine::changeToken);
      Meter meter = new Meter(cluster.world);
      long began = cluster.now();
      machines.forEach(Machine::start);
      hospital.awaitServing(machines);
      meter.stop();
      double seconds = (double) (cluster.now() - began) / SECOND;
      cluster.run(3 * SECOND);
      int[] links =
          machines.stream()
              .mapToInt(machine -> Cluster.status(machine).links().size())
              .sorted()
              .toArray();
      lines.add(
          format(
              "%s, all serve after %.1f s; a server receives %,d bytes, and 3 s later has %d links (at most %d)",
              newTokens ? "with new tokens" : "with their old tokens",
              seconds,
              meter.bytes() / machines.size(),
              links[links.length / 2],
              links[links.length - 1]));
      cluster.settle();
    }
    return String.join("\n", lines);
  }

  @SuppressWarnings("AnnotateFormatMethod")
  static String format(String format, Object... values) {
    return String.format(Locale.ROOT, format, values);
  }
}
