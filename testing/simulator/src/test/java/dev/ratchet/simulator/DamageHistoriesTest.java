package dev.ratchet.simulator;

import static dev.ratchet.simulator.Story.Setting.SHORT_RETENTION;
import static dev.ratchet.simulator.world.Damage.JOURNAL;
import static dev.ratchet.simulator.world.Damage.STORE;
import static dev.ratchet.simulator.world.Damage.SUMMARY;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.replication.port.Notice;
import dev.ratchet.simulator.world.Damage;
import dev.ratchet.simulator.world.DiskImage;
import dev.ratchet.simulator.world.Fact;
import dev.ratchet.simulator.world.Machine;
import dev.ratchet.simulator.world.SimEdit;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** Histories in which a server finds its files damaged. */
class DamageHistoriesTest {
  @Test
  void aSoundStoreOutlivesItsJournalAndSeedsAPeerThatIsBehind() {
    Story story = Story.of(2);
    DiskImage oldB = story.snapshot("B");
    List<Fact> writes = saveAndStore(story, "A");
    UUID id = story.status("A").identity().invocationId();
    story.server("B").losePower();
    story.server("A").findDamage(EnumSet.of(JOURNAL), 0.7);
    story.revert("B", oldB);
    story.settle();
    assertThat(writes).allMatch(write -> story.shows("A", write) && story.shows("B", write));
    assertThat(story.notices("A", Notice.RESEEDING)).isZero();
    assertThat(story.notices("B", Notice.FETCHING)).isPositive();
    assertThat(story.status("A").identity().invocationId()).isEqualTo(id);
  }

  @Test
  void theStatusTellsOfTheDamageWhileACopyIsFetched() {
    Story story = Story.of(3);
    story.server("A").findDamage(EnumSet.of(STORE), 0);
    story.cluster.heal();
    story.until(() -> story.notices("A", Notice.RESEEDING) > 0);
    assertThat(story.status("A").nextStep())
        .startsWith("The data is damaged")
        .contains("Copying the directory");
  }

  @Test
  void aSoundJournalGivesTheCopyWhatOnlyItHolds() {
    Story story = Story.of(2);
    DiskImage oldB = story.snapshot("B");
    List<Fact> writes = saveAndStore(story, "A");
    story.server("B").losePower();
    story.server("A").findDamage(EnumSet.of(STORE), 0);
    story.revert("B", oldB);
    story.settle();
    assertThat(writes).allMatch(write -> story.shows("A", write) && story.shows("B", write));
  }

  @Test
  void aJournalIsKeptPastItsDamageEvenWithoutASummary() {
    Story story = Story.of(2);
    saveAndStore(story, "A");
    DiskImage oldB = story.snapshot("B");
    Fact write = story.save("A");
    story.server("B").losePower();
    story.server("A").findDamage(EnumSet.of(JOURNAL, SUMMARY), 0.3);
    story.revert("B", oldB);
    story.settle();
    assertThat(story.shows("B", write)).isTrue();
  }

  @Test
  void aDamagedChangeThatWasNeverSavedHoldsUpNoRepair() {
    Story story = Story.of(3);
    story.seconds(4);
    story.warm("A");
    story.stall("A", "B");
    story.stall("A", "C");
    for (int i = 0; i < 100; i++) {
      story.send("A", SimEdit.Kind.MODIFY);
      story.seconds(0.002);
    }
    story.server("A").losePower();
    story.server("A").findDamage(EnumSet.of(JOURNAL), 0.8);
    story.settle();
    assertThat(story.notices("A", Notice.RESEEDING)).isPositive();
  }

  @Test
  void whatWasAppliedOnlyBehindTheGateHoldsUpNoRepair() {
    Story story = Story.of(3);
    story.seconds(4);
    story.warm("A");
    story.stall("A", "B");
    story.stall("A", "C");
    for (int i = 0; i < 100; i++) {
      story.send("A", SimEdit.Kind.MODIFY);
      story.seconds(0.0001);
    }
    story.seconds(0.1);
    story.network("A BC");
    story.restart("A");
    story.network("AB BC");
    story.until(() -> story.status("A").knowsTime());
    story.network("A BC");
    story.seconds(3);
    assertThat(story.status("B").lastUsn()).isLessThan(100);
    assertThat(story.status("A").appliedUsn()).isGreaterThan(100);
    story.server("A").findDamage(EnumSet.of(JOURNAL, SUMMARY), 0.8);
    story.settle();
    assertThat(story.notices("A", Notice.RESEEDING)).isPositive();
  }

  @Test
  void aSourceThatHasMoreChangesButNotTheseIsRefused() {
    Story story = Story.of(5);
    story.network("AB CDE");
    List<Fact> writes = saveAndStore(story, "A");
    saveAndStore(story, "D");
    saveAndStore(story, "D");
    story.network("ACDE B");
    story.server("A").findDamage(EnumSet.of(JOURNAL, STORE), 0.9);
    story.seconds(10);
    assertThat(story.server("A").awaitsRepair()).isTrue();
    story.settle();
    assertThat(writes).allMatch(write -> story.shows("A", write));
  }

