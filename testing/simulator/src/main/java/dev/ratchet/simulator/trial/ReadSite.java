package dev.ratchet.simulator.trial;

import static dev.ratchet.simulator.world.Scheduler.MILLISECOND;
import static dev.ratchet.simulator.world.Scheduler.SECOND;

import dev.ratchet.model.Write.Outcome;
import dev.ratchet.replication.port.Tuning;
import dev.ratchet.simulator.cluster.Cluster;
import dev.ratchet.simulator.world.Machine;
import dev.ratchet.simulator.world.Observer;
import dev.ratchet.simulator.world.SimEdit;
import dev.ratchet.simulator.world.SimRequest;
import dev.ratchet.simulator.world.SimSession;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A site whose servers all take reads and writes, and whose hosts may stall them at random. */
final class ReadSite implements Observer {
  private static final int READS_A_SERVER = 200;
  static final long MEAN_STALL = 7 * MILLISECOND;

  private record Wait(Machine at, long micros) {}

  final Cluster cluster;

  /** Oldest first. */
  final List<Machine> servers;

  private final SplittableRandom random;
  private final Map<Machine, Integer> stalls = new HashMap<>();
  private final List<Wait> reads = new ArrayList<>();
  private final List<Wait> writes = new ArrayList<>();

  /** Each site takes the shape's writes. Only the first takes reads. */
  ReadSite(BusyCluster.Shape shape, long lanDelay) {
    this(new BusyCluster(shape, 0, Tuning.DEFAULT, lanDelay), shape.seed());
    for (Machine server : cluster.living()) {
      offer(server, SimEdit.Kind.MODIFY, (double) shape.writesPerSecond() / servers.size());
    }
  }

  /** The first site's servers take reads, and none takes writes yet. */
  ReadSite(BusyCluster busy, long seed) {
    cluster = busy.cluster;
    servers = busy.byAge().stream().filter(it -> it.site().equals("site0")).toList();
    random = new SplittableRandom(seed);
    cluster.world.watch(this);
    servers.forEach(server -> offer(server, null, READS_A_SERVER));
  }

  void offer(Machine server, SimEdit.@Nullable Kind kind, double perSecond) {
    cluster.world.scheduler.after(
        (long) (random.nextExponential() * SECOND / perSecond),
        () -> {
          if (server.serving()) {
            cluster.send(server, new SimSession(), kind, 0);
          }
          offer(server, kind, perSecond);
        });
  }

  /** From now on its host takes that share of its time, in which it is sent no requests. */
  void steal(Machine server, double share) {
    steal(server, share, MEAN_STALL);
  }

  /** Several such series may overlap. */
  void steal(Machine server, double share, long meanMicros) {
    cluster.world.scheduler.after(
        (long) (random.nextExponential() * meanMicros * (1 - share) / share),
        () -> {
          stalls.merge(server, 1, Integer::sum);
          server.pause();
          cluster.world.scheduler.after(
              (long) (random.nextExponential() * meanMicros),
              () -> {
                if (stalls.merge(server, -1, Integer::sum) == 0) {
                  server.resume();
                }
                steal(server, share, meanMicros);
              });
        });
  }

  /** From now on its store alone stands still for that share of the time. */
  void stallStore(Machine server, double share, long meanMicros) {
    cluster.world.scheduler.after(
        (long) (random.nextExponential() * meanMicros / share),
        () -> {
          server.hangStore((long) (random.nextExponential() * meanMicros));
          stallStore(server, share, meanMicros);
        });
  }

  /** Forgets the waits so far. */
  void beginTiming() {
    reads.clear();
    writes.clear();
  }

  @Override
  public void admitted(Machine machine, SimRequest request) {
    reads.add(new Wait(machine, cluster.now() - request.sentAt()));
  }

  @Override
  public void answered(Machine machine, SimRequest request, Outcome outcome) {
    writes.add(
        new Wait(machine, outcome.isSaved() ? cluster.now() - request.sentAt() : 60 * SECOND));
  }

  /** How long requests took to pass the leases. */
  double readMillis(Predicate<Machine> at, double quantile) {
    return millis(reads, at, quantile);
  }

  double writeMillis(Predicate<Machine> at, double quantile) {
    return millis(writes, at, quantile);
  }

  private double millis(List<Wait> waits, Predicate<Machine> at, double quantile) {
    return Meter.millis(
        waits.stream()
            .filter(it -> servers.contains(it.at) && at.test(it.at))
            .map(Wait::micros)
            .toList(),
        quantile);
  }
}
