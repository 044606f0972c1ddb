package dev.ratchet.simulator.trial;

import static dev.ratchet.simulator.trial.ScaleTrials.format;
import static dev.ratchet.simulator.world.Scheduler.MILLISECOND;
import static dev.ratchet.simulator.world.Scheduler.SECOND;

import dev.ratchet.model.Change;
import dev.ratchet.replication.Replica;
import dev.ratchet.replication.port.Tuning;
import dev.ratchet.replication.record.Control;
import dev.ratchet.simulator.check.ReplicasConverge;
import dev.ratchet.simulator.check.ServiceGoesOn;
import dev.ratchet.simulator.cluster.Cluster;
import dev.ratchet.simulator.world.DiskImage;
import dev.ratchet.simulator.world.Machine;
import dev.ratchet.simulator.world.SimEdit;
import dev.ratchet.simulator.world.SimSession;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The trial that ages a cluster by weeks of reverts, clones, leavers and reused names. */
final class Routine {

  private static final long WEEK_MILLIS = 7 * 86_400_000L;
  private static final int SERVERS_PER_REVERT = 100;

  /** The longest period of what an idle server does: a site's visits to the other sites. */
  private static final int IDLE_SECONDS = 60;

  /** A large cluster plays several weeks at once, each on servers of its own. */
  private static final int SERVERS_PER_WEEK = 20;

  /** Only the wall clocks skip a week, so what goes by uptime must take seconds. */
  private static final Tuning HASTY =
      Tuning.DEFAULT.withRetentionMillis(100_000).withExpiryMillis(2000);

  private final BusyCluster hospital;
  private final Cluster cluster;

  Routine(BusyCluster.Shape shape) {
    hospital = new BusyCluster(shape, 0, HASTY);
    cluster = hospital.cluster;
  }

  String run(int weeks) {
    if (cluster.living().size() < cluster.seeds().size() + 3) {
      return "needs three servers besides the seeds";
    }
    String young = measure();
    int together = Math.max(1, cluster.living().size() / SERVERS_PER_WEEK);
    for (int played = 0; played < weeks; played += together) {
      int count = Math.min(together, weeks - played);
      playWeeks(count, (played + count) * WEEK_MILLIS);
    }
    return "new: " + young + "\nafter " + weeks + " weeks: " + measure();
  }

  private void playWeeks(int count, long clockAhead) {
    List<Machine> servers = cluster.living();
    servers.forEach(server -> server.setClockError(clockAhead));
    // A clone that joined by the old time would at once seem weeks old.
    cluster.runUntil(
        () ->
            servers.stream()
                .allMatch(server ->
                    server.replica() instanceof Replica core
                        && core.timeMillis() > Machine.EPOCH_MILLIS + clockAhead),
        ReplicasConverge.LIMIT);
    servers.removeAll(cluster.seeds());
    Collections.shuffle(servers, cluster.world.random);
    Machine desk = cluster.seeds().getFirst();
    List<Machine> leavers = servers.subList(0, count);
    List<Machine> rebuilt = servers.subList(count, 2 * count);
    Map<Machine, DiskImage> snapshots = new LinkedHashMap<>();
    servers.stream()
        .skip(2L * count)
        .limit((long) count * Math.ceilDiv(servers.size(), SERVERS_PER_REVERT))
        .forEach(server -> snapshots.put(server, server.snapshotDisk()));

    List<Machine> discarded = cloneEach(leavers, clockAhead);
    cloneEach(leavers, clockAhead);
    hospital.awaitServing(cluster.living());
    discarded.forEach(Machine::dieForGood);
    leavers.forEach(Machine::dieForGood);
    rebuilt.forEach(Machine::losePower);
    servers.subList(0, 2 * count).forEach(server -> desk.declareGone(server.address()));
    cluster.run(200 * MILLISECOND);
    rebuilt.forEach(server -> desk.readmit(server.address()));
    cluster.run(200 * MILLISECOND);
    rebuilt.forEach(cluster::wipe);
    snapshots.forEach(cluster::revert);
    cluster.settle();
  }

