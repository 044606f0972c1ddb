package dev.ratchet.simulator.trial;

import static dev.ratchet.simulator.world.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.simulator.world.Machine;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The oldest servers of a site, which follow each other as its root, fall silent together. */
class SilentRoomTest {
  /** One more cuts the ring of witnesses a second time, so that it cannot carry the changes. */
  @ParameterizedTest
  @CsvSource({"9, 2, s4, false", "9, 2, s5, true", "12, 3, s5, false"})
  void writesWaitForUnderAFifthOfASecond(
      int servers, int oldest, String more, boolean rootCrashes) {
    assertThat(longestWriteMillis(servers, oldest, more, rootCrashes)).isBetween(1.0, 200.0);
  }

  /** An open bug: journal/bugs/the-two-oldest-freeze-together.md. */
  @Test
  void theyStillWaitALittleLongerIfAGathererFreezesToo() {
    assertThat(longestWriteMillis(9, 2, "s5", false))
        .as("expected to be slow")
        .isBetween(200.0, 300.0);
  }

  private static double longestWriteMillis(
      int servers, int oldest, String more, boolean rootCrashes) {
    BusyCluster busy = new BusyCluster(new BusyCluster.Shape(servers, 1, 1, 0, 200, 16, 1), 0);
    busy.load(SECOND);
    List<Machine> room = new ArrayList<>(busy.byAge().subList(0, oldest));
    room.add(busy.cluster.machine(more));
    room.forEach(busy::spare);
    busy.load(SECOND);
    Meter meter = new Meter(busy.cluster.world);
    room.forEach(Machine::pause);
    if (rootCrashes) {
      room.getFirst().crash();
    }
    busy.load(SECOND);

    assertThat(meter.failedWrites()).isZero();
    return meter.saveMillis(1);
  }
}
