package dev.ratchet.simulator.trial;

import static dev.ratchet.simulator.world.Scheduler.MILLISECOND;
import static dev.ratchet.simulator.world.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.replication.Replica;
import dev.ratchet.replication.port.Timing;
import dev.ratchet.replication.port.Tuning;
import dev.ratchet.replication.wire.Message.LayerAsk;
import dev.ratchet.replication.wire.Message.LayerRelease;
import dev.ratchet.replication.wire.Message.LayerReply;
import dev.ratchet.simulator.check.ReplicasConverge;
import dev.ratchet.simulator.cluster.Cluster;
import dev.ratchet.simulator.world.DiskImage;
import dev.ratchet.simulator.world.Machine;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Fetches that take so long that the changes made meanwhile are a backlog too. */
class TopUpTest {
  private static final int WRITES = 100;
  private static final int BACKLOG = 8000;
  private static final int READYING_SECONDS = 12;

  /** Layers are fetched from 100 changes at the gate, and from 400 in a site that serves. */
  private static final Tuning SMALL =
      new Tuning(
          3_600_000,
          20_000,
          2048,
          999_000,
          100,
          400,
          2,
          64 << 20,
          600_000,
          60_000,
          3_600_000,
          Timing.DEFAULT);

  private final BusyCluster busy =
      new BusyCluster(new BusyCluster.Shape(8, 2, 2, 40, WRITES, 16, 1), 0, SMALL);
  private final Cluster cluster = busy.cluster;
  private final List<Machine> near = busy.site("site0");
  private final List<Machine> far = busy.site("site1");

  @Test
  void aSiteIsCurrentAfterOneMount() {
    beginHeal();
    assertThat(busy.loadUntil(() -> showBacklog(far), 14 * SECOND)).isTrue();
    assertThat(far).allMatch(this::isCurrent);
    cluster.settle();
  }

  @Test
  void soIsARevertedServer() {
    Machine reverted = near.getLast();
    beginRejoin(reverted);
    assertThat(busy.loadUntil(() -> showBacklog(List.of(reverted)), 14 * SECOND)).isTrue();
    assertThat(isCurrent(reverted)).isTrue();
    cluster.settle();
  }

  @Test
  void aSiteGoesOnSoonWithoutAStragglerWhichSendsItsClientsAway() {
    beginHeal();
    Machine straggler = far.getLast();
    List<Machine> rest = far.subList(0, 3);
    straggler.setReadyingDelay(2 * READYING_SECONDS * SECOND);

    assertThat(busy.loadUntil(() -> showBacklog(rest), 16 * SECOND)).isTrue();
    cluster.readAll(straggler);
    assertThat(busy.loadUntil(() -> isClosed(straggler), 400 * MILLISECOND)).isTrue();
    assertThat(rest).noneMatch(TopUpTest::isClosed);
    assertThat(busy.loadUntil(() -> !isClosed(straggler), 12 * SECOND)).isTrue();
    assertThat(busy.loadUntil(() -> isCurrent(straggler), 2 * SECOND)).isTrue();
    cluster.settle();
  }

  /**
   * The WAN takes 5 s over the files, and the chain's second server four times as long. This is an
   * open bug: see journal/bugs/a-slow-server-holds-up-its-chain.md.
   */
  @Test
  void aSlowServerStillHoldsUpThoseBehindItInTheChain() {
    cluster.isolate(far);
    cluster.run(15 * SECOND);
    busy.write(near, BACKLOG);
    far.forEach(machine -> machine.slowIncomingFiles(100));
    List<Machine> chain = new ArrayList<>();
    cluster.world.wires.tap((_, to, message, _) -> {
      if (message instanceof LayerReply && chain.size() < 2 && chain.add(to)) {
        to.slowIncomingFiles(chain.size() == 1 ? 3000 : 12_000);
      }
    });
    cluster.heal();
    assertThat(cluster.runUntil(() -> chain.size() == 2, 3 * SECOND)).isTrue();

    List<Machine> rest = far.stream().filter(machine -> !machine.equals(chain.get(1))).toList();
    assertThat(cluster.runUntil(() -> showBacklog(rest), 12 * SECOND))
        .as("if the bug is fixed, expect true")
        .isFalse();
    cluster.settle();
  }

