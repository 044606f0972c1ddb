package dev.ratchet.simulator.explore;

import dev.ratchet.replication.port.GateTiming;
import dev.ratchet.replication.port.LinkTiming;
import dev.ratchet.replication.port.Notice;
import dev.ratchet.replication.port.OwnerTiming;
import dev.ratchet.replication.port.Patience;
import dev.ratchet.replication.port.Timing;
import dev.ratchet.replication.port.Tuning;
import dev.ratchet.replication.port.VoterTiming;
import dev.ratchet.replication.port.WanTiming;
import dev.ratchet.simulator.check.DatesAreRight;
import dev.ratchet.simulator.cluster.Cluster;
import dev.ratchet.simulator.world.Conditions;
import dev.ratchet.simulator.world.Machine;
import dev.ratchet.simulator.world.Observer;
import dev.ratchet.simulator.world.Violation;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One seed, from founding through its episodes of faults to the verdict. */
public final class Simulation {
  /** Lets the seed choose: mostly 3 to 7 servers, and one seed in 500 up to 40. */
  public static final int ANY_SIZE = 0;

  private final long seed;
  private final int askedServers;
  private final Tuning tuning;
  private final Cluster cluster;
  private final SplittableRandom random;
  private final SplittableRandom rates;

  /**
   * What one seed did.
   *
   * @param overlapped whether some episode lost several servers at once
   */
  public record Report(
      long seed,
      int askedServers,
      int servers,
      Map<Fault, Integer> faults,
      Map<Notice, Integer> notices,
      boolean overlapped,
      long steps,
      long changes,
      long simulatedMicros,
      long digest,
      @Nullable Violation violation) {

    public String replayCommand() {
      String size = askedServers == ANY_SIZE ? "" : " --servers " + askedServers;
      return "./ratchet simulate --seed " + seed + size + " --trace";
    }
  }

  public Simulation(long seed, int askedServers) {
    this.seed = seed;
    this.askedServers = askedServers;
    random = new SplittableRandom(seed);
    rates = new SplittableRandom(~seed);
    int drawn = random.nextInt(500) == 0 ? random.nextInt(8, 41) : oneOf(3, 3, 3, 4, 4, 5, 5, 6, 7);
    int servers = askedServers == ANY_SIZE ? drawn : askedServers;
    int sites = servers > 40 ? 14 : oneOf(1, 1, 2, 3);
    int freePools = 1000 + 100 * servers;
    int takenPools = servers <= 7 && random.nextInt(4) == 0 ? 2 * freePools : 0;
    long worldSeed = random.nextLong();
    Conditions conditions = conditions(servers);
    tuning = tuning(takenPools + freePools);
    cluster = new Cluster(worldSeed, conditions, tuning, random.nextInt(16) > 0);
    cluster.world.watch(new DatesAreRight(cluster.world.machines()));
    if (random.nextInt(8) == 0) {
      cluster.refuseWhenCutOff();
    }
    Cluster.Start start = random.nextBoolean() ? Cluster.Start.EMPTY : Cluster.Start.COPIED;
    cluster.found(
        servers, sites, start, takenPools == 0 ? List.of() : Cluster.poolsTaken(takenPools));
  }

  public Simulation tracing(Consumer<String> lines, boolean messages) {
    cluster.world.traceTo(lines, messages);
    return this;
  }

  public Report run() {
    Nemesis nemesis = new Nemesis(cluster);
    OldImages images = new OldImages(cluster);
    int servers = cluster.world.machines().size();
    Map<Notice, Integer> notices = new EnumMap<>(Notice.class);
    cluster.world.watch(
        new Observer() {
          @Override
          public void noted(Machine machine, Notice notice, String text) {
            // An empty disk's first copy is not the rare path that is worth counting.
            if (machine.hasIdentity()) {
              notices.merge(notice, 1, Integer::sum);
            }
          }
        });
    boolean overlapped = false;
    Violation violation = null;
    try {
      cluster.world.machines().forEach(Machine::start);
      // A founder that is suspect before anyone has joined never founds, and says to run init
      // again.
      if (random.nextInt(8) == 0 && cluster.machine("s0").hasTokenSource()) {
        nemesis.harassFounding(random.nextInt(1, 6));
      }
      cluster.settle();
      for (int episodes = oneOf(1, 1, 2, 2, 3); episodes > 0; episodes--) {
        slewClocks();
        int losses = oneOf(1, 1, 1, 1, 1, 1, 2, 2, 4);
        if (cluster.living().stream().map(Machine::site).distinct().count() > 1
            && random.nextInt(4) == 0) {
          nemesis.loseSite(random.nextInt(4));
        } else if (random.nextInt(3) == 0) {
          nemesis.ambush(oneOf(1, 1, 2, 3), losses);
        } else {
          nemesis.episode(random.nextInt(2, 14), losses);
        }
        overlapped |= !cluster.envelope.keepsWrites();
        cluster.settle();
      }
      if (servers <= 7 && (cluster.world.conditions.encodes() || random.nextInt(4) == 0)) {
        SiteTrouble trouble = new SiteTrouble(cluster);
        // Only encoded messages have a size.
        if (cluster.world.conditions.encodes()) {
          trouble.crowdASlowWan(tuning.healBacklog());
        } else if (random.nextBoolean()) {
          trouble.breakPartOfTheWan();
        } else {
          trouble.stowAwayClones();
        }
        nemesis.episode(random.nextInt(4), 1);
        cluster.settle();
      }
      if (servers <= 7 && random.nextInt(6) == 0) {
        new MemberChurn(cluster).run();
        cluster.settle();
      }
      if (servers <= 7 && cluster.machine("s0").hasTokenSource() && random.nextInt(8) == 0) {
        images.run();
        cluster.settle();
      }
      if (servers <= 7 && random.nextInt(8) == 0) {
        new Sickness(cluster).run();
        cluster.settle();
      }
      if (servers <= 7 && random.nextInt(16) == 0) {
        new ArchiveTrouble(cluster, nemesis).run();
        cluster.settle();
      } else if (servers <= 7
          && cluster.machine("s0").hasTokenSource()
          && random.nextInt(10) == 0) {
        new WaysBack(cluster, tuning.retentionMillis() < 60_000).run();
        cluster.settle();
      }
    } catch (Violation e) {
      violation = e;
      cluster.world.tell("", e);
    }
    return new Report(
        seed,
        askedServers,
        servers,
        nemesis.injected(),
        notices,
        overlapped,
        cluster.world.steps(),
        cluster.world.facts.size(),
        cluster.now(),
        cluster.world.digest(),
        violation);
  }

