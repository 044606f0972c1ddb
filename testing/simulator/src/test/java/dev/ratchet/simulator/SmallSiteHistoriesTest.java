package dev.ratchet.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.replication.port.Notice;
import dev.ratchet.simulator.world.DiskImage;
import dev.ratchet.simulator.world.Fact;
import dev.ratchet.simulator.world.Machine;
import dev.ratchet.simulator.world.Room;
import dev.ratchet.simulator.world.SimEdit;
import dev.ratchet.simulator.world.SimRequest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Two sites, AC and BD. The first has most of the voters. D is stopped, and B is its mate. */
class SmallSiteHistoriesTest {
  private static Story twoSites() {
    Story story = Story.inSites(4, 2);
    story.seconds(20);
    assertThat(story.voters("B")).isEqualTo("ABC");
    return story;
  }

  @ParameterizedTest
  @ValueSource(doubles = {0, 1, 2.9, 3.1, 4, 10, 65})
  void theSurvivorAnswersIfTheWanFailsWhileItsMateRestarts(double secondsToTheCut) {
    Story story = twoSites();
    story.server("D").crash();
    story.seconds(secondsToTheCut);
    story.network("AC BD");
    story.seconds(5);

    story.server("D").start();

    for (int i = 0; i < 3; i++) {
      story.attempt("D");
      assertThat(story.read("B").succeeded()).isTrue();
    }
    story.settle();
  }

  @ParameterizedTest
  @CsvSource({"0.5,0", "3.05,0", "3.15,0.2", "3.3,0", "4,0.2", "4,-0.05", "4,30", "8.5,0"})
  void bothSaveIfOneStallsJustBeforeACut(double secondsToTheCut, double secondsToTheThaw) {
    Story story = twoSites();
    story.server("D").pause();
    story.seconds(secondsToTheCut);
    if (secondsToTheThaw < 0) {
      story.server("D").resume();
      story.seconds(-secondsToTheThaw);
      story.network("AC BD");
    } else {
      story.network("AC BD");
      story.seconds(secondsToTheThaw);
      story.server("D").resume();
    }
    story.seconds(8);

    story.save("B");
    story.save("D");

    story.settle();
  }

  @Test
  void bothSaveIfTheLineBetweenThemStallsJustBeforeACut() {
    Story story = twoSites();
    story.stall("B", "D");
    story.stall("D", "B");
    story.seconds(4);
    story.network("AC BD");
    story.seconds(8);

    story.save("B");
    story.save("D");

    story.settle();
  }

  @Test
  void aRevertedServerWaitsForTheStandbyThatAloneHoldsItsWrite() {
    Story story = twoSites();
    DiskImage snapshot = story.snapshot("B");
    story.server("D").pause();
    story.seconds(4);
    story.network("AC BD");
    story.server("D").resume();
    story.seconds(8);
    story.save("B");
    story.server("B").crash();
    story.network("ABC D");

    story.revert("B", snapshot);

    assertThat(story.staysAtGate("B")).isTrue();
    assertThat(story.status("B").waitingFor()).containsExactly(story.server("D").address());
    story.settle();
  }

  @Test
  void aSilentStandbyIsDroppedOnceADialHasFailed() {
    Story story = twoSites();
    DiskImage snapshot = story.snapshot("B");
    long lists = story.notices("B", Notice.WITNESSES);
    story.server("D").pause();
    story.seconds(4);
    assertThat(story.witnesses("B")).isEqualTo("ACD");
    story.seconds(6);
    assertThat(story.witnesses("B")).isEqualTo("AC");
    assertThat(story.notices("B", Notice.WITNESSES)).isEqualTo(lists + 2);

    story.revert("B", snapshot);

    assertThat(story.staysAtGate("B")).isFalse();
  }

  @Test
  void aStandbyWhoseDiskHangsIsDroppedLikeASilentOne() {
    Story story = twoSites();
    DiskImage snapshot = story.snapshot("B");
    story.server("D").slowSyncs(3_000_000_000L);
    story.send("D", SimEdit.Kind.MODIFY);
    for (int second = 0; second < 20; second++) {
      story.send("B", SimEdit.Kind.MODIFY);
      story.seconds(1);
    }

    story.revert("B", snapshot);

    assertThat(story.staysAtGate("B")).isFalse();
  }

