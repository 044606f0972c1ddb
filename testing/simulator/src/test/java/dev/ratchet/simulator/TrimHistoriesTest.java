package dev.ratchet.simulator;

import static dev.ratchet.simulator.Story.Setting.FEW_LAYERS;
import static dev.ratchet.simulator.Story.Setting.IMPATIENT_VOTERS;
import static dev.ratchet.simulator.Story.Setting.SHORT_RETENTION;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.replication.port.Notice;
import dev.ratchet.simulator.world.DiskImage;
import dev.ratchet.simulator.world.Fact;
import dev.ratchet.simulator.world.Room;
import dev.ratchet.simulator.world.SimEdit;
import dev.ratchet.simulator.world.SimSession;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Histories about trimmed journals and re-seeding. */
class TrimHistoriesTest {
  @Test
  void aServerThatReturnsAfterATrimReseedsAndNoDeletedEntryComesBack() {
    Story story = Story.of(3, SHORT_RETENTION, FEW_LAYERS);
    story.save("A", new SimSession(), SimEdit.Kind.ADD);
    story.seconds(1);
    DiskImage beforeTheDelete = story.snapshot("C");
    story.network("AB C");
    Fact delete = story.save("A", new SimSession(), SimEdit.Kind.DELETE);
    writeAndTrim(story, "A", "B");

    story.settle();
    assertThat(story.shows("C", delete)).isTrue();
    assertThat(story.notices("C", Notice.RESEEDING)).isEqualTo(1);

    story.revert("C", beforeTheDelete);
    story.until(story.server("C")::serving);
    assertThat(story.shows("C", delete)).isTrue();
    story.settle();
  }

  @Test
  void aRevertToBetweenADeleteAndItsUndeleteKeepsTheEntry() {
    Story story = Story.of(3, SHORT_RETENTION, FEW_LAYERS);
    story.save("C", new SimSession(), SimEdit.Kind.ADD);
    Fact delete = story.save("C", new SimSession(), SimEdit.Kind.DELETE);
    story.seconds(1);
    DiskImage whileDeleted = story.snapshot("C");
    Fact undelete = story.save("C", new SimSession(), SimEdit.Kind.UNDELETE);
    assertThat(undelete.edit().subject()).isEqualTo(delete.index());
    writeAndTrim(story, "A", "B");

    story.revert("C", whileDeleted);
    story.until(story.server("C")::serving);
    assertThat(story.shows("C", undelete)).isTrue();
    story.settle();
  }

  @Test
  void aReseedKeepsWhatOnlyThisServerHoldsThroughAPowerCut() {
    Story story = Story.of(5, SHORT_RETENTION, FEW_LAYERS);
    story.network("AE BCD");
    Fact write = story.strand("A");
    story.server("A").dieForGood();
    writeAndTrim(story, "B", "C", "D");
    for (String full : List.of("B", "C", "D")) {
      story.server(full).setRoom(Room.NEARLY_FULL);
    }

    story.cluster.heal();
    story.restart("E");
    story.until(() -> story.server("E").replica() == null);
    story.server("E").losePower();

    story.settle();
    assertThat(story.notices("E", Notice.RESEEDING)).isPositive();
    assertThat(story.shows("B", write)).isTrue();
  }

  @Test
  void onlyTheSideWithTheVotersTrims() {
    Story story = Story.of(5, SHORT_RETENTION, FEW_LAYERS);
    story.network("ABC DE");
    Fact left = story.save("A");
    Fact right = story.strand("D");
    story.seconds(3);
    writeAndTrim(story, "D", "E", "A", "B", "C");

    story.settle();
    assertThat(story.shows("E", left) && story.shows("A", right)).isTrue();
  }

  @Test
  void aVoterThatIsApartFromItsSiteLetsItsSideTrim() {
    Story story = Story.inSites(5, 2, SHORT_RETENTION, FEW_LAYERS);
    assertThat(story.voters("B")).hasSize(5);
    story.network("BDE AC");
    story.seconds(10);
    Fact write = story.save("B");
    Fact other = story.save("A");
    writeAndTrim(story, "B", "B", "B", "A");
    assertThat(story.shows("E", write)).isTrue();
    assertThat(story.status("B").trimmedUsn()).isGreaterThanOrEqualTo(write.change().originUsn());
    assertThat(story.status("A").trimmedUsn()).isLessThan(other.change().originUsn());

    story.settle();
    assertThat(story.shows("A", write) && story.shows("E", other)).isTrue();
  }

  @Test
  void twoServersThatTrimWithOneVoterInTurnStillConvergeWhenItDies() {
    Story story = Story.of(3, SHORT_RETENTION, FEW_LAYERS);
    story.network("AC B");
    Fact x = story.save("A");
    writeAndTrim(story, "A");
    story.network("A BC");
    story.seconds(5);
    Fact y = story.save("B");
    writeAndTrim(story, "B");
    story.server("C").dieForGood();

    story.settle();
    assertThat(story.shows("B", x) && story.shows("A", y)).isTrue();
  }

