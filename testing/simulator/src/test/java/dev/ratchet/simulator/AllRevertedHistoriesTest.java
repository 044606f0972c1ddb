package dev.ratchet.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.replication.port.Notice;
import dev.ratchet.simulator.world.Damage;
import dev.ratchet.simulator.world.DiskImage;
import dev.ratchet.simulator.world.Fact;
import dev.ratchet.simulator.world.Machine;
import dev.ratchet.simulator.world.SimEdit;
import dev.ratchet.simulator.world.SimSession;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Servers that were all reverted do not open on each other's word. */
class AllRevertedHistoriesTest {
  @Test
  void aRevertOfEveryServerWaitsForAnOperator() {
    Story story = Story.of(3);
    story.seconds(2);
    revertAllAfterAWrite(story);
    story.seconds(20);
    story.restart("B");
    story.cluster.launch("site0", new DiskImage());
    story.seconds(20);

    assertThat(story.cluster.living()).noneMatch(Machine::serving);
    assertThat(story.status("B").nextStep()).endsWith("run: ratchet reopen");

    story.server("B").reopen();
    story.until(() -> story.cluster.living().stream().allMatch(Machine::serving));
    story.save("A");
  }

  @Test
  void aSessionGoesWithWhatTheOperatorGivesUp() {
    Story story = Story.of(3);
    Map<Machine, DiskImage> snapshots = snapshots(story);
    SimSession session = story.cluster.newSession();
    story.save("A", session, SimEdit.Kind.MODIFY);
    story.settle();

    snapshots.forEach(story.cluster::revert);
    story.settle();

    assertThat(session.issuer()).isNull();
  }

  @Test
  void copiesThatArePutBackOnEveryServerUnderTheSameTokensWaitForAnOperator() {
    Story story = Story.of(3);
    Map<Machine, DiskImage> snapshots = snapshots(story);
    story.save("A");
    snapshots.forEach((machine, disk) -> machine.replaceDisk(disk.copyFiles()));
    snapshots.keySet().forEach(Machine::start);
    assertWaitsForAnOperator(story);
    story.server("A").reopen();
    story.until(() -> story.cluster.living().stream().allMatch(Machine::serving));
  }

  @Test
  void aReopenBeforeTheGateAsksForItCountsForNothing() {
    Story story = Story.of(3);
    story.network("A B C");
    story.cluster.living().forEach(Machine::changeToken);
    story.seconds(2);
    story.cluster.living().forEach(Machine::reopen);
    story.seconds(1);

    story.cluster.heal();

    assertThat(story.staysAtGate("A")).isTrue();
  }

  @Test
  void aSiteThatIsRevertedToBeforeTheSecondOneJoinedOpensOnceThatIsHeard() {
    revertToBeforeTheSecondSite(false);
  }

  @Test
  void aRevertedSiteWaitsForTheSecondOneThoughAServerIsRepaired() {
    revertToBeforeTheSecondSite(true);
  }

  private static void revertToBeforeTheSecondSite(boolean damaged) {
    Story story = Story.of(3);
    Map<Machine, DiskImage> snapshots = snapshots(story);
    for (int i = 0; i < 3; i++) {
      story.cluster.launch("south", new DiskImage());
      story.settle();
    }
    story.seconds(20);
    Fact write = story.save("A");
    snapshots.keySet().forEach(server -> story.cluster.reads.expect(server, write));

    story.network("ABC DEF");
    snapshots.forEach(story.cluster::revert);
    if (damaged) {
      story.server("A").findDamage(EnumSet.of(Damage.STORE), 0);
    }
    assertThat(story.staysAtGate("A")).isTrue();

    story.cluster.heal();
    story.until(story.server("A")::serving);
    story.settle();
  }

  @Test
  void oneServerThatKeptItsDiskOpensTheOthers() {
    Story story = Story.of(3);
    Map<Machine, DiskImage> snapshots = snapshots(story);
    story.server("C").losePower();
    snapshots.remove(story.server("C"));

    snapshots.forEach(story.cluster::revert);
    story.server("C").start();

    assertThat(story.staysAtGate("A")).isFalse();
  }

