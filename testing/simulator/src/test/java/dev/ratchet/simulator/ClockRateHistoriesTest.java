package dev.ratchet.simulator;

import static dev.ratchet.replication.port.Timing.SLEW_PERCENT;
import static dev.ratchet.simulator.world.Scheduler.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.simulator.check.DatesAreRight;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Histories in which uptimes run fast or slow. */
class ClockRateHistoriesTest {
  @Test
  void aLeaseOnTheSlowestClockEndsBeforeItsHoldOnTheFastest() {
    Story story = Story.of(3);
    List.of("A", "B").forEach(server -> story.server(server).slewClocks(SLEW_PERCENT));
    story.server("C").slewClocks(-SLEW_PERCENT);
    story.seconds(4);
    story.save("A");
    story.seconds(1);
    story.warm("C");
    story.cluster.isolate(List.of(story.server("C")));
    story.save("A");
    story.seconds(0.001);
    assertThat(story.read("C").succeeded()).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"4,1", "4,-1", "6,1", "6,-1"})
  void aSlewedClockMovesNoDateInACutOffSite(int servers, int sign) {
    Story story = cutOff(servers);
    story.server("A").slewClocks(sign * SLEW_PERCENT);
    story.server("B").slewClocks(-sign * SLEW_PERCENT);
    assertRightAfterAMinute(story);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, -2})
  void twoSoundOscillatorsOutvoteAThird(int percent) {
    Story story = cutOff(6);
    story.server("B").detuneClocks(percent);
    assertRightAfterAMinute(story);
  }

  @Test
  void aSiteWhoseClocksAllRunFastStillWaitsFiveSecondsBeforeItSavesAlone() {
    Story story = Story.inSites(4, 2);
    story.seconds(15);
    List.of("A", "C").forEach(server -> story.server(server).slewClocks(SLEW_PERCENT));
    story.network("AC BD");
    assertThat(story.timeToSave("A")).isGreaterThanOrEqualTo(4999 * MILLISECOND);
  }

  private static Story cutOff(int servers) {
    Story story = Story.inSites(servers, 2);
    story.seconds(15);
    story.network("ACE BDF");
    return story;
  }

  private static void assertRightAfterAMinute(Story story) {
    story.seconds(60);
    for (String server : List.of("A", "B", "C", "D")) {
      DatesAreRight.require(story.server(server), story.save(server));
    }
  }
}
