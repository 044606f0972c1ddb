package dev.ratchet.simulator.trial;

import static dev.ratchet.simulator.world.Scheduler.MILLISECOND;
import static dev.ratchet.simulator.world.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.replication.port.Patience;
import dev.ratchet.simulator.cluster.Cluster;
import dev.ratchet.simulator.world.Machine;
import dev.ratchet.simulator.world.SimEdit;
import dev.ratchet.simulator.world.SimSession;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A server that is paused under load costs only itself, and only for as long as the pause. */
class PausedServerTest {
  private static final int WRITES_A_SECOND = 1000;
  private static final int WRITE_BYTES = 900;

  private BusyCluster busy;
  private Cluster cluster;
  private Machine paused;
  private List<Machine> witnesses;

  /** They owe it a confirmation as the pause begins, and others answer first as it ends. */
  @Test
  void itKeepsItsWitnesses() {
    found("site0", 1);
    witnesses.forEach(witness -> cluster.world.wires.cut(witness, paused));
    cluster.send(paused, new SimSession(), SimEdit.Kind.MODIFY, 0);
    busy.load(120 * MILLISECOND);
    paused.pause();
    busy.load(4 * SECOND);
    paused.resume();
    busy.load(300 * MILLISECOND);
    assertThat(Cluster.status(paused).witnesses())
        .containsExactlyInAnyOrderElementsOf(witnesses.stream().map(Machine::address).toList());
    cluster.world.wires.heal();
    assertCatchesUp();
  }

  /** Its new list counts only once it has pulled all that the others hold. */
  @Test
  void itCatchesUpThoughBothWitnessesHaveDied() {
    found("site0", 0);
    paused.pause();
    busy.load(10 * SECOND);
    witnesses.forEach(Machine::crash);
    busy.load(4 * SECOND);
    paused.resume();
    busy.load(Patience.DEFAULT.witness() * MILLISECOND);
    assertCatchesUp();
  }

  /** Its store is hardly quicker than the writes, so it stays behind for long. */
  @ParameterizedTest
  @ValueSource(strings = {"site0", "site1"})
  void aRootThatWakesHoldsUpNoWrite(String site) {
    found(site, 0);
    busy.setPayloadBytes(1500);
    paused.pause();
    busy.load(10 * SECOND);
    paused.setApplyRate(WRITES_A_SECOND);
    paused.resume();
    Meter meter = new Meter(cluster.world);
    busy.load(6 * SECOND);
    cluster.run(10 * SECOND);
    assertThat(meter.failedWrites()).isZero();
    assertThat(meter.saveMillis(1)).isLessThan(500);
  }

  private void found(String site, int age) {
    busy = new BusyCluster(new BusyCluster.Shape(10, 2, 2, 40, WRITES_A_SECOND, 16, 1), 0);
    cluster = busy.cluster;
    paused = busy.byAge().stream().filter(it -> it.site().equals(site)).toList().get(age);
    witnesses = Cluster.status(paused).witnesses().stream().map(cluster::machine).toList();
    busy.spare(paused);
    busy.setPayloadBytes(WRITE_BYTES);
    busy.load(SECOND);
  }

  private void assertCatchesUp() {
    int written = busy.site("site1").getFirst().entries().cardinality();
    assertThat(busy.loadUntil(() -> paused.entries().cardinality() >= written, SECOND))
        .as("it shows what it missed")
        .isTrue();
  }
}
