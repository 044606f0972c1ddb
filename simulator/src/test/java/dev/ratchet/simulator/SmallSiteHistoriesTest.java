package dev.ratchet.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.replication.port.Notice;
import dev.ratchet.simulator.world.DiskImage;
import dev.ratchet.simulator.world.Fact;
import dev.ratchet.simulator.world.SimRequest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two sites, AC and BD. The first has most of the voters. D is stopped, and B is its mate. */
class SmallSiteHistoriesTest {
  private static Story twoSites() {
    Story story = Story.inSites(4, 2);
    story.seconds(20);
    assertThat(story.voters("B")).isEqualTo("ABC");
    return story;
  }

  private static Fact saveInACut(Story story) {
    story.network("AC BD");
    story.seconds(5);
    story.server("D").start();
    story.until(story.server("D")::serving);
    return story.save("D");
  }

  @ParameterizedTest
  @ValueSource(doubles = {0, 1, 2.9, 3.1, 4, 10, 55})
  void bothServeIfTheWanFailsWhileOneRestarts(double secondsToTheCut) {
    Story story = twoSites();
    story.server("D").crash();
    story.seconds(secondsToTheCut);
    Fact write = saveInACut(story);

    for (int i = 0; i < 10; i++) {
      SimRequest read = story.send("B", null);
      story.until(read::answered);
      assertThat(read.succeeded()).isTrue();
      assertThat(story.shows("B", write)).isTrue();
      write = story.save(i % 2 == 0 ? "B" : "D");
      story.seconds(10);
    }
    story.settle();
  }

  @Test
  void aRevertedServerWaitsForTheMateThatCameBackInACut() {
    Story story = twoSites();
    DiskImage snapshot = story.snapshot("B");
    story.server("D").crash();
    story.seconds(10);
    saveInACut(story);
    Fact write = story.save("B");

    story.network("ABC D");
    story.revert("B", snapshot);
    assertThat(story.staysAtGate("B")).isTrue();
    story.settle();
    assertThat(story.shows("B", write)).isTrue();
  }

  @Test
  void aRevertedWitnessInAnotherSiteWaitsForAServerWhoseMateIsAbsent() {
    Story story = Story.inSites(5, 2);
    story.seconds(20);
    story.server("D").crash();
    story.seconds(10);
    assertThat(story.witnesses("B")).isEqualTo("ACD");
    assertThat(story.witnesses("C")).isEqualTo("AE");
    DiskImage snapshot = story.snapshot("C");
    story.network("BC ACE");
    story.save("B");

    story.network("B ACE");
    story.revert("C", snapshot);
    story.seconds(10);
    assertThat(story.status("C").waitingFor()).contains(story.server("B").address());
    story.settle();
  }

  @Test
  void aDeadMateIsReplacedInSecondsAndNotWaitedForAfterAMinute() {
    Story story = twoSites();
    DiskImage snapshot = story.snapshot("B");
    story.server("D").crash();
    story.seconds(4);
    assertThat(story.witnesses("B")).isEqualTo("ACD");
    long changes = story.notices("B", Notice.WITNESSES);
    story.seconds(57);
    assertThat(story.witnesses("B")).isEqualTo("AC");
    assertThat(story.notices("B", Notice.WITNESSES)).isEqualTo(changes + 1);

    story.revert("B", snapshot);
    assertThat(story.staysAtGate("B")).isFalse();
  }
}
