package dev.ratchet.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ratchet.simulator.Story.Setting;
import dev.ratchet.simulator.check.ReadsMoveForward;
import dev.ratchet.simulator.check.SavedInTwoSites;
import dev.ratchet.simulator.check.ServiceGoesOn;
import dev.ratchet.simulator.world.Damage;
import dev.ratchet.simulator.world.DiskImage;
import dev.ratchet.simulator.world.SimEdit;
import java.util.EnumSet;
import java.util.List;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;

/** Known issues of the README. Each history is expected to fail the checker that it names. */
class OpenBugHistoriesTest extends BrokenRules {
  /**
   * The patch stands for 0.4.0, whose voters give no signs. The story without it is the control.
   */
  @TestFactory
  DynamicTest votersOfTheLastReleaseReplaceEachOtherAcrossABrokenLine() {
    return rule(
        "a voter that is missed gives signs",
        ServiceGoesOn.NAME,
        "WanFailoverHistoriesTest.votersThatHearOfEachOtherThroughAThirdSiteAreNotReplaced",
        new Mutant.Patch("Voters", "signIfMissed(serving);", ""));
  }

  @Test
  void aNewCloneAtAnExpiredAddressOpensWithoutWhatThatAddressSavedBeyondACut() {
    Story story = Story.of(3, Setting.SHORT_EXPIRY).withClones(3);
    story.network("ABC DEF");
    story.seconds(20);
    story.save("E");

    story.network("ABCE DF");
    story.revert("E", story.snapshot("A"));
    assertThatThrownBy(() -> story.seconds(10)).hasMessageStartingWith(ReadsMoveForward.NAME);
  }

  @Test
  void aRevertedSiteOfMostVotersOpensWhileItsNewOutsideVoterIsOutOfReach() {
    Story story = Story.of(2, Setting.IMPATIENT_VOTERS);
    story.cluster.launch("elsewhere", new DiskImage());
    story.settle();
    story.seconds(20);
    List<DiskImage> snapshots = List.of(story.snapshot("A"), story.snapshot("B"));
    story.server("C").crash();
    story.cluster.launch("elsewhere", new DiskImage());
    story.seconds(30);
    assertThat(story.voters("A")).isEqualTo("ABD");
    story.save("A");

    story.network("ABC D");
    story.revert("A", snapshots.getFirst());
    story.revert("B", snapshots.getLast());
    story.server("C").start();
    assertThatThrownBy(() -> story.seconds(10)).hasMessageStartingWith(SavedInTwoSites.NAME);
  }

  @Test
  void aDamagedEndThatNobodyElseHasAndAWitnessWithANewTokenWaitForEachOther() {
    Story story = Story.of(3);
    story.seconds(4);
    story.warm("A");
    List.of("B", "C").forEach(server -> story.stall("A", server));
    for (int i = 0; i < 20; i++) {
      story.send("A", SimEdit.Kind.MODIFY);
      story.seconds(0.002);
    }
    story.network("A BC");
    story.server("A").findDamage(EnumSet.of(Damage.JOURNAL), 0.99);
    story.server("B").changeToken();
    story.restart("B");
    assertThatThrownBy(story::settle).hasMessageStartingWith(ServiceGoesOn.NAME);
  }
}