  @Test
  void savedWritesThatTheStoreHadYetToFlushAreNotGivenUp() {
    Story story = Story.of(2);
    DiskImage oldB = story.snapshot("B");
    story.server("A").holdBackFlushes();
    saveAndStore(story, "A");
    story.server("B").losePower();
    story.server("A").findDamage(EnumSet.of(JOURNAL), 0.5);
    story.revert("B", oldB);
    story.seconds(10);
    assertThat(story.server("A").awaitsRepair()).isTrue();
  }

  @Test
  void unflushedWritesAreNotGivenUpForASourceWithMoreOfOthers() {
    Story story = Story.of(5);
    story.seconds(4);
    DiskImage oldB = story.snapshot("B");
    story.server("A").holdBackFlushes();
    story.network("AB CDE");
    saveAndStore(story, "A");
    saveAndStore(story, "D");
    saveAndStore(story, "D");
    story.server("B").losePower();
    story.server("A").findDamage(EnumSet.of(JOURNAL), 0.9);
    story.revert("B", oldB);
    story.cluster.heal();
    story.seconds(20);
    assertThat(story.server("A").awaitsRepair()).isTrue();
  }

  @Test
  void aRepairAndAWitnessWithANewTokenThatWaitForEachOtherNameOneCommand() {
    Story story = Story.of(3);
    story.seconds(4);
    story.warm("A");
    Fact write = story.save("A");
    story.stall("A", "B");
    story.stall("A", "C");
    for (int i = 0; i < 20; i++) {
      story.send("A", SimEdit.Kind.MODIFY);
      story.seconds(0.002);
    }
    story.network("A BC");
    story.server("A").losePower();
    story.server("B").changeToken();
    story.seconds(1);
    story.server("A").findDamage(EnumSet.of(JOURNAL, STORE), 0.99);
    story.cluster.heal();
    story.until(() -> story.status("A").nextStep().endsWith("run: ratchet reopen"));
    assertThat(story.staysAtGate("A")).isTrue();
    story.server("A").reopen();
    story.until(() -> story.shows("A", write) && story.shows("B", write));
  }

  @Test
  void witnessesThatOnlyLackATokenSourceHoldUpNoRepair() {
    Story story = Story.of(3);
    Fact write = cutPowerUnderLoadOfA(story);
    for (String witness : List.of("B", "C")) {
      story.server(witness).distrustDisk();
    }

    story.server("A").findDamage(EnumSet.of(JOURNAL, STORE), 0.99);
    story.cluster.living().forEach(Machine::start);

    story.until(() -> story.shows("A", write) && story.shows("B", write));
  }

  @Test
  void aDiskThatLostTheMarkOfAnOldReopenWithItsSummaryIsRepaired() {
    Story story = Story.of(3, SHORT_RETENTION);
    story.cluster.living().forEach(Machine::changeToken);
    story.seconds(5);
    story.cluster.living().forEach(Machine::reopen);
    story.settle();
    saveAndStore(story, "A");
    story.seconds(8);
    Fact write = cutPowerUnderLoadOfA(story);

    story.server("A").changeToken();
    story.server("A").findDamage(EnumSet.of(SUMMARY), 0);
    story.cluster.living().forEach(Machine::start);

    story.until(() -> story.shows("A", write));
  }

  /** Only A has the last writes, which are not saved. Returns the one before those. */
  private static Fact cutPowerUnderLoadOfA(Story story) {
    story.seconds(4);
    story.warm("A");
    Fact write = story.save("A");
    story.stall("A", "B");
    story.stall("A", "C");
    for (int i = 0; i < 20; i++) {
      story.send("A", SimEdit.Kind.MODIFY);
      story.seconds(0.002);
    }
    story.network("A BC");
    story.cluster.living().forEach(Machine::losePower);
    story.cluster.heal();
    return write;
  }

  @Test
  void aCopyThatHoldsTheWholeJournalNeedsNoWordOfAWitness() {
    Story story = Story.of(3);
    story.seconds(4);
    story.server("A").holdBackFlushes();
    List<Fact> writes = new ArrayList<>(saveAndStore(story, "B"));
    for (int i = 0; i < 50; i++) {
      story.send("B", SimEdit.Kind.MODIFY);
      story.send("C", SimEdit.Kind.MODIFY);
    }
    story.seconds(2);
    story.server("A").findDamage(EnumSet.of(JOURNAL), 0.99);
    story.revert("B", story.snapshot("B"));
    story.seconds(20);
    assertThat(writes).allMatch(write -> story.shows("A", write));
  }

