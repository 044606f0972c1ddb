package dev.ratchet.simulator;

import static dev.ratchet.simulator.Story.Setting.IMPATIENT_VOTERS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.model.Write.Outcome;
import dev.ratchet.replication.wire.Message;
import dev.ratchet.simulator.world.DiskImage;
import dev.ratchet.simulator.world.Fact;
import dev.ratchet.simulator.world.Room;
import dev.ratchet.simulator.world.SimEdit;
import dev.ratchet.simulator.world.SimRequest;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** Histories that break simpler rules for witness lists and the gate. */
class GateHistoriesTest {
  @Test
  void anAnswerIsACompletedPullSoALostAnswererHoldsNobodyUp() {
    Story story = Story.of(3);
    DiskImage oldC = story.snapshot("C");
    story.stall("C", "A");
    story.stall("C", "B");
    SimRequest unconfirmed = story.send("C", SimEdit.Kind.MODIFY);
    story.seconds(0.1);
    story.network("B");
    story.restart("A");
    story.network("AC");
    AtomicBoolean replied = new AtomicBoolean();
    story.cluster.world.wires.tap(
        (_, _, message, _) -> replied.compareAndSet(false, message instanceof Message.Reply));
    story.until(replied::get);
    story.seconds(0.0003);

    story.network("AB");
    story.revert("C", oldC);

    assertThat(story.staysAtGate("A")).isFalse();
    assertThat(unconfirmed.succeeded()).isFalse();
    story.settle();
  }

  @Test
  void aReplyIsNoAnswerUntilItsChangesArePulled() {
    Story story = Story.of(3);
    DiskImage oldA = story.snapshot("A");
    story.save("A");
    story.server("A").setRoom(Room.NEARLY_FULL);
    story.revert("A", oldA);

    assertThat(story.staysAtGate("A")).isTrue();
    story.settle();
  }

  @Test
  void aListThatOnlyACloneKeptDoesNotMisleadTheGate() {
    Story story = Story.of(7);
    assertThat(story.witnesses("G")).isEqualTo("AF");
    DiskImage oldG = story.snapshot("G");
    story.network("ABCDEF ABCDEG");
    story.until(() -> !story.witnesses("G").contains("F"));
    DiskImage withUnsyncedList = story.snapshot("G");
    story.server("G").losePower();
    story.cluster.launch("site0", withUnsyncedList);

    story.network("ABDEH CFG");
    story.server("G").start();
    story.seconds(1);
    showsAWrite(story, "G");
    story.network("ABDEGH");
    story.revert("G", oldG);

    assertThat(story.staysAtGate("G")).isFalse();
    story.settle();
  }

  @Test
  void aFirstListNeedsTheVoters() {
    Story story = Story.of(3).withClones(1);
    story.cluster.launch("site0", story.snapshot("A"));
    story.until(() -> !story.witnesses("E").isEmpty());
    story.network("ABC DE");
    story.seconds(5);
    boolean shown = showsAWrite(story, "E");

    story.network("ABCE D");
    story.cluster.wipe(story.server("E"));
    story.until(story.server("E")::serving);

    assertThat(shown).as("no voter had heard of E").isFalse();
    story.settle();
  }

  @Test
  void aNewListNeedsAnOldMemberOrTheVoters() {
    moveListWhileCutOff(false);
  }

  @Test
  void aServerThatIsRevertedWithAFormerWitnessLosesNothingThatItHadShown() {
    Story story = Story.of(7);
    story.seconds(4);
    DiskImage witness = story.snapshot("F");
    DiskImage writer = story.snapshot("G");
    story.network("CG FG ABDE");
    story.until(() -> story.witnesses("G").contains("C"));
    story.seconds(0.1);
    story.network("CG F ABDE");
    showsAWrite(story, "G");

    story.network("ABDEFG C");
    story.revert("F", witness);
    story.revert("G", writer);

    assertThat(story.staysAtGate("G")).isFalse();
    story.settle();
  }

