package dev.ratchet.simulator.explore;

import static dev.ratchet.simulator.world.Scheduler.MILLISECOND;

import dev.ratchet.simulator.cluster.Cluster;
import dev.ratchet.simulator.world.Machine;
import dev.ratchet.simulator.world.SimEdit;
import dev.ratchet.simulator.world.SimSession;
import java.util.List;
import java.util.SplittableRandom;

/**
 * An episode in which one site's list keeps changing under plain clients. Its faults last about as
 * long as a lease or a rescue, and lose no disk, so nothing excuses a stale answer.
 */
final class MemberChurn {
  private static final int FAULTS = 12;

  private final Cluster cluster;
  private final SplittableRandom random;
  private final Injector injector;
  private final List<Machine> site;

  MemberChurn(Cluster cluster) {
    this.cluster = cluster;
    random = cluster.world.random;
    injector = new Injector(cluster);
    site = cluster.site(injector.any(cluster.living()).site());
  }

  void run() {
    for (int fault = 0; fault < FAULTS; fault++) {
      inject(injector.any(site));
      long until = cluster.now() + random.nextLong(20, 1200) * MILLISECOND;
      while (cluster.now() < until) {
        Machine server = injector.any(site);
        if (random.nextInt(12) == 0) {
          cluster.send(server, new SimSession(), SimEdit.Kind.MODIFY, 0);
        } else {
          cluster.readAll(server);
        }
        cluster.run(random.nextLong(15 * MILLISECOND));
      }
    }
    site.forEach(server -> server.setApplyRate(1_000_000));
  }

  private void inject(Machine victim) {
    switch (random.nextInt(10)) {
      case 0 -> cluster.isolate(somePart());
      case 1 -> cut(somePart(), site);
      case 2 -> cut(List.of(victim), somePart());
      case 3 -> cluster.world.wires.cut(victim, injector.any(site));
      case 4 -> somePart().forEach(Machine::pause);
      case 5 -> somePart().forEach(random.nextBoolean() ? Machine::crash : Machine::losePower);
      case 6 -> victim.setApplyRate(random.nextInt(5, 100));
      case 7 -> cluster.heal();
      default -> {
        for (Machine server : random.nextBoolean() ? site : somePart()) {
          server.resume();
          server.start();
        }
      }
    }
  }

  private List<Machine> somePart() {
    return site.stream().filter(_ -> random.nextInt(5) < 2).toList();
  }

  private void cut(List<Machine> some, List<Machine> others) {
    cluster.world.tell(some, "cannot reach the rest of " + others);
    for (Machine one : some) {
      for (Machine other : others) {
        if (!some.contains(other)) {
          cluster.world.wires.cut(one, other);
          cluster.world.wires.cut(other, one);
        }
      }
    }
    if (random.nextBoolean()) {
      cluster.world.wires.refuseCuts();
    }
  }
}