  @Test
  void aDiskWithoutItsSummaryAndAWitnessWithANewTokenDoNotWaitForEachOther() {
    Story story = Story.of(3, SHORT_RETENTION);
    List<Fact> writes = saveAndStore(story, "A");
    story.until(() -> story.status("A").trimmedUsn() == story.status("A").lastUsn());
    story.seconds(2);
    story.server("A").findDamage(EnumSet.of(STORE, SUMMARY), 0);
    story.server("B").changeToken();
    story.restart("B");
    story.seconds(20);
    assertThat(writes).allMatch(write -> story.shows("A", write) && story.shows("B", write));
  }

  @Test
  void theSummaryThatCameWithACopyProvesNothingOfWhatFollowedIt() {
    for (double place = 0.5; place < 1; place += 0.01) {
      Story story = Story.of(5, SHORT_RETENTION);
      story.seconds(4);
      story.cluster.wipe(story.server("A"));
      story.until(story.server("A")::serving);
      story.seconds(0.2);
      story.network("AE BCD");
      story.server("A").holdBackFlushes();
      story.strand("A");
      story.strand("E");
      story.strand("E");
      for (int i = 0; i < 10; i++) {
        story.save("B");
      }
      story.network("ABCD E");
      story.server("A").findDamage(EnumSet.of(JOURNAL, STORE), place);
      story.seconds(2);
      story.settle();
    }
  }

  @Test
  void aRepairNamesTheDeadWitnessThatItWaitsFor() {
    Story story = Story.of(5);
    story.seconds(4);
    story.server("A").holdBackFlushes();
    story.warm("A");
    List.of("B", "C", "D", "E").forEach(server -> story.stall("A", server));
    for (int i = 0; i < 20; i++) {
      story.send("A", SimEdit.Kind.MODIFY);
      story.seconds(0.002);
    }
    story.network("A BCDE");
    story.server("B").dieForGood();
    story.server("A").losePower();
    story.server("A").findDamage(EnumSet.of(JOURNAL), 0.99);
    story.cluster.heal();
    story.seconds(10);
    String witness = story.server("B").address();
    assertThat(story.status("A").waitingFor()).containsExactly(witness);
    assertThat(story.status("A").nextStep()).contains(witness);

    story.server("C").declareGone(witness);
    story.until(story.server("A")::serving);
  }

  @Test
  void whatWasTrimmedIsNotGivenUpForAnOldImage() {
    Story story = Story.of(2, SHORT_RETENTION);
    DiskImage oldB = story.snapshot("B");
    List<Fact> writes = saveAndStore(story, "A");
    story.until(() -> story.status("A").trimmedUsn() > writes.getFirst().change().originUsn());
    story.seconds(1);
    DiskImage newB = story.snapshot("B");
    story.server("A").findDamage(EnumSet.of(STORE), 0);
    story.revert("B", oldB);
    story.seconds(10);
    assertThat(story.status("A").nextStep()).contains("The data is damaged");
    story.revert("B", newB);
    story.settle();
    assertThat(writes).allMatch(write -> story.shows("A", write));
  }

  @Test
  void allServersAreDamagedAtOnceAndLosePowerWhileTheyRepair() {
    for (int steps = 0; steps < 400; steps += 20) {
      Story story = Story.of(3);
      List<Fact> writes = saveAndStore(story, "A");
      story.server("A").findDamage(EnumSet.of(STORE), 0);
      story.server("B").findDamage(EnumSet.of(JOURNAL), 0.5);
      story.server("C").findDamage(EnumSet.of(JOURNAL, SUMMARY), 0.2);
      for (int i = 0; i < steps; i++) {
        story.cluster.world.scheduler.step(Long.MAX_VALUE);
      }
      story.cluster.world.machines().forEach(Machine::losePower);
      story.settle();
      assertThat(writes).allMatch(write -> story.shows("A", write) && story.shows("C", write));
    }
  }

  @Test
  void aFreshCopyThatIsDamagedAndAWitnessWithANewTokenDoNotWaitForEachOther() {
    for (Set<Damage> damage : List.of(EnumSet.of(JOURNAL), EnumSet.of(JOURNAL, SUMMARY))) {
      Story story = Story.of(3);
      Fact write = story.save("B");
      story.cluster.wipe(story.server("A"));
      story.until(() -> story.server("A").replica() != null && story.status("A").lastUsn() > 0);
      story.server("A").findDamage(damage, 0.999);
      story.server("B").changeToken();
      story.restart("B");
      story.seconds(10);
      assertThat(story.shows("A", write) && story.shows("B", write)).isTrue();
    }
  }

  /** Saves writes, and waits until the store has flushed them. */
  private static List<Fact> saveAndStore(Story story, String server) {
    story.seconds(4);
    List<Fact> writes = new ArrayList<>();
    while (writes.size() < 100) {
      writes.add(story.write(server));
    }
    story.seconds(2);
    return writes;
  }
}
