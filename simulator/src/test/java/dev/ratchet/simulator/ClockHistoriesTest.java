package dev.ratchet.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.replication.port.Notice;
import dev.ratchet.simulator.world.Fact;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Histories in which one server's clock is wrong. */
class ClockHistoriesTest {
  private static final long DAY_MILLIS = 86_400_000;

  @ParameterizedTest
  @ValueSource(longs = {DAY_MILLIS, 700, -700, -DAY_MILLIS})
  void writesAreDatedInTheirOrderAcrossACut(long error) {
    Story story = Story.inSites(4, 2);
    story.network("AC BD");
    story.seconds(60);
    story.server("A").setClockError(error);
    assertDatedInOrder(story, "B", "A", "D", "C", "A", "B");
  }

  @ParameterizedTest
  @ValueSource(longs = {DAY_MILLIS, -DAY_MILLIS})
  void aCutDoesNotLetAFewWrongClocksOutvoteARightOne(long error) {
    Story story = Story.inSites(5, 2);
    story.server("C").setClockError(error);
    story.server("E").setClockError(error);
    story.seconds(10);
    story.network("ACE BD");
    story.seconds(60);
    assertDatedInOrder(story, "B", "A", "D");
  }

  @Test
  void theFirstWriteAfterAStartIsDatedInOrder() {
    Story story = Story.of(3);
    story.server("A").setClockError(-DAY_MILLIS);
    Fact before = story.save("B");
    story.seconds(0.1);
    story.restart("A");
    story.until(story.server("A")::serving);
    assertThat(timeOf(story.save("A"))).isGreaterThan(timeOf(before));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPauseThatTheUptimeHidesLeavesNoClockBehind(boolean setsWallClock) {
    Story story = Story.of(3);
    story.server("A").pause();
    story.seconds(4);
    story.server("A").resumeHidden(setsWallClock);
    story.seconds(setsWallClock ? 0 : 2);
    assertDatedInOrder(story, "B", "A", "C");
  }

  @Test
  void ofTwoServersNeitherFollowsTheOther() {
    Story story = Story.of(2);
    long before = timeOf(story.save("B"));
    story.server("A").setClockError(DAY_MILLIS);
    story.seconds(10);
    assertThat(timeOf(story.save("B")) - before).isBetween(10_000L, 11_000L);
  }

  @Test
  void aClockThatIsAheadTrimsNothingEarlyAndIsReported() {
    Story story = Story.of(3);
    for (int i = 0; i < 10; i++) {
      story.save("A");
    }
    story.server("A").setClockError(DAY_MILLIS);
    story.seconds(130);
    assertThat(story.notices("A", Notice.TRIMMED)).isZero();
    assertThat(story.notices("A", Notice.OPERATOR)).isOne();
  }

  private static void assertDatedInOrder(Story story, String... servers) {
    long last = 0;
    for (String server : servers) {
      story.seconds(0.2);
      long time = timeOf(story.save(server));
      assertThat(time).as(server).isGreaterThan(last);
      last = time;
    }
  }

  private static long timeOf(Fact write) {
    return write.change().stamp().timeMillis();
  }
}