  @Test
  void oneServersTrimForcesNoCopyWhileAnotherHasTheChanges() {
    Story story = Story.of(3);
    DiskImage oldC = story.snapshot("C");
    story.server("B").holdBackFlushes();
    writeAndTrim(story, "A");
    setClocks(story, 86_400_000);
    story.seconds(70);
    assertThat(story.notices("A", Notice.TRIMMED)).isPositive();
    assertThat(story.status("B").trimmedUsn()).isLessThanOrEqualTo(oldC.lastUsn());

    story.revert("C", oldC);
    story.until(() -> story.hasLink("C", "B"));
    story.stall("B", "C");
    story.seconds(0.5);

    story.settle();
    assertThat(story.notices("C", Notice.RESEEDING) + story.notices("C", Notice.FETCHING)).isZero();
  }

  @Test
  void aVoterThatWasSilentlyRevertedDoesNotLetTheOtherSideTrimToo() {
    Story story = Story.of(3, SHORT_RETENTION, FEW_LAYERS, IMPATIENT_VOTERS).withClones(1);
    DiskImage oldA = story.snapshot("A");
    story.network("AC B D");
    Fact x = story.save("C");
    writeAndTrim(story, "C");

    story.network("ABD C");
    story.cluster.restore(story.server("A"), oldA, "its old disk");
    story.seconds(10);
    assertThat(story.server("A").serving()).isTrue();
    Fact y = story.save("B");
    writeAndTrim(story, "B");

    story.settle();
    assertThat(story.shows("B", x) && story.shows("C", y)).isTrue();
  }

  @Test
  void aClockThatWasOnceAheadHoldsUpNoLaterTrim() {
    Story story = Story.of(3, SHORT_RETENTION, FEW_LAYERS);
    story.server("A").setClockError(86_400_000);
    story.save("A");
    story.server("A").setClockError(0);
    long usn = story.save("A").change().originUsn();
    writeAndTrim(story, "A", "A", "A");
    assertThat(story.status("A").trimmedUsn()).isGreaterThanOrEqualTo(usn);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFullServerTrimsWhatEveryServerHolds(boolean restarts) {
    Story story = Story.of(3, SHORT_RETENTION, FEW_LAYERS);
    long usn = fillA(story);
    story.save("B");
    if (restarts) {
      story.restart("A");
    }
    story.seconds(10);
    assertThat(story.status("A").trimmedUsn()).isGreaterThanOrEqualTo(usn);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFullServerTrimsWhatTheVotersHadAgreedToWhileAnotherIsDown(boolean restarts) {
    Story story = Story.of(5);
    story.network("ABCD E");
    long usn = story.save("A").change().originUsn();
    writeAndTrim(story, "A", "A", "A");
    setClocks(story, 3_600_000);
    story.seconds(70);
    assertThat(story.status("A").trimmedUsn()).isZero();

    story.server("A").setRoom(Room.NEARLY_FULL);
    story.save("B");
    if (restarts) {
      story.restart("A");
    }
    setClocks(story, 86_400_000);
    story.seconds(70);
    assertThat(story.status("A").trimmedUsn()).isGreaterThanOrEqualTo(usn);
    story.settle();
  }

  @Test
  void aFullServerTrimsWhatTheVotersHoldThoughADiscardedCloneIsListed() {
    Story story = Story.of(3, SHORT_RETENTION, FEW_LAYERS).withClones(1);
    story.server("D").dieForGood();
    long usn = fillA(story);
    story.save("B");

    story.seconds(10);

    assertThat(story.status("A").trimmedUsn()).isGreaterThanOrEqualTo(usn);
  }

  @Test
  void aFullServerKeepsWhatOnlyABareMajorityHolds() {
    Story story = Story.of(5, SHORT_RETENTION);
    story.network("AB CDE");
    long usn = fillA(story);
    story.save("C");
    story.network("ABC DE");
    story.seconds(10);
    assertThat(story.notices("A", Notice.RESEEDING)).as("it has the same journal").isZero();
    assertThat(story.status("A").trimmedUsn()).isLessThan(usn);
  }

  private static void setClocks(Story story, long aheadMillis) {
    story.cluster.world.machines().forEach(machine -> machine.setClockError(aheadMillis));
  }

  /** Returns the USN of a write that is followed by some segments. */
  private static long fillA(Story story) {
    story.seconds(4);
    long usn = story.write("A").change().originUsn();
    for (int i = 0; i < 10; i++) {
      story.write("A");
    }
    story.seconds(0.5);
    story.server("A").setRoom(Room.NEARLY_FULL);
    return usn;
  }

  /** Closes some segments at each server, and waits until the retention has passed. */
  private static void writeAndTrim(Story story, String... servers) {
    story.seconds(4);
    for (String server : servers) {
      for (int i = 0; i < 3; i++) {
        story.write(server);
      }
    }
    story.seconds(8);
  }
}