  /** In one episode of four, clocks run at the fastest and the slowest rates that are allowed. */
  private void slewClocks() {
    int most = rates.nextInt(4) == 0 ? Timing.SLEW_PERCENT : 0;
    cluster.living().forEach(machine -> machine.slewClocks(most * rates.nextInt(-1, 2)));
  }

  private Conditions conditions(int servers) {
    return new Conditions(
        oneOf(50, 200, 2000),
        oneOf(1000, 5000, 20_000),
        oneOf(100, 1000, 10_000),
        oneOf(50, 500, 5000),
        random.nextInt(8) > 0,
        oneOf(1, 2, 8),
        random.nextInt(16) == 0,
        1 + servers / 41 * 4);
  }

  /** Small enough that trims, summaries, bulk pulls and equal draws of a pool happen in seconds. */
  private Tuning tuning(int poolCount) {
    int retentionMillis = oneOf(50, 500, 3000, 3_600_000);
    int summaryEveryChanges = oneOf(3, 20, 100_000);
    int poolSize = oneOf(2, 8, 2048);
    int backlog = oneOf(1, 1, 8, 100, 10_000);
    return new Tuning(
        retentionMillis,
        summaryEveryChanges,
        poolSize,
        poolCount,
        backlog,
        backlog,
        oneOf(1, 2),
        64L << 20,
        oneOf(0, 2000, 600_000),
        oneOf(500, 3000, 60_000),
        oneOf(2000, 3_600_000),
        timing());
  }

  /** The default, or any other that keeps the orderings. */
  private Timing timing() {
    Timing usual = Timing.DEFAULT;
    int lease = oneOf(40, 100, 100, 300);
    int ownersLease = oneOf(1000, 2000, 4000);
    return new Timing(
        oneOf(100, 250),
        usual.reach(),
        lease,
        lease / 8,
        2L * lease,
        Timing.longestElsewhere(lease) + oneOf(1, 1, 50),
        lease / oneOf(2, 3, 8),
        oneOf(200, 500, 5000),
        lease / oneOf(2, 2, 8),
        oneOf(350, 500, 3000),
        usual.request(),
        usual.answer(),
        oneOf(260, 400, 1000),
        oneOf(1600, 3000, 3000),
        oneOf(1000, 3000),
        oneOf(0, 5000, 86_400_000),
        oneOf(1000, 2000, 4000),
        oneOf(1000, 3000),
        usual.silence(),
        usual.write(),
        usual.queued(),
        new Patience(
            30,
            oneOf(70, 100, 300),
            oneOf(50, 200, 200),
            250,
            oneOf(0, 300, 300),
            oneOf(200, 700),
            1000,
            2000,
            oneOf(1000, 3000),
            oneOf(4000, 6000),
            8000,
            10_000,
            oneOf(0, 15_000),
            30_000),
        new VoterTiming(oneOf(100, 500), 1000, 2000, oneOf(3000, 5000), 10_000),
        new OwnerTiming(
            100,
            250,
            500,
            1000,
            oneOf(0, 1200),
            1500,
            ownersLease,
            Timing.longestElsewhere(ownersLease) + 1,
            3000,
            10_000,
            90_000),
        new GateTiming(
            oneOf(10, 100), 500, oneOf(300, 1000), oneOf(0, 1000), 2000, 3000, oneOf(3000, 10_000)),
        new WanTiming(150, oneOf(200, 500), 1500, oneOf(500, 3000), 5000, oneOf(6000, 10_000)),
        LinkTiming.DEFAULT);
  }

  private int oneOf(int... values) {
    return values[random.nextInt(values.length)];
  }
}