  private List<Machine> cloneEach(List<Machine> sources, long clockAhead) {
    List<Machine> clones =
        sources.stream()
            .map(source -> cluster.launch(source.site(), source.snapshotDisk()))
            .toList();
    clones.forEach(clone -> clone.setClockError(clockAhead));
    return clones;
  }

  private String measure() {
    // Clones expire one at a time, and that falls behind when a week takes seconds.
    Machine desk = cluster.seeds().getFirst();
    BooleanSupplier allExpired =
        () ->
            Cluster.status(desk).servers().stream()
                .noneMatch(entry -> cluster.machine(entry.address()).dead());
    if (!cluster.runUntil(
        allExpired, ReplicasConverge.LIMIT + 2 * SECOND * cluster.world.machines().size())) {
      throw ServiceGoesOn.never(desk, "saw the discarded clones expire");
    }
    // Until the journals are trimmed, servers ask the voters at the pace of this short retention.
    cluster.run(HASTY.retentionMillis() * MILLISECOND + 20 * SECOND);
    Meter idle = new Meter(cluster.world);
    cluster.run(IDLE_SECONDS * SECOND);
    idle.stop();

    List<Double> starts = new ArrayList<>();
    List<Double> rejoins = new ArrayList<>();
    List<Double> reads = new ArrayList<>();
    for (Machine server : cluster.seeds()) {
      cluster.run(SECOND);
      server.pause();
      cluster.run(SECOND / 2);
      reads.add(millisUntilAnswered(server, server::resume, null));
    }
    for (Machine server : cluster.seeds()) {
      server.crash();
      starts.add(millisUntilAnswered(server, server::start, null));
      DiskImage snapshot = server.snapshotDisk();
      hospital.load(SECOND / 10);
      rejoins.add(
          millisUntilAnswered(server, () -> cluster.revert(server, snapshot), SimEdit.Kind.ADD));
      cluster.settle();
    }
    return format(
        "a start answers after %.0f ms, a revert saves an add after %.0f ms, a read after a pause takes %.1f ms;"
            + " %,d bytes/s idle (%s); a summary of %,d bytes; %.1f%% of the ID pools are free",
        median(starts),
        median(rejoins),
        median(reads),
        perServerSecond(idle.bytes()),
        largestKinds(idle),
        cluster.seeds().getLast().snapshotDisk().summaryBytes(),
        100 - 100.0 * claimedPools() / HASTY.poolCount());
  }

  private long perServerSecond(long idleBytes) {
    return idleBytes / IDLE_SECONDS / cluster.living().size();
  }

  private String largestKinds(Meter idle) {
    return idle.bytesByKind().entrySet().stream()
        .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
        .limit(4)
        .map(kind -> kind.getKey() + " " + perServerSecond(kind.getValue()))
        .collect(Collectors.joining(", "));
  }

  private static double median(List<Double> values) {
    return values.stream().sorted().toList().get(values.size() / 2);
  }

  private double millisUntilAnswered(Machine server, Runnable event, SimEdit.@Nullable Kind kind) {
    long began = cluster.now();
    event.run();
    stepUntil(server, server::serving);
    stepUntil(server, cluster.send(server, new SimSession(), kind, 0)::succeeded);
    return (double) (cluster.now() - began) / MILLISECOND;
  }

  private void stepUntil(Machine server, BooleanSupplier done) {
    long deadline = cluster.now() + ReplicasConverge.LIMIT;
    while (!done.getAsBoolean()) {
      if (!cluster.world.scheduler.step(deadline)) {
        throw ServiceGoesOn.never(server, "answered");
      }
    }
  }

  private long claimedPools() {
    return IntStream.range(0, cluster.world.facts.size())
        .mapToObj(index -> cluster.world.facts.get(index).change())
        .filter(Change::control)
        .mapToLong(change ->
            Control.decode(change.payload()) instanceof Control.Claim claim
                ? claim.pools().size()
                : 0)
        .sum();
  }
}