  @Test
  void aWitnessThatStaysConfirmsWhileTheNewListWaits() {
    Story story = Story.of(7);
    story.network("CG FG ABDE");
    story.until(() -> story.witnesses("G").contains("C"));

    story.strand("G");

    story.settle();
  }

  @Test
  void aCloneThatDiedBeforeItsWitnessWasRevertedIsNotWaitedFor() {
    Story story = Story.of(3).withClones(1);
    DiskImage witness = story.snapshot("A");
    story.save("D");
    story.server("D").crash();
    story.seconds(0.3);

    story.revert("A", witness);
    assertThat(story.staysAtGate("A")).isFalse();
  }

  @Test
  void twoRevertsInTurnLoseNoSavedWrite() {
    Story story = Story.of(3).withClones(1);
    DiskImage witness = story.snapshot("A");
    DiskImage clone = story.snapshot("D");
    story.network("ABD C");
    Fact write = story.save("D");
    story.server("D").crash();
    story.network("AC B");
    story.cluster.reads.expect(story.server("A"), write);

    story.revert("A", witness);
    assertThat(story.staysAtGate("A")).isTrue();
    story.network("ABC");
    story.until(story.server("A")::serving);
    story.revert("D", clone);

    story.settle();
    assertThat(story.shows("D", write)).isTrue();
  }

  @Test
  void aRevertedHalfOfTheOnlySiteWaitsForEveryMember() {
    Story story = Story.of(8);
    List<String> lost = List.of("B", "C", "D", "E", "F");
    List<DiskImage> snapshots = lost.stream().map(story::snapshot).toList();
    story.network("BCDEFH A G");
    Fact write = story.save("D");
    story.cluster.reads.expect(story.server("D"), write);

    story.network("ABCDEFG H");
    lost.forEach(server -> story.revert(server, snapshots.get(lost.indexOf(server))));

    assertThat(story.staysAtGate("D")).isTrue();
    assertThat(story.status("D").waitingFor()).containsExactly("s7");
    story.settle();
  }

  @Test
  void aRestartDoesNotMakeANewListCount() {
    moveListWhileCutOff(true);
  }

  private static void moveListWhileCutOff(boolean restarts) {
    Story story = Story.of(3).withClones(2);
    DiskImage oldA = story.snapshot("A");
    // B and C last hear of A when it is no clone's witness, so its gate will ask for no clone.
    story.network("ABC DE");
    story.seconds(0.3);
    story.network("ADE BC");
    story.until(() -> story.witnesses("A").equals("DE"));
    story.seconds(1);
    if (restarts) {
      story.restart("A");
      story.seconds(3);
    }
    boolean shown = showsAWrite(story, "A");
    story.network("ABC DE");
    story.revert("A", oldA);
    story.until(story.server("A")::serving);

    assertThat(shown).as("B and C had not heard of the new list").isFalse();
    story.settle();
  }

  @Test
  void aSuspectAsksEveryWitness() {
    Story story = Story.of(5);
    DiskImage oldA = story.snapshot("A");
    story.network("AB CDE");
    Fact write = story.strand("A");

    story.network("ACDE B");
    story.revert("A", oldA);
    assertThat(story.staysAtGate("A")).isTrue();
    assertThat(story.status("A").waitingFor()).containsExactly("s1");

    story.settle();
    assertThat(story.shows("A", write)).isTrue();
  }

  @Test
  void aRestartDoesNotClearSuspicion() {
    Story story = Story.of(3);
    DiskImage oldA = story.snapshot("A");
    story.network("AB C");
    story.save("A");

    story.network("AC B");
    story.revert("A", oldA);
    story.seconds(1);
    story.restart("A");

    assertThat(story.staysAtGate("A")).isTrue();
    story.settle();
  }

