package dev.ratchet.simulator.trial;

import static dev.ratchet.simulator.world.Scheduler.MILLISECOND;
import static dev.ratchet.simulator.world.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.replication.ledger.OwnerClaims;
import dev.ratchet.replication.wire.Message.Changes;
import dev.ratchet.simulator.cluster.Cluster;
import dev.ratchet.simulator.world.Hang;
import dev.ratchet.simulator.world.Machine;
import dev.ratchet.simulator.world.SimEdit;
import dev.ratchet.simulator.world.SimRequest;
import dev.ratchet.simulator.world.SimSession;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A server that stays sick loses its roles, and the others are as quick as without it. */
class SickRolesTest {
  private BusyCluster busy;
  private Cluster cluster;

  @ParameterizedTest
  @CsvSource({
    "6, 2, 500, starved", "6, 2, 500, lossy", "6, 2, 500, hung", "6, 2, 5, starved",
        "6, 2, 5, lossy",
    "3, 1, 500, starved", "3, 1, 500, lossy", "4, 2, 500, starved", "4, 2, 500, lossy",
        "3, 3, 500, starved"
  })
  void aSickOwnerIsReplaced(int servers, int sites, int writesPerSecond, String fault) {
    found(servers, sites, writesPerSecond);
    writeConditionally(cluster.living().getFirst(), 5);
    Machine owner = ownerAt(cluster.living().getFirst());
    Machine client = cluster.living().stream().filter(it -> !it.equals(owner)).toList().getLast();

    afflict(owner, fault);
    writeConditionally(client, 15);

    assertThat(ownerAt(client)).isNotEqualTo(owner);
    assertThat(writeConditionally(client, 5)).allMatch(SimRequest::succeeded);
    owner.cure();
    cluster.settle();
  }

  @ParameterizedTest
  @ValueSource(strings = {"starved", "lossy"})
  void anOwnerStaysWhereAllAreAsSick(String fault) {
    found(3, 1, 200);
    Machine client = cluster.living().getFirst();
    writeConditionally(client, 5);
    Machine owner = ownerAt(client);

    cluster
        .living()
        .forEach(machine -> {
          machine.starve(fault.equals("starved") ? 50 : 100);
          machine.losePackets(fault.equals("lossy") ? 2 : 0);
        });

    assertThat(writeConditionally(client, 20)).allMatch(SimRequest::succeeded);
    assertThat(ownerAt(client)).isEqualTo(owner);
    cluster.settle();
  }

  @ParameterizedTest
  @ValueSource(strings = {"site0", "site1"})
  void twoMatesThatAreEquallyBusyDoNotLag(String site) {
    found(4, 2, 300);

    busy.site(site).forEach(machine -> machine.starve(70));
    busy.load(10 * SECOND);

    assertThat(cluster.living()).allMatch(machine -> Cluster.status(machine).warnings().isEmpty());
  }

  /**
   * An open bug: journal/bugs/conditional-writes-wait-for-a-lossy-leaf.md. The wait depends on
   * which packets are lost, so the search stops at the first seed that doubles it.
   */
  @Test
  void conditionalWritesStillWaitForALossyLeaf() {
    assertThat(LongStream.range(1, 9).anyMatch(this::lossyLeafDoublesConditionalWrites))
        .as("expected to be slow")
        .isTrue();
  }

  private boolean lossyLeafDoublesConditionalWrites(long seed) {
    found(6, 2, 200, seed);
    Machine client = busy.site("site0").getFirst();
    writeConditionally(client, 2);
    long usual = timeConditionalWrites(client);

    afflict(busy.site("site1").getLast(), "lossy");
    busy.load(8 * SECOND);

    return timeConditionalWrites(client) > 2 * usual;
  }

  /**
   * An open bug: journal/bugs/lossy-server-drops-its-healthy-mate.md. It is a race that about one
   * seed in twelve loses, so the search stops at the first.
   */
  @Test
  void aLossyServerOfTwoCanStillDropItsHealthyMate() {
    assertThat(LongStream.range(9, 109).anyMatch(this::lossyServerDropsItsMate))
        .as("expected to happen")
        .isTrue();
  }

  private boolean lossyServerDropsItsMate(long seed) {
    found(4, 2, 500, seed);
    Machine lossy = cluster.living().getFirst();
    writeConditionally(lossy, 5);
    afflict(lossy, "lossy");
    busy.load(5 * SECOND);
    Machine mate = busy.site(lossy.site()).getLast();
    return !Objects.requireNonNull(mate.replica()).siteStatus().members().contains(mate.address());
  }

  @ParameterizedTest
  @ValueSource(strings = {"starved", "lossy", "slow disk"})
  void twoSlowWitnessesAreReplaced(String fault) {
    found(12, 1, 500);
    Machine healthy = busy.byAge().get(8);
    List<String> slow = Cluster.status(healthy).witnesses();
    double usual = measure(SECOND).saveMillis(0.99);

    slow.forEach(address -> afflict(cluster.machine(address), fault));
    busy.load(12 * SECOND);

    assertThat(Cluster.status(healthy).witnesses()).hasSize(2).doesNotContainAnyElementsOf(slow);
    assertUnhindered(usual);
    slow.stream()
        .map(cluster::machine)
        .forEach(machine -> {
          machine.cure();
          machine.slowSyncs(0);
        });
    busy.load(50 * SECOND);
    assertThat(Cluster.status(healthy).witnesses()).containsExactlyInAnyOrderElementsOf(slow);
  }

