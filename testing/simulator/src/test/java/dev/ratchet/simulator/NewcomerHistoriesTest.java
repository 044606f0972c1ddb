package dev.ratchet.simulator;

import static dev.ratchet.simulator.Story.Setting.NO_PROBATION;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Histories about which servers may give way on a crowded host. */
class NewcomerHistoriesTest {
  @Test
  void aYoungCloneIsSpareUntilItIsReverted() {
    Story story = Story.of(3).withClones(1);
    assertThat(isSpare(story, "A")).isFalse();
    assertThat(isSpare(story, "D")).isTrue();

    story.revert("D", story.snapshot("D"));
    story.seconds(5);

    assertThat(isSpare(story, "D")).isFalse();
  }

  @Test
  void aCloneOnWhichOthersMayLeanIsNotSpareAfterARestart() {
    Story story = Story.of(3, NO_PROBATION).withClones(2);
    assertThat(story.voters("A")).contains("D");

    story.restart("D");
    story.seconds(5);

    assertThat(isSpare(story, "D")).isFalse();
  }

  private static boolean isSpare(Story story, String name) {
    return requireNonNull(story.server(name).replica()).newcomer().spare();
  }
}