  @Test
  void aSuspectAsksTheVotersForAListThatItsOldWitnessesMissed() {
    Story story = Story.of(5).withClones(1);
    DiskImage oldF = story.snapshot("F");
    assertThat(story.witnesses("F")).isEqualTo("AE");
    story.network("BCDF AE");
    story.seconds(5);
    Fact write = story.save("F");

    story.network("BCD AEF");
    story.revert("F", oldF);
    assertThat(story.staysAtGate("F")).isTrue();

    story.settle();
    assertThat(story.shows("F", write)).isTrue();
  }

  @Test
  void aSuspectRewritesItsListThroughTheVoters() {
    Story story = Story.of(3).withClones(1);
    DiskImage oldD = story.snapshot("D");
    assertThat(story.witnesses("D")).isEqualTo("AC");
    story.network("AC BD");
    story.until(() -> story.witnesses("D").equals("B"));
    story.seconds(1);

    // With its disk nearly full, A answers the gate but learns nothing from D.
    story.server("A").setRoom(Room.NEARLY_FULL);
    story.network("AC AD BD");
    story.revert("D", oldD);
    story.until(() -> story.witnesses("D").equals("B"));
    story.network("AC BD");
    story.seconds(1);
    story.server("A").setRoom(Room.PLENTY);
    boolean shown = showsAWrite(story, "D");

    story.network("ACD B");
    story.revert("D", oldD);
    story.until(story.server("D")::serving);

    assertThat(shown).as("only B knew the list that D fetched back").isFalse();
    story.settle();
  }

  @Test
  void aFounderIsNeverItsOwnMajority() {
    Story story = Story.unstarted(2);
    story.server("A").start();
    assertThat(story.staysAtGate("A")).isTrue();
    DiskImage beforeAnyJoin = story.snapshot("A");
    story.settle();
    Fact write = story.save("A");

    story.server("B").crash();
    story.revert("A", beforeAnyJoin);
    story.cluster.launch("site0", new DiskImage());
    assertThat(story.staysAtGate("A")).isTrue();

    story.settle();
    assertThat(story.shows("C", write)).isTrue();
  }

  @Test
  void aVoterCountsItselfWhenBothItsWitnessesDie() {
    Story story = Story.of(5);
    assertThat(story.witnesses("C")).isEqualTo("BD");
    story.server("B").dieForGood();
    story.server("D").dieForGood();
    story.seconds(10);

    story.save("C");

    assertThat(story.witnesses("C")).isEqualTo("AE");
    story.settle();
  }

  @Test
  void aGateHonoursProposals() {
    Story story = Story.of(3, IMPATIENT_VOTERS).withClones(2);
    story.network("ABCD BCE");
    story.seconds(5);
    assertThat(story.witnesses("E")).isEqualTo("BC");
    DiskImage oldE = story.snapshot("E");
    story.network("ABD BE C");
    story.until(() -> story.voters("A").equals("ABD"));
    story.network("ADE BC");
    story.seconds(8);
    Fact write = story.save("E");

    story.network("AD BCE");
    story.revert("E", oldE);
    assertThat(story.staysAtGate("E")).isTrue();
    assertThat(story.voters("B")).as("B knows only the proposal").isEqualTo("ABC");

    story.settle();
    assertThat(story.shows("E", write)).isTrue();
  }

  @Test
  void aListUsesTheNewestSettledSet() {
    Story story = Story.of(3).withClones(3);
    story.cluster.launch("site0", new DiskImage());
    story.cluster.launch("site0", new DiskImage());
    story.network("ABCE DF");
    story.seconds(5);
    assertThat(story.witnesses("D")).as("written under ABC, and not counting").isEqualTo("F");
    story.network("ABCEGH DF");
    story.until(() -> story.voters("B").equals("ABCGH"));
    story.seconds(1);
    story.server("A").dieForGood();
    story.server("C").dieForGood();

    story.network("BDFGH BEFGH");
    story.seconds(15);

    story.save("D");
    assertThat(story.voters("D")).isEqualTo("ABCGH");
    story.settle();
  }

