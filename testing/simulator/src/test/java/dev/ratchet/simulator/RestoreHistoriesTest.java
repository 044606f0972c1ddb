package dev.ratchet.simulator;

import static dev.ratchet.simulator.Story.Setting.SHORT_RETENTION;
import static dev.ratchet.simulator.Story.Setting.SMALL_POOLS;
import static dev.ratchet.simulator.world.Damage.STORE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.model.RunId;
import dev.ratchet.replication.port.Notice;
import dev.ratchet.simulator.world.DiskImage;
import dev.ratchet.simulator.world.Fact;
import dev.ratchet.simulator.world.Machine;
import dev.ratchet.simulator.world.SimEdit;
import dev.ratchet.simulator.world.SimSession;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

/** Histories about restores of the whole directory, and about removed servers. */
class RestoreHistoriesTest {
  @Test
  void oldDisksDoNotUndoARestoreOfTheWholeDirectory() {
    Story story = Story.of(5);
    DiskImage backup = story.snapshot("A");
    Fact mistake = story.save("A");
    story.seconds(1);
    DiskImage oldB = story.snapshot("B");
    story.server("D").crash();
    story.server("E").crash();

    restoreWhole(story, backup, "ABC", story.cluster.world.random);
    story.server("D").start();
    story.server("E").start();
    story.revert("B", oldB);
    story.seconds(30);

    for (String old : List.of("B", "D", "E")) {
      assertThat(story.server(old).serving()).isFalse();
      assertThat(story.status(old).nextStep()).contains("not part of that restore");
      story.cluster.wipe(story.server(old));
    }
    story.settle();
    assertThat(story.server("E").entries().get(mistake.index())).isFalse();
  }

  @Test
  void serversThatServedThroughARestoreCloseWhenTheyMeetIt() {
    Story story = Story.of(5);
    DiskImage backup = story.snapshot("A");
    story.network("AB CDE");
    restoreWhole(story, backup, "AB", story.cluster.world.random);
    story.seconds(5);
    story.save("C");

    story.cluster.heal();
    story.seconds(30);

    for (String old : List.of("C", "D", "E")) {
      assertThat(story.server(old).serving()).as(old).isFalse();
    }
    story.save("B");
  }

  @Test
  void aSecondRestoreOfOneBackupKeepsOutTheDisksOfTheFirst() {
    Story story = Story.of(3);
    DiskImage backup = story.snapshot("A");
    restoreWhole(story, backup, "ABC", story.cluster.world.random);
    story.settle();
    story.save("C");
    story.server("C").crash();

    restoreWhole(story, backup, "AB", story.cluster.world.random);
    story.server("C").start();

    assertThat(story.staysAtGate("C")).isTrue();
    story.cluster.wipe(story.server("C"));
    story.settle();
  }

  @Test
  void twoRestoresThatBothServeCloseUntilAnOperatorChoosesOne() {
    for (String kept : List.of("AB", "CDE")) {
      Story story = Story.of(5, SHORT_RETENTION);
      DiskImage backup = story.snapshot("A");
      restoreWhole(story, backup, "ABCDE", story.cluster.world.random);
      story.settle();
      story.network("AB CDE");
      restoreWhole(story, backup, "AB", story.cluster.world.random);
      story.seconds(2);
      story.cluster.heal();
      story.seconds(30);
      story.restart("E");
      story.seconds(10);
      for (String server : List.of("A", "B", "C", "D", "E")) {
        assertThat(story.server(server).serving()).as(server).isFalse();
        assertThat(story.status(server).nextStep()).endsWith("ratchet reopen --server NAME");
      }

      String chosen = kept.substring(1, 2);
      story.server(chosen).reopen();
      story.seconds(30);
      story.restart(chosen);
      story.seconds(10);
      for (String server : List.of("A", "B", "C", "D", "E")) {
        assertThat(story.server(server).serving()).as(server).isEqualTo(kept.contains(server));
      }
      story.save(chosen);
    }
  }

  @Test
  void aServerThatMetTheRivalAtItsGateOpensWhenItsOwnRestoreIsChosen() {
    Story story = Story.of(5);
    DiskImage backup = story.snapshot("A");
    restoreWhole(story, backup, "ABCDE", story.cluster.world.random);
    story.settle();
    story.network("AB CDE");
    restoreWhole(story, backup, "AB", story.cluster.world.random);
    story.seconds(2);
    story.server("E").crash();
    story.network("ABE CD");
    story.server("E").start();
    story.seconds(10);
    assertThat(story.status("E").nextStep()).contains("not part of that restore");
    story.save("B");

    story.cluster.heal();
    story.seconds(30);
    story.server("C").reopen();
    story.seconds(30);

    story.save("E");
  }

  @Test
  void aRestoreClosesTheEpochOfItsBackupThoughThatServesAndTheJournalIsTrimmed() {
    Story story = Story.of(5, SHORT_RETENTION);
    restoreWhole(story, story.snapshot("A"), "ABCDE", story.cluster.world.random);
    story.settle();
    story.network("AB CDE");
    restoreWhole(story, story.snapshot("A"), "AB", story.cluster.world.random);
    story.seconds(15);
    List.of("A", "B").forEach(story::restart);
    story.cluster.heal();
    story.seconds(30);

    for (String old : List.of("C", "D", "E")) {
      assertThat(story.server(old).serving()).as(old).isFalse();
    }
    story.save("B");
  }

