package dev.ratchet.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.simulator.world.Fact;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class RollCallTest {
  private final List<Boolean> answers = new ArrayList<>();

  @Test
  void waitsForAMinorityThatIsCutOffAndBringsItsWrites() {
    Story story = Story.of(12);
    story.network("ABCDEFGHIJ KL");
    story.seconds(5);
    Fact theirs = story.save("L");
    Fact ours = story.save("C");
    story
        .server("C")
        .replica()
        .callRoll(done -> answers.add(done && story.shows("C", theirs) && story.shows("K", ours)));
    story.seconds(10);
    assertThat(answers).isEmpty();

    story.cluster.heal();
    story.until(() -> !answers.isEmpty());
    assertThat(answers).containsExactly(true);
  }

  @Test
  void waitsForADeadServerUntilItIsDeclaredGone() {
    Story story = Story.of(4);
    story.server("D").dieForGood();
    story.server("A").replica().callRoll(answers::add);
    story.seconds(10);
    assertThat(answers).isEmpty();

    story.server("A").replica().operator().declareGone(story.server("D").address());
    story.until(() -> !answers.isEmpty());
    assertThat(answers).containsExactly(true);
  }
}