  @Test
  void aSlowMateStaysAWitnessRatherThanAServerBeyondTheWan() {
    found(6, 2, 500);
    List<Machine> site = busy.site("site1");
    List<String> before = Cluster.status(site.getFirst()).witnesses();

    afflict(site.getLast(), "starved");
    busy.load(10 * SECOND);

    assertThat(Cluster.status(site.getLast()).warnings().toString()).contains("processor time");
    assertThat(Cluster.status(site.getFirst()).witnesses()).isEqualTo(before);
  }

  /** The first is the root, the second a parent, and the sixth of a large site its gatherer. */
  @ParameterizedTest
  @CsvSource({"3,1,0", "12,1,0", "12,1,1", "12,1,5", "8,2,0", "8,2,1"})
  void theOthersWritesWaitForNoPacketOfALossyServer(int servers, int sites, int age) {
    found(servers, sites, 500);
    Machine lossy = busy.byAge().get(age);
    busy.spare(lossy);
    double usual = measure(SECOND).saveMillis(0.99);

    afflict(lossy, "lossy");
    busy.load(8 * SECOND);

    assertUnhindered(usual);
    cluster.settle();
  }

  /** It keeps its WAN, and so many of its mates. */
  @ParameterizedTest
  @CsvSource({"6, site0, 0", "6, site1, 0", "14, site0, 0", "14, site0, 1", "14, site1, 0"})
  void theEndOfAWanLinkThatLosesItsMatesHoldsUpTheirWritesOnce(int servers, String site, int kept) {
    found(servers, 2, 200);
    Machine end = wanEndIn(site);
    List<Machine> lost = new ArrayList<>(busy.site(site));
    lost.remove(end);
    List<Machine> side = new ArrayList<>(List.of(end));
    while (side.size() <= kept) {
      // With the last, one server would lose both witnesses, and may then wait for longer.
      side.add(lost.remove(lost.size() / 2));
    }
    side.forEach(busy::spare);

    for (Machine one : side) {
      for (Machine mate : lost) {
        cluster.world.wires.cut(one, mate);
        cluster.world.wires.cut(mate, one);
      }
    }

    // The promised wait, and the round trips of a new link and of the write itself.
    assertThat(measure(4 * SECOND).saveMillis(1)).isLessThan(200 + 2 * 40);
    cluster.settle();
  }

  /** Each cut lasts long enough for the site to drop it from its members. */
  @Test
  void theEndOfAWanLinkMayLoseItsMatesAgainAndAgain() {
    found(6, 2, 200);
    Machine end = wanEndIn("site0");
    busy.spare(end);
    for (int seconds : List.of(6, 1, 2, 6, 3)) {
      for (Machine mate : busy.site("site0")) {
        cluster.world.wires.cut(end, mate);
        cluster.world.wires.cut(mate, end);
      }
      assertThat(measure(4 * SECOND).saveMillis(1)).isLessThan(200 + 2 * 40);
      cluster.heal();
      busy.load(seconds * SECOND);
    }
  }

  private void found(int servers, int sites, int writesPerSecond) {
    found(servers, sites, writesPerSecond, 1);
  }

  private void found(int servers, int sites, int writesPerSecond, long seed) {
    busy = new BusyCluster(new BusyCluster.Shape(servers, sites, 40, writesPerSecond, seed), 0);
    cluster = busy.cluster;
  }

  private void afflict(Machine machine, String fault) {
    busy.spare(machine);
    switch (fault) {
      case "starved" -> machine.starve(10);
      case "lossy" -> machine.losePackets(20);
      case "slow disk" -> machine.slowSyncs(30 * MILLISECOND);
      default -> machine.hang(Hang.JOURNAL);
    }
  }

  /** A resend takes 200 ms. */
  private void assertUnhindered(double usualMillis) {
    Meter meter = measure(3 * SECOND);
    assertThat(meter.saveMillis(0.9)).isLessThan(2 * usualMillis);
    assertThat(meter.saveMillis(1)).isLessThan(200);
  }

  private Meter measure(long duration) {
    Meter meter = new Meter(cluster.world);
    busy.load(duration);
    cluster.run(SECOND);
    meter.stop();
    assertThat(meter.failedWrites()).isZero();
    return meter;
  }

  private List<SimRequest> writeConditionally(Machine at, int seconds) {
    List<SimRequest> writes = new ArrayList<>();
    for (int i = 0; i < 2 * seconds; i++) {
      writes.add(cluster.send(at, new SimSession(), SimEdit.Kind.CONDITIONAL, 0));
      busy.load(SECOND / 2);
    }
    busy.loadUntil(() -> writes.stream().allMatch(SimRequest::answered), 5 * SECOND);
    return writes;
  }

  private long timeConditionalWrites(Machine at) {
    long began = cluster.now();
    for (int i = 0; i < 20; i++) {
      SimRequest write = cluster.send(at, new SimSession(), SimEdit.Kind.CONDITIONAL, 0);
      assertThat(busy.loadUntil(write::succeeded, 5 * SECOND)).isTrue();
    }
    return cluster.now() - began;
  }

  private Machine ownerAt(Machine machine) {
    OwnerClaims claims = Objects.requireNonNull(machine.replica()).ledger().ownerClaims();
    return cluster.machine(Objects.requireNonNull(claims.standing()).address());
  }

  private Machine wanEndIn(String site) {
    Map<Machine, Integer> received = new HashMap<>();
    cluster.world.wires.tap((from, to, message, _) -> {
      if (message instanceof Changes changes
          && to.site().equals(site)
          && !from.site().equals(site)) {
        received.merge(to, changes.changes().size(), Integer::sum);
      }
    });
    busy.load(SECOND);
    cluster.world.wires.tap(null);
    return Collections.max(received.entrySet(), Map.Entry.comparingByValue()).getKey();
  }
}
