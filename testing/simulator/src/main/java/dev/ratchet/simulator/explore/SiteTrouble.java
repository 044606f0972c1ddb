package dev.ratchet.simulator.explore;

import static dev.ratchet.simulator.world.Scheduler.MILLISECOND;
import static dev.ratchet.simulator.world.Scheduler.SECOND;

import dev.ratchet.simulator.check.SitesStayLinked;
import dev.ratchet.simulator.cluster.Cluster;
import dev.ratchet.simulator.world.Machine;
import dev.ratchet.simulator.world.SimEdit;
import dev.ratchet.simulator.world.SimSession;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Episodes whose faults last long enough for a site to find another way out, or a clone to expire.
 */
final class SiteTrouble {
  private static final long FAILOVER = 15 * SECOND;

  /** Well beyond the short expiry that half of the seeds have. */
  private static final long ABSENCE = 8 * SECOND;

  private static final int MOST_LARGE_WRITES = 64;

  private final Cluster cluster;
  private final SplittableRandom random;
  private final Injector injector;
  private final BurstyClients workload;

  SiteTrouble(Cluster cluster) {
    this.cluster = cluster;
    random = cluster.world.random;
    injector = new Injector(cluster);
    workload = new BurstyClients(cluster);
  }

  /** One server loses its WAN, or one line between two sites goes down. */
  void breakPartOfTheWan() {
    List<Machine> living = cluster.living();
    Machine victim = injector.any(living);
    List<Machine> far = new ArrayList<>(living);
    far.removeAll(cluster.site(victim.site()));
    if (far.isEmpty()) {
      return;
    }
    boolean line = random.nextBoolean();
    List<Machine> near = line ? cluster.site(victim.site()) : List.of(victim);
    List<Machine> lost = line ? cluster.site(injector.any(far).site()) : far;
    cluster.world.tell(near, "cannot reach " + lost);
    for (Machine one : near) {
      for (Machine other : lost) {
        cluster.world.wires.cut(one, other);
        cluster.world.wires.cut(other, one);
      }
    }
    if (random.nextBoolean()) {
      cluster.world.wires.refuseCuts();
    }
    workload.burst(victim);
    cluster.run(FAILOVER);
    if (isCalm()) {
      for (Machine machine : living) {
        if (cluster.site(machine.site()).stream().anyMatch(mate -> leadsOut(mate, near, lost))) {
          SitesStayLinked.require(List.of(machine));
        }
      }
    }
  }

  /** Whether it reaches a majority of voters, with one in another site. */
  private boolean leadsOut(Machine machine, List<Machine> near, List<Machine> lost) {
    List<String> voters = Cluster.status(machine).voters();
    List<Machine> reached = new ArrayList<>(voters.stream().map(cluster::machine).toList());
    reached.removeAll(near.contains(machine) ? lost : lost.contains(machine) ? near : List.of());
    return 2 * reached.size() > voters.size()
        && reached.stream().anyMatch(voter -> !voter.site().equals(machine.site()));
  }

  /**
   * Large writes queue on a slow line for seconds, and that cuts nobody off.
   *
   * @param backlog the changes that count as a backlog, behind which no write is made to wait
   */
  void crowdASlowWan(long backlog) {
    List<Machine> living = cluster.living();
    boolean calm = isCalm() && backlog > MOST_LARGE_WRITES;
    cluster.run(calm ? FAILOVER : 0);
    cluster.world.tell("", "the WAN is slow");
    cluster.world.wires.slowWan(random.nextLong(500, 4000));
    Machine writer = injector.any(living);
    int kilobytes = 1 << random.nextInt(4, 11);
    for (int sent = 0; sent < 1024; sent += kilobytes) {
      cluster.send(writer, new SimSession(), SimEdit.Kind.MODIFY, kilobytes << 10);
    }
    for (int look = 0; look < 30; look++) {
      cluster.run(100 * MILLISECOND);
      SitesStayLinked.require(calm ? living : List.of());
    }
  }

  /** A dead server or a long delay can cut a site off by itself. */
  private boolean isCalm() {
    return cluster.living().size() == cluster.world.machines().size()
        && !cluster.world.conditions.erratic();
  }

  /** Clones are out of reach for long enough to expire, and both sides write meanwhile. */
  void stowAwayClones() {
    Machine source = injector.any(cluster.living());
    String site = random.nextBoolean() ? source.site() : "annex";
    List<Machine> clones = new ArrayList<>();
    for (int left = random.nextInt(1, 4); left > 0; left--) {
      clones.add(cluster.launch(site, source.snapshotDisk()));
    }
    cluster.settle();
    cluster.run(random.nextLong(4000 * MILLISECOND));
    injector.split(clones);
    cluster.run(ABSENCE);
    for (Machine writer : List.of(source, clones.getFirst())) {
      cluster.send(writer, cluster.newSession(), SimEdit.Kind.MODIFY, 0);
    }
    cluster.run(SECOND);
  }
}
