package dev.ratchet.simulator.trial;

import static dev.ratchet.simulator.world.Scheduler.MILLISECOND;
import static dev.ratchet.simulator.world.Scheduler.SECOND;

import dev.ratchet.replication.Replica;
import dev.ratchet.replication.port.Tuning;
import dev.ratchet.replication.record.Batch;
import dev.ratchet.replication.record.ServerEntry;
import dev.ratchet.simulator.check.ReplicasConverge;
import dev.ratchet.simulator.check.ServiceGoesOn;
import dev.ratchet.simulator.cluster.Cluster;
import dev.ratchet.simulator.world.Conditions;
import dev.ratchet.simulator.world.Machine;
import dev.ratchet.simulator.world.SimEdit;
import dev.ratchet.simulator.world.SimSession;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A settled cluster with the default tuning, and a steady stream of writes to all of its servers.
 */
final class BusyCluster {
  private static final int LARGE = 100;
  private static final int PAYLOAD_BYTES = 150;
  private static final int ADD_ONE_IN = 10;
  private static final long LAN_DELAY = 100;
  private static final long REGION_DELAY = 3000;
  private static final long SYNC_DELAY = 1000;
  private static final long APPLY_DELAY = 200;

  /** Long enough for the voters to spread over sites, and for founding's links to close. */
  static final int REST_SECONDS = 45;

  final Cluster cluster;
  private final int writesPerSecond;
  private final SplittableRandom random;
  private final Set<Machine> spared = new HashSet<>();
  private int payloadBytes = PAYLOAD_BYTES;

  /** The size of a trial's cluster, and of its load. */
  record Shape(
      int servers,
      int sites,
      int regions,
      int wanRoundTripMillis,
      int writesPerSecond,
      int restSeconds,
      long seed) {

    /** Each site is a region of its own. */
    Shape(int servers, int sites, int wanRoundTripMillis, int writesPerSecond, long seed) {
      this(servers, sites, sites, wanRoundTripMillis, writesPerSecond, REST_SECONDS, seed);
    }

    /** The sites are dealt out to the regions in turn. */
    int regionOf(String site) {
      return Integer.parseInt(site, "site".length(), site.length(), 10) % regions;
    }
  }

  BusyCluster(Shape shape, int retiredRuns) {
    this(shape, retiredRuns, Tuning.DEFAULT);
  }

  BusyCluster(Shape shape, int retiredRuns, Tuning tuning) {
    this(shape, retiredRuns, tuning, LAN_DELAY);
  }

  BusyCluster(Shape shape, int retiredRuns, Tuning tuning, long lanDelay) {
    long wanDelay = shape.wanRoundTripMillis * MILLISECOND / 2;
    Conditions conditions =
        new Conditions(lanDelay, wanDelay, SYNC_DELAY, APPLY_DELAY, false, 64, true, 0);
    cluster = new Cluster(shape.seed, conditions, tuning, true);
    cluster.world.wires.lengthenWan(
        (from, to) -> shape.regionOf(from) == shape.regionOf(to) ? REGION_DELAY - wanDelay : 0);
    if (shape.servers > LARGE) {
      cluster.world.makeLarge();
    }
    writesPerSecond = shape.writesPerSecond;
    random = new SplittableRandom(shape.seed);
    List<Batch> history =
        AgeCommand.history(0, retiredRuns, Machine.EPOCH_MILLIS, new SplittableRandom(retiredRuns));
    cluster.found(shape.servers, shape.sites, Cluster.Start.COPIED, history);
    cluster.world.machines().forEach(Machine::start);

    cluster.settle();
    cluster.run(shape.restSeconds * SECOND);
  }

  List<Machine> site(String name) {
    return cluster.world.machines().stream().filter(m -> m.site().equals(name)).toList();
  }

  /** The root of a site's tree, or of the whole tree if no site is named. */
  Machine oldestIn(@Nullable String site) {
    return byAge().stream()
        .filter(machine -> site == null || machine.site().equals(site))
        .findFirst()
        .orElseThrow();
  }

  List<Machine> byAge() {
    return Cluster.status(cluster.world.machines().getFirst()).servers().stream()
        .sorted(Comparator.comparingLong(ServerEntry::joinedMillis))
        .map(entry -> cluster.machine(entry.address()))
        .toList();
  }

  void awaitServing(List<Machine> machines) {
    for (Machine machine : machines) {
      if (!cluster.runUntil(machine::serving, ReplicasConverge.LIMIT)) {
        throw ServiceGoesOn.never(machine, "passed its gate");
      }
    }
  }

  /** Whether no site has writes left that it saved alone. */
  boolean isLinked() {
    return cluster.living().stream()
        .noneMatch(m -> m.replica() instanceof Replica core && core.siteStatus().cutOff());
  }

  /** Sends that server no more writes. */
  void spare(Machine machine) {
    spared.add(machine);
  }

  /** The size of each write of the load from now on. */
  void setPayloadBytes(int bytes) {
    payloadBytes = bytes;
  }

  /** Writes arrive at random times, each at a random server that is serving. */
  void load(long duration) {
    loadUntil(() -> false, duration);
  }

  /** Those servers make so many changes at 10,000 a second, and get a second to save them. */
  void write(List<Machine> servers, int changes) {
    for (int i = 0; i < changes; i++) {
      Machine server = servers.get(i % servers.size());
      cluster.send(server, new SimSession(), SimEdit.Kind.MODIFY, PAYLOAD_BYTES);
      cluster.run(i % 100 == 0 ? 10 * MILLISECOND : 0);
    }
    cluster.run(SECOND);
  }

  /** Returns false if the time ran out. */
  boolean loadUntil(BooleanSupplier done, long limit) {
    long end = cluster.now() + limit;
    List<Machine> machines = cluster.living();
    while (cluster.now() < end && !done.getAsBoolean()) {
      cluster.run((long) (random.nextExponential() * SECOND / writesPerSecond));
      Machine machine = machines.get(random.nextInt(machines.size()));
      if (machine.serving() && !spared.contains(machine)) {
        SimEdit.Kind kind =
            random.nextInt(ADD_ONE_IN) == 0 ? SimEdit.Kind.ADD : SimEdit.Kind.MODIFY;
        cluster.send(machine, new SimSession(), kind, payloadBytes);
      }
    }
    return done.getAsBoolean();
  }
}
