package dev.ratchet.reference.simulated;

import static dev.ratchet.simulator.world.Scheduler.MILLISECOND;
import static dev.ratchet.simulator.world.Scheduler.SECOND;

import dev.ratchet.directory.verify.EntryDigests;
import dev.ratchet.reference.draw.Dice;
import dev.ratchet.reference.server.Founding;
import dev.ratchet.reference.server.Mismatch;
import dev.ratchet.replication.port.Tuning;
import dev.ratchet.simulator.cluster.Cluster;
import dev.ratchet.simulator.world.Conditions;
import dev.ratchet.simulator.world.DiskImage;
import dev.ratchet.simulator.world.Machine;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Clients write through real checks, stamps and merges, while the simulator's cluster goes through
 * one fault after another. The simulator's own checkers watch too.
 */
public final class SimulatedSeed implements AutoCloseable {
  static final int MOST_CLOCK_ERROR_MILLIS = 20;

  private static final int EPISODES = 3;
  private static final int REQUESTS = 40;
  private static final long TICK = 4 * MILLISECOND;
  private static final long PATIENCE = 90 * SECOND;

  /** Some episodes keep to the kinds that meet each other. */
  private static final List<List<Request.Kind>> MIXES =
      List.of(
          List.of(Request.Kind.values()),
          List.of(Request.Kind.values()),
          List.of(Request.Kind.LOCK, Request.Kind.UNLOCK),
          List.of(Request.Kind.ADD_VALUE, Request.Kind.REPLACE, Request.Kind.LATE_REPLACE));

  private enum Fault {
    NONE,
    CRASH,
    POWER_CUT,
    REVERT,
    PAUSE,
    CUT_SERVER,
    CUT_SITE
  }

  private final Dice dice;
  private final Cluster cluster;
  private final Map<Machine, RealGuest> guests = new HashMap<>();
  private final List<Request> requests = new ArrayList<>();

  /** Those that were sent in an episode with a fault. */
  private final List<Request> troubled = new ArrayList<>();

  private int stores;

  public SimulatedSeed(long seed, Founding founding, Path folder) {
    dice = new Dice(seed);
    Conditions conditions =
        new Conditions(
            dice.pick(List.of(50, 200, 2000)),
            dice.pick(List.of(1, 10, 35, 150)) * MILLISECOND,
            dice.pick(List.of(100, 1000, 10_000)),
            dice.pick(List.of(50, 500, 5000)),
            dice.oneIn(2),
            2,
            true,
            0);
    cluster = new Cluster(seed, conditions, Tuning.DEFAULT, true);
    cluster.world.host(machine -> {
      try {
        guests.put(
            machine,
            new RealGuest(
                machine, cluster.world.scheduler, founding.copyTo(folder.resolve("s" + stores++))));
        return guests.get(machine);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    });
    int sites = 1 + dice.below(2);
    cluster.found(3 * sites, sites, Cluster.Start.COPIED, List.of());
  }

  /** Returns all that clients heard. */
  public List<String> run() {
    for (Machine machine : cluster.living()) {
      machine.setClockError(dice.below(2 * MOST_CLOCK_ERROR_MILLIS + 1) - MOST_CLOCK_ERROR_MILLIS);
      machine.start();
    }
    tick();
    cluster.run(3 * SECOND);
    settle();
    for (int episode = 0; episode < EPISODES; episode++) {
      episode(dice.pick(List.of(Fault.values())));
      settle();
      for (Machine machine : cluster.living()) {
        if (!digests(machine).equals(digests(cluster.living().getFirst()))) {
          throw new Mismatch("agreement", machine + " has other entries than the first server");
        }
      }
      new Outcomes(requests, guests.get(cluster.living().getFirst()).directory)
          .check(request -> !troubled.contains(request));
    }
    return requests.stream().map(Request::toString).toList();
  }

  /** What other threads would wake a core for waits for this. */
  private void tick() {
    cluster.living().forEach(Machine::wake);
    cluster.world.scheduler.after(TICK, this::tick);
  }

  private void episode(Fault fault) {
    int spanMillis = dice.pick(List.of(100, 1000, 4000));
    int first = requests.size();
    List<Request.Kind> kinds = dice.pick(MIXES);
    for (int i = 0; i < REQUESTS; i++) {
      cluster.world.scheduler.after(dice.below(spanMillis) * MILLISECOND, () -> send(kinds));
    }
    Machine victim = dice.pick(cluster.living());
    DiskImage snapshot = victim.snapshotDisk();
    long before = dice.below(spanMillis) * MILLISECOND;
    cluster.run(before);
    strike(fault, victim, snapshot, dice.pick(List.of(300, 2500, 8000)) * MILLISECOND);
    cluster.run(spanMillis * MILLISECOND - before);
    List<Request> sent = requests.subList(first, requests.size());
    cluster.runUntil(
        () -> sent.stream().allMatch(it -> it.answeredAt < Long.MAX_VALUE), 12 * SECOND);
    if (fault != Fault.NONE) {
      troubled.addAll(sent);
    } else if (sent.stream().noneMatch(Request::isSaved)) {
      throw new Mismatch("service", "with no fault, nothing was saved: " + sent);
    }
  }

  private void send(List<Request.Kind> kinds) {
    Machine server = dice.pick(cluster.living());
    Request.Kind kind = dice.pick(kinds);
    long waited = kind == Request.Kind.LATE_REPLACE ? dice.below(2000) * MILLISECOND : 0;
    if (server.serving()) {
      requests.add(new Request(kind, requests.size(), cluster.now() - waited));
      guests.get(server).take(requests.getLast());
      server.wake();
    }
  }

  private void strike(Fault fault, Machine victim, DiskImage snapshot, long length) {
    switch (fault) {
      case NONE -> {}
      case CRASH -> victim.crash();
      case POWER_CUT, REVERT -> victim.losePower();
      case PAUSE -> victim.pause();
      case CUT_SERVER -> cluster.isolate(List.of(victim));
      case CUT_SITE -> cluster.isolate(cluster.site(victim.site()));
    }
    cluster.run(length);
    switch (fault) {
      case NONE, CUT_SERVER, CUT_SITE -> cluster.heal();
      case CRASH, POWER_CUT -> victim.start();
      case REVERT -> cluster.revert(victim, snapshot);
      case PAUSE -> victim.resume();
    }
  }

  private void settle() {
    if (!cluster.runUntil(this::hasConverged, PATIENCE)) {
      throw new Mismatch("service", "the cluster does not converge");
    }
    // A site that was cut off takes a while to save in two sites again.
    cluster.run(6 * SECOND);
    if (!cluster.runUntil(this::hasConverged, PATIENCE)) {
      throw new Mismatch("service", "the cluster does not stay converged");
    }
  }

  private boolean hasConverged() {
    List<Machine> all = cluster.living();
    return all.stream().allMatch(machine -> machine.serving() && machine.appliedAll())
        && all.stream().map(Machine::entries).distinct().count() == 1;
  }

  private Map<Long, Long> digests(Machine machine) {
    Map<Long, Long> hashes = new TreeMap<>();
    EntryDigests.scan(
        guests.get(machine).directory,
        0,
        Long.MAX_VALUE,
        (id, hash) -> hashes.put(id, hash) == null);
    return hashes;
  }

  @Override
  public void close() {
    guests.values().forEach(RealGuest::end);
  }
}
