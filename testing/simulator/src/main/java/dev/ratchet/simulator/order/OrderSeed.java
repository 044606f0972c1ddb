package dev.ratchet.simulator.order;

import static dev.ratchet.simulator.world.Scheduler.MILLISECOND;

import dev.ratchet.replication.port.Tuning;
import dev.ratchet.simulator.cluster.Cluster;
import dev.ratchet.simulator.world.Conditions;
import dev.ratchet.simulator.world.Machine;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/** One seed of races: a cluster with the default timing, and a few entries one after another. */
public final class OrderSeed {
  private static final int RACES = 6;

  private final SplittableRandom random;
  private final Cluster cluster;

  public OrderSeed(long seed) {
    random = new SplittableRandom(seed);
    int sites = pick(1, 2, 2, 3, 3);
    Conditions conditions =
        new Conditions(
            pick(50, 200, 2000),
            pick(1, 10, 35, 150) * MILLISECOND,
            pick(100, 1000, 10_000),
            pick(50, 500, 5000),
            random.nextBoolean(),
            2,
            random.nextInt(8) == 0,
            0);
    cluster = new Cluster(random.nextLong(), conditions, Tuning.DEFAULT, true);
    cluster.found(
        sites * (sites == 1 ? pick(3, 3, 5, 9) : 3), sites, Cluster.Start.COPIED, List.of());
  }

  public OrderSeed tracing(Consumer<String> lines, boolean messages) {
    cluster.world.traceTo(lines, messages);
    return this;
  }

  /** Throws a {@link dev.ratchet.simulator.world.Violation} if any checker fails. */
  public void run() {
    int error = pick(0, 0, 20, 400);
    for (Machine machine : cluster.living()) {
      machine.setClockError(random.nextInt(-error, error + 1));
      machine.start();
    }
    cluster.settle();
    for (int entry = 1; entry <= RACES; entry++) {
      cluster.run(3000 * MILLISECOND);
      new Race(cluster, random, entry).run();
    }
  }

  private int pick(int... choices) {
    return choices[random.nextInt(choices.length)];
  }
}