  @Test
  void bothSaveIfOneRestartsDuringACut() {
    Story story = twoSites();
    story.network("AC BD");
    story.seconds(10);
    story.server("D").crash();
    story.seconds(70);
    story.server("D").start();
    story.until(story.server("D")::serving);
    story.seconds(8);

    story.save("D");
    story.save("B");

    story.settle();
  }

  @Test
  void aMateWhoseDiskFillsDuringACutStaysAMember() {
    Story story = twoSites();
    story.network("AC BD");
    story.seconds(10);
    story.server("D").setRoom(Room.NEARLY_FULL);
    story.seconds(1);
    story.server("D").setRoom(Room.PLENTY);
    story.seconds(5);

    assertThat(story.members("B")).isEqualTo("BD");
    story.restart("D");
    assertThat(story.staysAtGate("D")).isFalse();
  }

  /** Each of the two needs the other's vote, and they were not each other's witnesses before. */
  @Test
  void theLastTwoVotersOpenThoughOneIsSuspectAndWouldBeTheOthersWard() {
    Story story = Story.inSites(3, 3);
    story.server("A").crash();
    story.until(() -> story.witnesses("C").equals("B"));
    story.seconds(1);
    story.server("B").dieForGood();
    story.restart("C");
    story.revert("A", story.snapshot("A"));
    story.seconds(2);

    story.server("A").declareGone("s1");
    assertThat(story.staysAtGate("A")).isFalse();
    assertThat(story.staysAtGate("C")).isFalse();
  }

  @Test
  void aMateThatCameBackInACutHoldsNothingThatTheRevertedMemberHadShown() {
    Story story = twoSites();
    DiskImage snapshot = story.snapshot("B");
    story.server("D").crash();
    story.seconds(10);
    story.network("AC BD");
    story.server("D").start();
    story.seconds(10);
    story.attempt("B");

    story.network("ABC D");
    story.revert("B", snapshot);

    assertThat(story.staysAtGate("B")).isFalse();
    story.settle();
  }

  @Test
  void aRevertedWitnessWaitsForAServerOfAnotherSiteThatHasNoMate() {
    Story story = Story.inSites(5, 2);
    story.seconds(20);
    story.server("D").crash();
    story.seconds(10);
    assertThat(story.witnesses("B")).isEqualTo("AC");
    assertThat(story.witnesses("C")).isEqualTo("AE");
    DiskImage snapshot = story.snapshot("C");
    story.network("BC AE");
    Fact write = story.save("B");
    story.server("C").crash();
    story.network("B ACDE");
    story.server("D").start();
    story.cluster.reads.expect(story.server("C"), write);

    story.revert("C", snapshot);

    assertThat(story.staysAtGate("C")).isTrue();
    assertThat(story.status("C").waitingFor()).contains(story.server("B").address());
    story.settle();
  }

  @Test
  void aWitnessConfirmsNothingForAWardThatItsRevertWouldMakeItForget() {
    Story story = Story.inSites(5, 2);
    story.seconds(20);
    story.server("D").crash();
    story.seconds(10);
    story.network("AB ACE");
    story.seconds(1);
    DiskImage ward = story.snapshot("B");
    DiskImage witness = story.snapshot("C");
    story.network("BC AE");
    story.until(() -> story.hasLink("B", "C"));
    assertThat(story.witnesses("B")).isEqualTo("AC");
    SimRequest write = story.send("B", SimEdit.Kind.MODIFY);
    story.seconds(0.25);

    story.server("C").crash();
    story.network("B ACDE");
    story.server("D").start();
    story.revert("C", witness);
    story.until(story.server("C")::serving);
    if (write.succeeded()) {
      story.cluster.reads.expect(story.server("B"), write.fact());
    }
    story.revert("B", ward);

    story.settle();
  }

  @Test
  void loneServersThatStartTogetherDoNotWaitForEachOther() {
    Story story = Story.inSites(7, 7);
    story.cluster.world.machines().forEach(Machine::crash);
    story.cluster.world.machines().forEach(Machine::start);
    story.until(() -> story.cluster.world.machines().stream().allMatch(Machine::serving));
    story.save("G");
  }

  @Test
  void aServerThatIsRevertedSecondsAfterItsMatesDeathOpens() {
    Story story = twoSites();
    DiskImage snapshot = story.snapshot("B");
    story.server("D").crash();
    story.seconds(4);
    assertThat(story.witnesses("B")).isEqualTo("AC");

    story.revert("B", snapshot);

    assertThat(story.staysAtGate("B")).isFalse();
  }
}