  @Test
  void aRepairThatKeptEveryChangeOpensARevertedMate() {
    Story story = Story.of(2);
    DiskImage oldB = story.snapshot("B");
    Fact write = story.save("A");

    repairFromRevertedMate(story, oldB);

    assertThat(story.staysAtGate("A")).isFalse();
    story.until(story.server("B")::serving);
    assertThat(story.shows("B", write)).isTrue();
  }

  @Test
  void aRepairDoesNotHideARevert() {
    Story story = Story.of(2);
    DiskImage oldA = story.snapshot("A");
    DiskImage oldB = story.snapshot("B");
    story.save("A");
    story.network("A B");
    story.revert("A", oldA);
    story.seconds(1);

    repairFromRevertedMate(story, oldB);

    assertWaitsForAnOperator(story);
  }

  @Test
  void aRepairDoesNotHideATokenThatChangedBeforeAnyStartSawIt() {
    Story story = Story.of(2);
    DiskImage oldB = story.snapshot("B");
    story.server("A").losePower();
    story.server("A").changeToken();

    repairFromRevertedMate(story, oldB);

    assertWaitsForAnOperator(story);
  }

  @Test
  void aRepairDoesNotHideThatTheFilesWereACopy() {
    Story story = Story.of(2);
    DiskImage oldB = story.snapshot("B");
    story.network("A B");
    story.server("A").replaceDisk(story.snapshot("A").copyFiles());

    repairFromRevertedMate(story, oldB);

    assertWaitsForAnOperator(story);
  }

  @Test
  void aRepairThatGaveUpChangesOpensNoRevertedMate() {
    Story story = Story.of(2);
    story.seconds(4);
    story.warm("A");
    DiskImage oldB = story.snapshot("B");
    story.stall("A", "B");
    for (int i = 0; i < 20; i++) {
      story.send("A", SimEdit.Kind.MODIFY);
      story.seconds(0.002);
    }
    story.network("A B");
    story.server("A").losePower();
    story.server("A").findDamage(EnumSet.of(Damage.JOURNAL, Damage.STORE), 0.99);
    story.cluster.heal();
    story.until(() -> !story.server("A").awaitsRepair());

    story.revert("B", oldB);

    assertWaitsForAnOperator(story);
  }

  @Test
  void aSoundServerThatFellBehindATrimOpensARevertedMate() {
    Story story = Story.of(3, Story.Setting.SHORT_RETENTION);
    story.server("A").losePower();
    long behind = story.snapshot("A").lastUsn();
    story.save("B");
    story.until(
        () -> story.status("B").trimmedUsn() > behind && story.status("C").trimmedUsn() > behind);
    story.seconds(2);
    story.revert("B", story.snapshot("B"));
    story.revert("C", story.snapshot("C"));

    story.server("A").start();

    story.until(() -> story.cluster.living().stream().allMatch(Machine::serving));
    assertThat(story.notices("A", Notice.FETCHING)).isPositive();
  }

  private static void repairFromRevertedMate(Story story, DiskImage oldB) {
    story.server("B").losePower();
    story.server("A").findDamage(EnumSet.of(Damage.STORE), 0);
    story.revert("B", oldB);
    story.cluster.heal();
    story.until(() -> !story.server("A").awaitsRepair());
  }

  private static void assertWaitsForAnOperator(Story story) {
    story.seconds(20);
    assertThat(story.cluster.living()).noneMatch(Machine::serving);
    assertThat(story.status("A").nextStep()).endsWith("run: ratchet reopen");
  }

  private static void revertAllAfterAWrite(Story story) {
    Map<Machine, DiskImage> snapshots = snapshots(story);
    story.save("A");
    snapshots.forEach(story.cluster::revert);
  }

  private static Map<Machine, DiskImage> snapshots(Story story) {
    Map<Machine, DiskImage> snapshots = new LinkedHashMap<>();
    story.cluster.living().forEach(machine -> snapshots.put(machine, machine.snapshotDisk()));
    return snapshots;
  }
}
