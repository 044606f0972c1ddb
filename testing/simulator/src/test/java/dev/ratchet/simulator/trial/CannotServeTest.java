package dev.ratchet.simulator.trial;

import static dev.ratchet.simulator.world.Scheduler.MILLISECOND;
import static dev.ratchet.simulator.world.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.replication.Replica;
import dev.ratchet.simulator.cluster.Cluster;
import dev.ratchet.simulator.world.Hang;
import dev.ratchet.simulator.world.Machine;
import dev.ratchet.simulator.world.Room;
import dev.ratchet.simulator.world.SimEdit;
import dev.ratchet.simulator.world.SimSession;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Which servers send their clients away, and when. */
class CannotServeTest {
  private BusyCluster busy;
  private Cluster cluster;

  @ParameterizedTest
  @CsvSource({"3, 1, cut", "3, 1, full", "3, 1, hung", "6, 2, cut", "6, 2, full", "6, 2, hung"})
  void aSickServerKnowsWithinThreeSecondsAndNoOtherCloses(int servers, int sites, String fault) {
    found(servers, sites);
    for (Machine sick : busy.site("site0")) {
      afflict(sick, fault);
      assertThat(closedWithin(3 * SECOND)).containsExactly(sick);
      assertThat(closedWithin(5 * SECOND)).containsExactly(sick);
      assertThat(isClosed(sick)).isTrue();
      cure();
      busy.loadUntil(() -> !isClosed(sick), 5 * SECOND);
      busy.load(15 * SECOND);
    }
  }

  @Test
  void aHungDiskIsNoticedInASiteWhoseOnlyWriteIsItsOwn() {
    found(3, 1);
    cluster.run(5 * SECOND);
    Machine sick = cluster.living().getLast();
    sick.hang(Hang.JOURNAL);
    cluster.send(sick, new SimSession(), SimEdit.Kind.ADD, 0);
    assertThat(cluster.runUntil(() -> isClosed(sick), 3 * SECOND)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"cut", "full", "hung"})
  void aFaultOfUnderASecondClosesNothing(String fault) {
    found(6, 2);
    for (Machine sick : cluster.living()) {
      afflict(sick, fault);
      assertThat(closedWithin(950 * MILLISECOND)).isEmpty();
      cure();
      assertThat(closedWithin(5 * SECOND)).isEmpty();
    }
  }

  @Test
  void aServerThatWasPausedDoesNotClose() {
    found(6, 2);
    Machine paused = cluster.living().getLast();
    busy.spare(paused);
    paused.pause();
    assertThat(closedWithin(5 * SECOND)).isEmpty();
    paused.resume();
    assertThat(closedWithin(5 * SECOND)).isEmpty();
  }

  /** It reaches each floor in the end, and is then as far behind as before. */
  @ParameterizedTest
  @ValueSource(ints = {3, 6})
  void aServerThatStaysBehindStaysClosedUntilItHasCaughtUp(int seconds) {
    found(4, 1);
    Machine behind = cluster.living().getLast();
    busy.spare(behind);
    behind.setApplyRate(75);
    busy.write(cluster.living().subList(0, 1), 75 * (seconds + 1));
    cluster.send(behind, new SimSession(), null, 0);
    busy.load(10 * SECOND + 100 * MILLISECOND);
    assertThat(busy.loadUntil(() -> !isClosed(behind), 10 * SECOND)).isFalse();
    behind.setApplyRate(10_000);
    assertThat(busy.loadUntil(() -> !isClosed(behind), (seconds + 3) * SECOND)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"full", "hung", "starved"})
  void aSiteThatIsAllAlikeStaysOpen(String fault) {
    found(3, 1);
    cluster.run(SECOND);
    cluster.living().forEach(machine -> afflict(machine, fault));
    assertThat(
            cluster.runUntil(
                () -> cluster.living().stream().anyMatch(CannotServeTest::isClosed), 15 * SECOND))
        .isFalse();
  }

  @ParameterizedTest
  @CsvSource({"6, 2", "3, 3", "2, 1"})
  void thoseThatMayReadAloneStayOpen(int servers, int sites) {
    found(servers, sites);
    List<Machine> side = sites == 1 ? List.of(cluster.living().getFirst()) : busy.site("site0");
    cluster.isolate(side);
    assertThat(closedWithin(20 * SECOND)).isEmpty();
    cluster.heal();
    assertThat(closedWithin(10 * SECOND)).isEmpty();
  }

  /** As when a site's servers were dealt out to two rooms in turn, and one room fails. */
  @ParameterizedTest
  @CsvSource({"8, s0 s4", "10, s0 s4", "12, s0 s2 s6", "12, s0 s2 s4"})
  void survivorsThatLoseBothWitnessesStayOpenThroughARescue(int servers, String lost) {
    for (Consumer<Machine> fault : List.<Consumer<Machine>>of(Machine::crash, Machine::pause)) {
      found(servers, 2);
      List<Machine> gone = Stream.of(lost.split(" ")).map(cluster::machine).toList();
      gone.forEach(busy::spare);
      gone.forEach(fault);
      assertThat(closedWithin(6 * SECOND)).isEmpty();
    }
  }

  private void found(int servers, int sites) {
    busy = new BusyCluster(new BusyCluster.Shape(servers, sites, 40, 100, 1), 0);
    cluster = busy.cluster;
    busy.load(2 * SECOND);
  }

  private void afflict(Machine machine, String fault) {
    switch (fault) {
      case "cut" -> cluster.isolate(List.of(machine));
      case "full" -> machine.setRoom(Room.NEARLY_FULL);
      case "starved" -> machine.starve(10);
      default -> machine.hang(Hang.JOURNAL);
    }
  }

  private void cure() {
    cluster.heal();
    for (Machine machine : cluster.living()) {
      machine.cure();
      machine.setRoom(Room.PLENTY);
    }
  }

  private Set<Machine> closedWithin(long duration) {
    Set<Machine> closed = new HashSet<>();
    for (long passed = 0; passed < duration; passed += 50 * MILLISECOND) {
      busy.load(50 * MILLISECOND);
      cluster.living().stream().filter(CannotServeTest::isClosed).forEach(closed::add);
    }
    return closed;
  }

  private static boolean isClosed(Machine machine) {
    return machine.replica() instanceof Replica replica && replica.cannotServe();
  }
}
