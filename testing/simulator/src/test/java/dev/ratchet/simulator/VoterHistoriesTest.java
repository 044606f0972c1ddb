package dev.ratchet.simulator;

import static dev.ratchet.simulator.Story.Setting.EQUAL_DRAWS;
import static dev.ratchet.simulator.Story.Setting.IMPATIENT_VOTERS;
import static dev.ratchet.simulator.Story.Setting.NO_PROBATION;
import static dev.ratchet.simulator.Story.Setting.SHORT_EXPIRY;
import static dev.ratchet.simulator.Story.Setting.SHORT_RETENTION;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.replication.port.Notice;
import dev.ratchet.simulator.world.DiskImage;
import dev.ratchet.simulator.world.Fact;
import dev.ratchet.simulator.world.SimEdit;
import dev.ratchet.simulator.world.SimRequest;
import dev.ratchet.simulator.world.SimSession;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Histories about who may replace the voters, and what waits when they are lost. */
class VoterHistoriesTest {
  @Test
  void aSiteOfMostVotersDoesNotReplaceTheOutsideOneByItself() {
    Story story = Story.of(2, IMPATIENT_VOTERS);
    story.cluster.launch("elsewhere", new DiskImage());
    story.settle();
    story.seconds(20);
    List<DiskImage> snapshots = List.of(story.snapshot("A"), story.snapshot("B"));
    story.server("C").crash();
    story.cluster.launch("third", new DiskImage());
    story.seconds(30);
    story.save("A");

    story.network("ABC D");
    story.revert("A", snapshots.getFirst());
    story.revert("B", snapshots.getLast());
    story.server("C").start();
    story.seconds(10);

    assertThat(story.voters("D")).isEqualTo("ABC");
    story.settle();
  }

  @Test
  void anOperatorsRemovalOfTheOutsideVoterLetsAnotherTakeItsPlace() {
    Story story = Story.inSites(4, 2, IMPATIENT_VOTERS);
    story.seconds(20);
    assertThat(story.voters("A")).isEqualTo("ABC");
    story.server("B").dieForGood();
    story.seconds(20);
    assertThat(story.voters("A")).isEqualTo("ABC");

    story.server("A").declareGone("s1");

    story.until(() -> story.voters("A").equals("ACD"));
    story.settle();
  }

  @Test
  void survivorsThatAreSplitDoNotBothTrimOnceTheVotersAreRemoved() {
    writeOnBothSidesAndHeal(splitByRemovals(0));
  }

  /** Neither side then takes the other's servers for new voters, so both could form a majority. */
  @Test
  void survivorsThatKnowOfTheirSplitDoNotBothTrimOnceTheVotersAreRemoved() {
    writeOnBothSidesAndHeal(splitByRemovals(10));
  }

  private static void writeOnBothSidesAndHeal(Story story) {
    Fact ours = story.save("F");
    Fact theirs = story.save("G");
    for (int i = 0; i < 20; i++) {
      story.save("F");
      story.save("G");
      story.seconds(0.5);
    }

    story.settle();

    assertThat(story.shows("F", theirs) && story.shows("G", ours)).isTrue();
    long trims = story.notices("F", Notice.TRIMMED);
    story.save("F");
    story.until(() -> story.notices("F", Notice.TRIMMED) > trims);
  }

  @Test
  void survivorsThatAreSplitGetNoPoolsOnceTheVotersAreRemoved() {
    Story story = splitByRemovals(0);

    assertThat(story.getsPools("F") || story.getsPools("G")).isFalse();

    story.settle();
    assertThat(story.useUpPools("F")).isPositive();
  }

