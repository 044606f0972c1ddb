package dev.ratchet.simulator;

import static dev.ratchet.simulator.world.SimEdit.Kind.CONDITIONAL;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.replication.port.Notice;
import dev.ratchet.simulator.check.OperatorsPrevail;
import dev.ratchet.simulator.world.Damage;
import dev.ratchet.simulator.world.DiskImage;
import dev.ratchet.simulator.world.Fact;
import dev.ratchet.simulator.world.Machine;
import dev.ratchet.simulator.world.SimRequest;
import dev.ratchet.simulator.world.SimSession;
import java.util.BitSet;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** All servers go back to Monday and are reopened. Disks from before that then return. */
class ReopenHistoriesTest {
  private Story story;
  private Map<Machine, DiskImage> monday;
  private DiskImage friday;
  private BitSet givenUp;

  @Test
  void aDiskFromTheHistoryThatWasGivenUpStaysClosed() {
    giveUpAWeek(Story.of(3));
    story.revert("B", friday);

    assertStaysOut("B");
  }

  @Test
  void nobodyTriesToCopyItAfterBothHistoriesWereTrimmed() {
    giveUpAWeek(Story.of(3, Story.Setting.SHORT_RETENTION, Story.Setting.FEW_LAYERS));
    story.until(() -> story.status("A").trimmedUsn() > monday.get(story.server("A")).lastUsn());
    long copies = story.notices("A", Notice.RESEEDING);
    story.revert("B", friday);

    assertStaysOut("B");
    assertThat(story.notices("A", Notice.RESEEDING)).isEqualTo(copies);
  }

  @Test
  void aCloneOfItStaysClosedToo() {
    giveUpAWeek(Story.of(3));
    story.cluster.launch("site0", friday);

    assertStaysOut("D");
  }

  @Test
  void aSecondReopenOfTheSameSnapshotsGivesUpTheFirst() {
    giveUpAWeek(Story.of(3));
    giveUpAWeek(monday);
    story.revert("B", friday);

    assertStaysOut("B");
  }

  @Test
  void anEmptyDiskIsNotFilledFromIt() {
    giveUpAWeek(Story.of(5));
    story.revert("B", friday);
    story.network("BD DE");
    story.cluster.wipe(story.server("D"));
    story.until(() -> story.hasLink("D", "E"));
    story.stall("E", "D");
    story.seconds(10);
    OperatorsPrevail.requireWithout(givenUp, List.of(story.server("D")));
    story.cluster.heal();

    assertStaysOut("B");
  }

  @Test
  void aDiskFromMondayDoesNotPassItsChangesOn() {
    giveUpAWeek(Story.of(5));
    story.network("ACDE");
    story.revert("B", friday);
    story.revert("C", monday.get(story.server("C")));
    story.until(() -> story.status("C").lastUsn() > monday.get(story.server("C")).lastUsn());
    story.cluster.heal();

    assertStaysOut("B");
  }

  @Test
  void aRepairOfSuchADiskBringsNothingBack() {
    giveUpAWeek(Story.of(3));
    story.network("AC");
    story.revert("B", friday);
    story.seconds(1);
    story.server("B").findDamage(EnumSet.of(Damage.STORE), 0);
    story.cluster.heal();
    story.seconds(20);

    OperatorsPrevail.requireWithout(givenUp, List.of(story.server("A"), story.server("C")));
    assertThat(story.server("B").awaitsRepair()).isTrue();
  }

  @Test
  void aDiskFromMondayComesBackWithoutACopy() {
    giveUpAWeek(Story.of(3));
    Fact write = story.save("A");
    story.revert("B", monday.get(story.server("B")));

    story.until(() -> story.shows("B", write));
    assertThat(story.notices("B", Notice.RESEEDING)).isZero();
  }

  @Test
  void aSiteThatWasOnlyCutOffBringsItsSavedWritesBack() {
    Fact write = revertToBeforeASecondSite();
    story.server("A").reopen();
    story.until(story.server("A")::serving);
    story.cluster.heal();

    story.until(() -> story.shows("A", write) && story.shows("D", write));
  }

  @Test
  void aLaterSnapshotThatIsBeingPulledIsNotGivenUp() {
    Fact write = revertToBeforeASecondSite();
    List.of("D", "E").forEach(server -> story.revert(server, story.snapshot(server)));
    story.network("ABC AD DE");
    story.until(() -> story.status("A").backlog() > 0);
    story.server("A").reopen();
    story.cluster.heal();

    story.until(() -> story.shows("A", write) && story.shows("D", write));
  }

  @Test
  void anIntentOnMondaysDisksIsMadeAndNothingElse() {
    story = Story.of(3);
    story.save("A", new SimSession(), CONDITIONAL);
    SimRequest write = story.send("A", CONDITIONAL);
    story.until(write::stamped);
    Map<Machine, DiskImage> underWay = snapshots();
    story.until(write::succeeded);
    giveUpAWeek(underWay);
    OperatorsPrevail.requireWithout(givenUp, story.cluster.living());

    story.seconds(10);

    assertThat(story.shows("A", write.fact())).isTrue();
    OperatorsPrevail.requireWithout(givenUp, story.cluster.living());
  }

  private Fact revertToBeforeASecondSite() {
    story = Story.of(3, Story.Setting.SMALL_BACKLOGS);
    monday = snapshots();
    for (int i = 0; i < 2; i++) {
      story.until(story.cluster.launch("south", new DiskImage())::serving);
      story.seconds(2);
    }
    Fact write = story.save("D");
    story.network("ABC DE");
    monday.forEach(story.cluster::revert);
    story.until(() -> story.status("A").nextStep().endsWith("ratchet reopen"));
    return write;
  }

  private void giveUpAWeek(Story begun) {
    story = begun;
    giveUpAWeek(snapshots());
  }

  private void giveUpAWeek(Map<Machine, DiskImage> snapshots) {
    monday = snapshots;
    for (String server : List.of("A", "B", "C", "A", "B", "C")) {
      story.server(server).changeToken();
      story.settle();
    }
    friday = story.snapshot("B");
    givenUp = (BitSet) story.server("B").held().clone();
    monday.forEach(story.cluster::revert);
    story.seconds(5);
    story.server("A").reopen();
    story.until(() -> story.cluster.living().stream().allMatch(Machine::serving));
    story.settle();
    OperatorsPrevail.spareHeld(givenUp, List.of(story.server("A")), story.cluster.world.facts);
  }

  /** The others go on untouched, and take the server back once its disk is empty. */
  private void assertStaysOut(String server) {
    long identities = story.notices("A", Notice.REIDENTIFIED);
    story.seconds(30);
    OperatorsPrevail.requireWithout(givenUp, List.of(story.server("A"), story.server("C")));
    assertThat(story.server(server).serving()).isFalse();
    assertThat(story.status(server).nextStep()).contains("move its data directory aside");
    story.save("A");

    story.cluster.wipe(story.server(server));
    story.settle();
    story.restart("A");
    story.settle();
    OperatorsPrevail.requireWithout(givenUp, story.cluster.living());
    assertThat(story.notices("A", Notice.REIDENTIFIED)).isEqualTo(identities);
  }

  private Map<Machine, DiskImage> snapshots() {
    Map<Machine, DiskImage> snapshots = new LinkedHashMap<>();
    story.cluster.living().forEach(machine -> snapshots.put(machine, machine.snapshotDisk()));
    return snapshots;
  }
}
