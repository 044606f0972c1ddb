package dev.ratchet.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.simulator.world.DiskImage;
import dev.ratchet.simulator.world.Fact;
import org.junit.jupiter.api.Test;

/** A and C are not each other's witnesses. */
class PartnerHistoriesTest {
  private final Story story = Story.of(5);

  @Test
  void twoThatAreSplitOffSaveAndARevertedOneWaitsForTheOther() {
    story.seconds(5);
    DiskImage old = story.snapshot("A");
    story.network("AC BDE");
    story.seconds(6);
    Fact write = story.save("A");
    story.server("A").crash();
    story.network("ABDE");
    story.revert("A", old);

    assertThat(story.staysAtGate("A")).isTrue();
    story.settle();
    assertThat(story.shows("A", write)).isTrue();
  }

  @Test
  void aServerThatDiedBeforeTheRevertIsNotWaitedFor() {
    story.seconds(5);
    DiskImage old = story.snapshot("A");
    story.server("C").crash();
    story.seconds(1);
    story.revert("A", old);

    assertThat(story.staysAtGate("A")).isFalse();
  }

  @Test
  void aServerThatDiedWhileThisOneWasOffIsNotWaitedFor() {
    story.seconds(5);
    DiskImage old = story.snapshot("A");
    story.server("A").crash();
    story.seconds(1);
    story.server("C").crash();
    story.revert("A", old);

    assertThat(story.staysAtGate("A")).isFalse();
  }

  @Test
  void aServerThatDiesWithThisOneKeepsItClosed() {
    story.seconds(5);
    DiskImage old = story.snapshot("A");
    story.server("C").crash();
    story.revert("A", old);

    assertThat(story.staysAtGate("A")).isTrue();
  }
}
