package dev.ratchet.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.simulator.Story.Setting;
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
    Fact theirs = story.strand("L");
    Fact ours = story.save("C");
    story
        .server("C")
        .replica()
        .callRoll(
            false, done -> answers.add(done && story.shows("C", theirs) && story.shows("K", ours)));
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
    story.server("A").replica().callRoll(false, answers::add);
    story.seconds(10);
    assertThat(answers).isEmpty();

    story.server("A").replica().operator().declareGone(story.server("D").address());
    story.until(() -> !answers.isEmpty());
    assertThat(answers).containsExactly(true);
  }

  @Test
  void onlyTheFullOneWaitsForClonesThatExpiredBeyondACut() {
    Story story = Story.of(3, Setting.SHORT_EXPIRY).withClones(2);
    story.network("ABC DE");
    story.seconds(40);
    story.server("A").replica().callRoll(true, answers::add);
    List<Boolean> others = new ArrayList<>();
    story.server("A").replica().callRoll(false, others::add);
    story.seconds(10);
    assertThat(others).containsExactly(true);
    assertThat(answers).isEmpty();

    story.cluster.heal();
    story.until(() -> !answers.isEmpty());
    assertThat(answers).containsExactly(true);
  }

  @Test
  void onlyTheFullOneWaitsForARemovedServer() {
    Story story = Story.of(4);
    story.server("D").dieForGood();
    story.server("A").replica().callRoll(true, answers::add);
    List<Boolean> others = new ArrayList<>();
    story.server("A").replica().callRoll(false, others::add);
    story.server("A").replica().operator().declareGone(story.server("D").address());
    story.until(() -> !others.isEmpty());
    story.seconds(10);
    assertThat(answers).isEmpty();
  }
}