  /** The victim is struck as it asks for the further layers, or offers them. */
  @ParameterizedTest
  @CsvSource({
    "source, revert",
    "source, pause",
    "first, revert",
    "first, pause",
    "mate, revert",
    "mate, pause"
  })
  void aHealOutlivesAFaultInItsTopUp(String role, String fault) {
    Map<Machine, DiskImage> snapshots = new HashMap<>();
    cluster.living().forEach(machine -> snapshots.put(machine, machine.snapshotDisk()));
    beginHeal();
    Set<Machine> arrived = new HashSet<>();
    Map<String, Machine> roles = new HashMap<>();
    cluster.world.wires.tap((from, to, message, _) -> {
      if (message instanceof LayerRelease) {
        arrived.add(from);
      } else if (message instanceof LayerAsk && arrived.contains(from) && near.contains(to)) {
        roles.put("source", to);
      } else if (message instanceof LayerReply && far.contains(from) && !roles.isEmpty()) {
        roles.putIfAbsent(roles.containsKey("first") ? "mate" : "first", from);
      }
    });
    assertThat(busy.loadUntil(() -> roles.containsKey(role), 14 * SECOND)).isTrue();
    far.forEach(machine -> machine.setReadyingDelay(0));
    Machine victim = Objects.requireNonNull(roles.get(role));
    if (fault.equals("pause")) {
      victim.pause();
    } else {
      cluster.revert(victim, Objects.requireNonNull(snapshots.get(victim)));
    }

    List<Machine> rest = far.stream().filter(machine -> !machine.equals(victim)).toList();
    assertThat(busy.loadUntil(() -> showBacklog(rest), 5 * SECOND)).isTrue();
    assertThat(cluster.runUntil(() -> ReplicasConverge.identical(rest), 8 * SECOND)).isTrue();
    cluster.settle();
  }

  /** The source passes on what it is fetching from a site that lacks its latest changes. */
  @Test
  void layersThatDoNotFollowTheFirstAreNotAdded() {
    cluster.isolate(far);
    cluster.run(15 * SECOND);
    busy.write(far, 500);
    Machine reverted = near.getLast();
    beginRejoin(reverted);
    near.subList(0, 3).forEach(machine -> machine.setReadyingDelay(30 * SECOND));
    far.forEach(busy::spare);
    busy.load(SECOND);
    cluster.heal();
    busy.load(9 * SECOND);
    List<LayerReply> replies = new ArrayList<>();
    cluster.world.wires.tap((_, to, message, _) -> {
      if (message instanceof LayerReply reply && to.equals(reverted)) {
        replies.add(reply);
      }
    });

    assertThat(busy.loadUntil(() -> showBacklog(List.of(reverted)), 5 * SECOND)).isTrue();
    assertThat(replies).isNotEmpty();
    cluster.settle();
  }

  private void beginHeal() {
    cluster.isolate(far);
    cluster.run(15 * SECOND);
    busy.write(near, BACKLOG);
    far.forEach(machine -> machine.setReadyingDelay(READYING_SECONDS * SECOND));
    cluster.heal();
  }

  private void beginRejoin(Machine machine) {
    DiskImage weekly = machine.snapshotDisk();
    busy.write(near, BACKLOG);
    machine.setReadyingDelay(READYING_SECONDS * SECOND);
    cluster.revert(machine, weekly);
  }

  private static boolean showBacklog(List<Machine> servers) {
    return servers.stream().allMatch(machine -> machine.entries().cardinality() >= BACKLOG);
  }

  /** It lacks less than a second of the writes. */
  private boolean isCurrent(Machine machine) {
    return machine.entries().cardinality() > near.getFirst().entries().cardinality() - WRITES;
  }

  private static boolean isClosed(Machine machine) {
    return machine.replica() instanceof Replica replica && replica.cannotServe();
  }
}
