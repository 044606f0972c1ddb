package dev.ratchet.simulator.trial;

import static dev.ratchet.simulator.world.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.replication.port.Timing;
import dev.ratchet.replication.port.Tuning;
import dev.ratchet.replication.wire.Message.LayerReply;
import dev.ratchet.replication.wire.Message.Stalls;
import dev.ratchet.simulator.cluster.Cluster;
import dev.ratchet.simulator.world.Hang;
import dev.ratchet.simulator.world.Machine;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Heals over a slow line, which the backlog is to cross once though a server lags. */
class BusyRelayTest {
  private static final int BACKLOG = 8000;

  /** Less than the line takes over the files, so no top-up has begun. */
  private static final long FETCHING = 7 * SECOND;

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
      new BusyCluster(new BusyCluster.Shape(10, 2, 2, 40, 100, 16, 1), 0, SMALL);
  private final Cluster cluster = busy.cluster;
  private final List<Machine> near = busy.site("site0");
  private final List<Machine> far = busy.site("site1");

  /** The source beyond the WAN, and then each server that has got an offer from the last. */
  private final List<Machine> chain = new ArrayList<>();

  private final Set<Machine> lagging = new HashSet<>();
  private int offersOverTheWan;

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void aServerThatLagsOnlyInItsTurnsKeepsItsPlace(int place) {
    formChain();
    Machine starved = chain.get(place);
    starved.starve(60);
    busy.load(FETCHING);

    assertThat(lagging).contains(starved);
    assertHealsOverOneFetch();
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 4})
  void thoseBehindAHungRelayJoinTheOneBeforeIt(int place) {
    formChain();
    Machine hung = chain.get(place);
    hung.hang(Hang.FETCH_WRITE);
    busy.load(FETCHING);

    assertThat(lagging).contains(hung);
    assertHealsOverOneFetch(hung);
  }

  /** Those behind it still announce its offer as they leave, and must not close into a ring. */
  @Test
  void oneServerTakesOverFromAHungHead() {
    formChain();
    Machine hung = chain.get(1);
    hung.hang(Hang.FETCH_WRITE);
    busy.load(FETCHING);

    assertThat(offersOverTheWan).isOne();
    assertHeals(hung);
  }

  @Test
  void noneOfEquallyBusyMatesIsBlamedForTheLine() {
    formChain();
    far.forEach(machine -> machine.starve(10));
    busy.load(FETCHING);

    assertThat(lagging).isEmpty();
    assertHealsOverOneFetch();
  }

  private void formChain() {
    cluster.isolate(far);
    cluster.run(15 * SECOND);
    busy.write(near, BACKLOG);
    far.forEach(machine -> machine.slowIncomingFiles(6000));
    cluster.world.wires.tap((from, to, message, _) -> {
      if (message instanceof Stalls stalls && stalls.lags() && from.site().equals(to.site())) {
        lagging.add(from);
      } else if (message instanceof LayerReply && far.contains(to)) {
        offered(from, to);
      }
    });
    cluster.heal();
    assertThat(busy.loadUntil(() -> chain.size() > far.size(), 3 * SECOND)).isTrue();
    offersOverTheWan = 0;
  }

  private void offered(Machine from, Machine to) {
    offersOverTheWan += near.contains(from) ? 1 : 0;
    if (chain.isEmpty()) {
      chain.add(from);
    }
    if (from.equals(chain.getLast())) {
      chain.add(to);
    }
  }

  private void assertHealsOverOneFetch(Machine... sick) {
    assertThat(far).as("still fetching").noneMatch(BusyRelayTest::showsBacklog);
    assertThat(offersOverTheWan).as("further offers over the WAN").isZero();
    assertHeals(sick);
  }

  private void assertHeals(Machine... sick) {
    List<Machine> sound = far.stream().filter(it -> !List.of(sick).contains(it)).toList();
    assertThat(
            busy.loadUntil(() -> sound.stream().allMatch(BusyRelayTest::showsBacklog), 20 * SECOND))
        .isTrue();
    cluster.settle();
  }

  private static boolean showsBacklog(Machine machine) {
    return machine.entries().cardinality() >= BACKLOG;
  }
}