  @Test
  void aWaitingGateHearsThatAServerWasDeclaredGone() {
    Story story = Story.of(3);
    DiskImage image = story.snapshot("A");
    story.server("B").dieForGood();
    story.revert("C", story.snapshot("C"));
    story.cluster.launch("site0", image);
    assertThat(story.staysAtGate("D")).isTrue();

    story.server("A").declareGone("s1");

    assertThat(story.staysAtGate("D")).isFalse();
    story.settle();
  }

  @Test
  void aServerThatWasWronglyDeclaredGoneRejoinsWithItsWritesOnceLetBack() {
    Story story = Story.of(5);
    UUID before = story.status("E").identity().invocationId();
    story.network("ABC DE");
    Fact write = story.strand("E");
    story.server("A").declareGone("s4");
    story.seconds(5);

    story.cluster.heal();
    story.seconds(30);
    assertThat(story.server("E").serving()).isFalse();
    assertThat(story.status("E").nextStep()).endsWith("ratchet readmit s4");
    assertThat(story.status("A").servers()).hasSize(4);

    story.server("B").readmit("s4");
    story.until(story.server("E")::serving);
    story.seconds(1);

    assertThat(story.status("E").identity().invocationId()).isNotEqualTo(before);
    assertThat(story.shows("A", write)).isTrue();
    story.save("E");
    assertThat(story.status("A").servers()).hasSize(5);
  }

  @Test
  void aServerOpenedForReadsTakesNoWriteUntilItsGatePasses() {
    Story story = Story.of(3);
    Fact write = story.save("A");
    story.network("BC");
    story.restart("A");
    story.server("A").replica().operator().openForReads();
    story.until(story.server("A")::serving);

    assertThat(story.shows("A", write)).isTrue();
    assertThat(story.attempt("A").outcome()).isEqualTo(Outcome.NO_WITNESS);
    story.save("B");
    story.cluster.heal();
    story.seconds(3);
    story.save("A");
    story.settle();
  }

  @Test
  void aVoterThatRemovalsLeftAloneAsksEveryServer() {
    Story story = Story.of(3).withClones(2);
    // D last hears of A when it is not E's witness, so only the rule makes its gate ask for E.
    story.network("ABCD BCDE");
    story.seconds(0.3);
    story.server("B").crash();
    story.server("C").crash();
    DiskImage oldA = story.snapshot("A");
    story.server("D").declareGone("s1");
    story.server("D").declareGone("s2");
    story.until(() -> story.status("A").servers().size() == 3);
    story.network("AE D");
    story.seconds(5);
    Fact write = story.save("A");

    story.network("AD E");
    story.revert("A", oldA);
    assertThat(story.staysAtGate("A")).isTrue();
    story.server("B").dieForGood();
    story.server("C").dieForGood();

    story.settle();
    assertThat(story.shows("A", write)).isTrue();
  }

  @Test
  void aDeclarationOutlastsAListThatItsAuthorHadNotSeen() {
    Story story = Story.of(3);
    story.network("A BC");
    story.until(() -> story.witnesses("B").equals("C"));
    story.seconds(1);
    story.server("B").dieForGood();
    story.revert("C", story.snapshot("C"));

    story.server("A").declareGone("s1");
    story.cluster.heal();

    assertThat(story.staysAtGate("C")).isFalse();
    story.settle();
  }

  /** Whether a write gets as far as being shown on its server, whether or not it has a quorum. */
  private static boolean showsAWrite(Story story, String server) {
    SimRequest request = story.cluster.sendPastLeases(story.server(server), SimEdit.Kind.MODIFY);
    story.seconds(2);
    return request.journaled(story.cluster.world.facts) instanceof Fact write
        && story.shows(server, write);
  }
}