  @Test
  void aRestoreFollowsTheEpochOfItsBackupWhateverItsClocksSay() {
    Story story = Story.of(3);
    restoreWhole(story, story.snapshot("A"), "ABC", story.cluster.world.random);
    story.settle();
    DiskImage backup = story.snapshot("A");
    story.server("C").crash();

    List.of("A", "B").forEach(server -> story.server(server).setClockError(-86_400_000));
    restoreWhole(story, backup, "AB", story.cluster.world.random);
    story.server("C").start();

    assertThat(story.staysAtGate("C")).isTrue();
    story.save("B");
  }

  @Test
  void anOldDiskThatIsDamagedAddsNothingToItsCopy() {
    Story story = Story.of(3);
    DiskImage backup = story.snapshot("A");
    Fact mistake = story.save("C");
    story.seconds(2);
    story.network("AB");
    restoreWhole(story, backup, "AB", story.cluster.world.random);

    story.server("C").findDamage(EnumSet.of(STORE), 0);
    story.server("C").start();
    story.cluster.heal();
    story.seconds(20);

    assertThat(story.notices("C", Notice.RESEEDING)).isPositive();
    assertThat(story.server("A").held().get(mistake.index())).isFalse();
    story.cluster.wipe(story.server("C"));
    story.settle();
  }

  @Test
  void aRestoredDiskThatIsDamagedTakesNoCopyOfTheOldEpoch() {
    Story story = Story.of(5);
    DiskImage backup = story.snapshot("A");
    for (int i = 0; i < 200; i++) {
      story.save("C");
    }
    story.seconds(2);
    DiskImage oldC = story.snapshot("C");
    story.network("AB");
    restoreWhole(story, backup, "AB", story.cluster.world.random);
    story.server("A").holdBackFlushes();
    story.until(story.server("A")::serving);

    story.network("AC B");
    story.server("A").findDamage(EnumSet.of(STORE), 0);
    story.revert("C", oldC);
    story.seconds(20);

    assertThat(story.notices("A", Notice.RESEEDING)).isPositive();
    assertThat(story.server("A").awaitsRepair()).isTrue();
  }

  @Test
  void theEpochOutlastsTrimsAndRestarts() {
    Story story = Story.of(3, SHORT_RETENTION);
    DiskImage oldC = story.snapshot("C");
    restoreWhole(story, story.snapshot("A"), "ABC", story.cluster.world.random);
    story.settle();
    Fact write = story.save("A");
    story.seconds(10);
    assertThat(story.status("A").trimmedUsn()).isGreaterThan(oldC.lastUsn() + 1);
    List.of("A", "B").forEach(story::restart);

    story.revert("C", oldC);

    assertThat(story.staysAtGate("C")).isTrue();
    assertThat(story.shows("B", write)).isTrue();
  }

  @Test
  void numbersGivenOutAfterTheBackupAreSkippedEvenIfTheWindowStays() {
    Story story = Story.of(3, SMALL_POOLS);
    DiskImage backup = story.snapshot("A");
    addMany(story);
    SplittableRandom usual = story.cluster.world.random;

    restoreWhole(
        story,
        backup,
        "ABC",
        new RandomGenerator() {
          @Override
          public long nextLong() {
            return usual.nextLong();
          }

          @Override
          public int nextInt(int bound) {
            return 0;
          }
        });

    addMany(story);
  }

  @Test
  void twoRestoresOfOneBackupDrawFromDifferentWindows() {
    Story story = Story.of(3, SMALL_POOLS);
    DiskImage backup = story.snapshot("A");
    for (int restores = 0; restores < 2; restores++) {
      restoreWhole(story, backup, "ABC", story.cluster.world.random);
      addMany(story);
    }
  }

  @Test
  void aRemovedServerStaysOutOfARestoredCluster() {
    Story story = Story.of(4);
    story.server("D").crash();
    story.server("A").declareGone("s3");
    story.seconds(1);
    restoreWhole(story, story.snapshot("A"), "ABC", story.cluster.world.random);

    story.cluster.wipe(story.server("D"));
    assertThat(story.staysAtGate("D")).isTrue();
    assertThat(story.status("D").nextStep()).endsWith("ratchet readmit s3");
    story.server("C").readmit("s3");

    story.settle();
  }

  @Test
  void aRemovedServerGivesNothingToTheOthers() {
    Story story = Story.of(5);
    story.network("ABCD");
    story.server("A").declareGone("s4");
    story.seconds(1);
    story.cluster.heal();
    story.seconds(30);

    assertThat(story.hasLink("A", "E") || story.server("E").serving()).isFalse();
  }

  @Test
  void aPeerThatMissedAReadmissionDoesNotCloseTheServerAgain() {
    Story story = Story.of(5);
    story.server("E").crash();
    story.server("A").declareGone("s4");
    story.seconds(1);
    story.server("D").crash();
    story.server("A").readmit("s4");
    story.server("E").start();
    story.until(story.server("E")::serving);
    story.seconds(5);
    RunId run = story.status("E").run();

    story.network("ABCE DE");
    story.server("D").start();
    story.seconds(15);

    assertThat(story.status("E").run()).isEqualTo(run);
    story.settle();
  }

  /** The first of the servers gets the backup, and the others start empty. */
  static void restoreWhole(Story story, DiskImage backup, String servers, RandomGenerator random) {
    List<Machine> machines = Arrays.stream(servers.split("")).map(story::server).toList();
    machines.forEach(machine -> machine.replaceDisk(new DiskImage()));
    machines.getFirst().restoreWhole(backup, random);
    machines.forEach(Machine::start);
    story.until(() -> machines.stream().allMatch(Machine::serving));
  }

  private static void addMany(Story story) {
    for (int i = 0; i < 400; i++) {
      story.save("B", new SimSession(), SimEdit.Kind.ADD);
    }
  }
}
