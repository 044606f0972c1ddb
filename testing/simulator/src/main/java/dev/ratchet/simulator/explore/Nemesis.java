package dev.ratchet.simulator.explore;

import static dev.ratchet.simulator.world.Scheduler.MILLISECOND;

import dev.ratchet.simulator.cluster.Cluster;
import dev.ratchet.simulator.world.Machine;
import dev.ratchet.simulator.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/**
 * Injects faults in episodes. Each seed uses its own subset of them, since a few kinds repeated
 * reach deeper than all kinds mixed. Most episodes lose one server, as the promises allow; some
 * lose more.
 */
final class Nemesis {
  private final Cluster cluster;
  private final World world;
  private final SplittableRandom random;
  private final BurstyClients workload;
  private final Injector injector;
  private final List<Fault> menu = new ArrayList<>();
  private final List<Machine> lost = new ArrayList<>();
  private int mostLost;
  private Machine focus;

  Nemesis(Cluster cluster) {
    this.cluster = cluster;
    this.world = cluster.world;
    this.random = world.random;
    this.injector = new Injector(cluster);
    this.workload = new BurstyClients(cluster);
    this.focus = world.machines().getFirst();
    while (menu.stream().noneMatch(fault -> fault.loss)) {
      for (Fault fault : Fault.values()) {
        if (random.nextInt(3) == 0) {
          menu.add(fault);
        }
      }
    }
  }

  /** Some faults with traffic between them, losing at most that many servers. */
  void episode(int faults, int losses) {
    begin(losses);
    for (int i = 0; i < faults; i++) {
      workload.burst(focus);
      pause();
      Machine busy = world.lastBusy();
      Machine target =
          switch (random.nextInt(3)) {
            case 0 -> focus;
            case 1 -> busy == null ? focus : busy;
            default -> any(cluster.living());
          };
      if (random.nextBoolean()) {
        injector.snapshot(target);
      }
      strike(any(menu), target);
    }
    workload.burst(focus);
    pause();
  }

  /**
   * Aims at one server, since chance rarely lines these up: it writes while cut off with a few
   * others, and is then lost just as those that hold its newest changes go out of reach.
   */
  void ambush(int waves, int losses) {
    begin(losses);
    Machine victim = focus;
    cluster.living().forEach(injector::snapshot);
    List<Fault> reverts =
        menu.stream().filter(fault -> fault.loss && fault != Fault.DEATH).toList();
    for (int wave = 0; wave < waves; wave++) {
      injector.split(
          Stream.of(victim, any(cluster.living()), any(cluster.living()))
              .limit(random.nextInt(2, 4))
              .distinct()
              .toList());
      // Long enough, half of the time, for witness lists and voters to change.
      cluster.run(random.nextBoolean() ? 0 : random.nextLong(3000, 4500) * MILLISECOND);
      interfere(victim);
      workload.burst(victim);
      cluster.run(random.nextLong(MILLISECOND << random.nextInt(4, 10)));
      List<Machine> company = confidants(victim);
      injector.split(company);
      strike(reverts.isEmpty() ? Fault.DISK_REVERT : any(reverts), victim);
      if (mostLost > 1 && !company.isEmpty()) {
        strike(Fault.DISK_REVERT, any(company));
      }
      pause();
      interfere(victim);
      workload.burst(any(cluster.living()));
      cluster.run(random.nextLong(2500 * MILLISECOND));
    }
  }

  /**
   * Loses a whole site at one instant, in the middle of its writes. Half of the time, those that
   * hold its newest changes are out of reach when it comes back.
   */
  void loseSite(int faults) {
    begin(0);
    String site = focus.site();
    cluster.site(site).forEach(injector::snapshot);
    for (int i = 0; i < faults; i++) {
      strike(any(menu), any(cluster.living()));
      pause();
      workload.burst(focus);
    }
    List<Machine> servers = cluster.site(site);
    for (int bursts = random.nextInt(1, 4); bursts > 0; bursts--) {
      workload.burst(any(servers));
      cluster.run(random.nextLong(MILLISECOND << random.nextInt(3, 8)));
    }
    if (random.nextBoolean()) {
      List<Machine> company = new ArrayList<>(confidants(any(servers)));
      company.removeAll(servers);
      injector.split(company);
    }
    List<Fault> losses =
        List.of(Fault.DISK_REVERT, Fault.DISK_REVERT, Fault.FILE_RESTORE, Fault.EMPTY_DISK);
    Fault loss = any(losses);
    servers.forEach(machine -> injector.inject(loss, machine));
    pause();
    workload.burst(any(servers));
    cluster.run(random.nextLong(4000 * MILLISECOND));
  }

  private void interfere(Machine victim) {
    switch (random.nextInt(6)) {
      case 0 -> strike(Fault.POWER_LOSS, victim);
      case 1 -> strike(any(menu), any(cluster.living()));
      default -> {
        return;
      }
    }
    pause();
  }

  /** The others that hold the newest of the machine's changes that has not reached everyone. */
  private List<Machine> confidants(Machine machine) {
    for (int fact = machine.held().length() - 1;
        fact >= 0;
        fact = machine.held().previousSetBit(fact - 1)) {
      List<Machine> holders = cluster.living();
      int index = fact;
      if (holders.removeIf(other -> !other.held().get(index)) && holders.size() > 1) {
        holders.remove(machine);
        return holders;
      }
    }
    return List.of();
  }

  private void begin(int losses) {
    lost.clear();
    mostLost = Math.min(losses, cluster.living().size() - 1);
    focus = any(cluster.living());
    injector.snapshot(focus);
  }

  /** Injects a fault, at another server if the episode may lose no more. */
  private void strike(Fault fault, Machine aim) {
    Machine target = aim;
    if (List.of(Fault.MEMORY_CLONE, Fault.MEMORY_REVERT, Fault.MEMORY_REPLAY).contains(fault)
        && !target.records()) {
      target = any(world.machines().stream().filter(Machine::records).toList());
    }
    if (fault.loss && !lost.contains(target) && lost.size() >= mostLost) {
      target = lost.isEmpty() ? null : any(lost);
    }
    if (target != null && !target.dead() && injector.inject(fault, target)) {
      if (fault == Fault.JOIN || fault == Fault.DISK_CLONE) {
        focus = world.machines().getLast();
      }
      if (fault.loss && !lost.contains(target)) {
        lost.add(target);
      }
    }
  }

  /** Faults while the cluster is founded, when there is no second copy yet to lose or clone. */
  void harassFounding(int faults) {
    for (int i = 0; i < faults; i++) {
      pause();
      Fault fault = any(List.of(Fault.CRASH, Fault.POWER_LOSS, Fault.PARTITION, Fault.LINK_RESET));
      injector.inject(fault, any(cluster.living()));
    }
  }

  /** A count of events lands inside an exchange of messages; a time outlasts timeouts. */
  private void pause() {
    switch (random.nextInt(8)) {
      case 0, 1, 2, 3 -> {
        for (int left = random.nextInt(1 << random.nextInt(2, 8)); left > 0; left--) {
          world.scheduler.step(cluster.now() + 50 * MILLISECOND);
        }
      }
      case 4, 5, 6 -> cluster.run(random.nextLong(MILLISECOND << random.nextInt(4, 10)));
      default -> cluster.run(random.nextLong(MILLISECOND << random.nextInt(10, 14)));
    }
  }

  Map<Fault, Integer> injected() {
    return injector.injected;
  }

  private <T> T any(List<T> items) {
    return injector.any(items);
  }
}
