package dev.ratchet.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.replication.join.GateRehearsal.Verdict;
import dev.ratchet.simulator.world.DiskImage;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The check before a planned revert says what the gate will do. */
class RehearsalHistoriesTest {
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aWitnessThatIsCutOffOrFrozenIsNamedUntilItIsReplaced(boolean frozen) {
    Story story = Story.of(7);
    DiskImage snapshot = story.snapshot("G");
    assertThat(rehearse(story, "G").opens()).isTrue();
    if (frozen) {
      story.server("F").pause();
    } else {
      story.network("ABCDEG F");
    }

    assertThat(rehearse(story, "G").missing()).contains("s5");

    story.until(() -> !story.witnesses("G").contains("F"));
    story.seconds(1);
    assertThat(rehearse(story, "G").opens()).isTrue();
    story.revert("G", snapshot);
    assertThat(story.staysAtGate("G")).isFalse();
  }

  @Test
  void aVoterThatIsDownMattersOnlyIfOthersAreRevertedToo() {
    Story story = Story.of(7);
    story.server("C").crash();
    story.seconds(10);

    assertThat(rehearse(story, "G").opens()).isTrue();
    assertThat(rehearse(story, "G", "s0", "s1").missing()).containsExactly("s2");
  }

  @Test
  void aRevertOfEveryServerIsNeverSafe() {
    Story story = Story.of(3);

    assertThat(rehearse(story, "A", "s1").opens()).isTrue();
    assertThat(rehearse(story, "A", "s1", "s2").allReverted()).isTrue();
  }

  private static Verdict rehearse(Story story, String server, String... revertedWith) {
    CompletableFuture<Verdict> verdict = new CompletableFuture<>();
    story
        .server(server)
        .replica()
        .operator()
        .rehearseRevert(Set.of(revertedWith), verdict::complete);
    story.until(verdict::isDone);
    return verdict.join();
  }
}