  /** The sites FH and GI survive all the voters, and each has an operator remove those. */
  private static Story splitByRemovals(int afterSeconds) {
    Story story = Story.inSites(3, 3, SHORT_RETENTION, Story.Setting.FEW_LAYERS, EQUAL_DRAWS);
    for (String site : List.of("site3", "site4", "east", "west", "east", "west")) {
      story.cluster.launch(site, new DiskImage());
      story.settle();
      story.seconds(10);
    }
    story.seconds(20);
    assertThat(story.voters("A")).isEqualTo("ABCDE");
    List<String> dead = List.of("A", "B", "C", "D", "E");
    dead.forEach(server -> story.server(server).dieForGood());
    story.network("FH GI");
    if (afterSeconds > 0) {
      story.seconds(afterSeconds);
    }
    for (String server : dead) {
      story.server("F").declareGone(story.server(server).address());
      story.server("G").declareGone(story.server(server).address());
    }

    story.seconds(10);
    return story;
  }

  @Test
  void discardedClonesAreVotedOutThoughAVoterRestartsAtOnce() {
    Story story = withDiscardedCloneVoters(SHORT_EXPIRY);
    story.restart("C");

    story.seconds(25);

    story.cluster.clones.requireVotedOut(story.cluster.living());
    story.revert("B", story.snapshot("B"));
    assertThat(story.staysAtGate("B")).isFalse();
  }

  @Test
  void discardedClonesAreVotedOutLongBeforeTheyExpire() {
    Story story = withDiscardedCloneVoters(IMPATIENT_VOTERS);

    story.seconds(10);

    assertThat(story.voters("A")).isEqualTo("ABC");
    assertThat(story.status("A").servers()).hasSize(5);
    story.revert("B", story.snapshot("B"));
    assertThat(story.staysAtGate("B")).isFalse();
  }

  private static Story withDiscardedCloneVoters(Story.Setting setting) {
    Story story = Story.of(3, NO_PROBATION, setting).withClones(2);
    assertThat(story.voters("A")).isEqualTo("ABCDE");
    story.server("D").dieForGood();
    story.server("E").dieForGood();
    return story;
  }

  @Test
  void signsForADeadVoterThatNobodyCanReplaceComeToRest() {
    Story story = Story.inSites(3, 3, IMPATIENT_VOTERS);
    story.server("C").dieForGood();
    story.seconds(30);
    long lastUsn = story.status("A").lastUsn();

    story.seconds(30);

    assertThat(story.status("A").lastUsn()).isEqualTo(lastUsn);
  }

  @Test
  void aVoterThatIsApartFromItsSiteGrantsPoolsAndElectsAnOwnerButAnswersNoClient() {
    Story story = Story.inSites(5, 2, Story.Setting.SMALL_POOLS);
    story.network("BDE AC");
    story.seconds(10);
    for (long left = story.status("B").idsInReserve(); left >= 0; left--) {
      story.save("B", new SimSession(), SimEdit.Kind.ADD);
    }
    story.save("B", new SimSession(), SimEdit.Kind.CONDITIONAL);
    assertThat(story.read("E").succeeded()).isFalse();
    story.settle();
  }

  @Test
  void aVoterThatWasApartFromItsSiteIsRevertedAndWaitsForTheVoters() {
    Story story = Story.inSites(6, 2);
    assertThat(story.voters("E")).isEqualTo("ABCDE");
    DiskImage oldE = story.snapshot("E");
    story.network("BDE AC F");
    story.seconds(10);
    Fact write = story.save("B");
    story.until(() -> story.shows("E", write));

    story.network("ACEF BD");
    story.revert("E", oldE);
    assertThat(story.staysAtGate("E")).isTrue();
    story.settle();
  }

  @Test
  void aListThatNeitherItsSiteNorMostVotersHoldDoesNotCount() {
    Story story = Story.inSites(6, 2);
    assertThat(story.voters("E")).isEqualTo("ABCDE");
    DiskImage oldE = story.snapshot("E");
    story.network("ABCF DE");
    SimRequest request = story.cluster.sendPastLeases(story.server("E"), SimEdit.Kind.MODIFY);
    story.seconds(15);
    boolean shown = story.shows("E", request.journaled(story.cluster.world.facts));

    story.network("ABCEF D");
    story.revert("E", oldE);
    story.until(story.server("E")::serving);
    assertThat(shown).isFalse();
    story.settle();
  }
}
