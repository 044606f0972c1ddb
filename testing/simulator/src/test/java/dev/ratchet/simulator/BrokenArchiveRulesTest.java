package dev.ratchet.simulator;

import dev.ratchet.simulator.Mutant.Patch;
import dev.ratchet.simulator.check.CopiesProveNothing;
import dev.ratchet.simulator.check.ServersReidentify;
import java.util.List;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;

/** As {@link BrokenRulesTest}, for the archive as a witness. */
class BrokenArchiveRulesTest extends BrokenRules {
  private static final String RESTORE =
      "ArchiveHistoriesTest.aRestoreOfEveryDiskWaitsForAnOperatorWhoseWordGivesEachANewIdentity";

  @TestFactory
  List<DynamicTest> archive() {
    return List.of(
        rule(
            "servers that start together wait for the archive",
            CopiesProveNothing.NAME,
            "ArchiveHistoriesTest.withoutTheArchiveTheyWaitForIt",
            new Patch("ArchiveWitness", "testimony == null || showsLoss()", "showsLoss()")),
        rule(
            "they stay closed if it holds what they all lack",
            CopiesProveNothing.NAME,
            RESTORE,
            new Patch("ArchiveWitness", "testimony == null || showsLoss()", "testimony == null")),
        rule(
            "or what one of them has held before",
            CopiesProveNothing.NAME,
            "ArchiveHistoriesTest.aRestoredSiteThatIsCutOffStaysClosedUntilItHasBackWhatAnotherHolds",
            new Patch("Testimony", "unheld.addAll(heldBefore);", "")),
        rule(
            "or if its folder is older than their disks",
            CopiesProveNothing.NAME,
            "ArchiveHistoriesTest.anEmptyOrOlderFolderOpensNoDisk",
            new Patch("ArchiveWitness", "if (isTooOld(heard))", "if (false)")),
        rule(
            "only servers of one history speak for each other",
            CopiesProveNothing.NAME,
            "ArchiveHistoriesTest.aServerOfAWholeRestoreDoesNotSpeakForTheOldDisks",
            new Patch("Testimony", "other.timeline.equals(waiting.timeline)", "true")),
        rule(
            "a disk that goes on without those writes takes a new identity",
            ServersReidentify.NAME,
            RESTORE,
            new Patch("Gate", "archive.reidentifies()", "false")),
        rule(
            "so does one that has missed the reopen",
            ServersReidentify.NAME,
            "ArchiveHistoriesTest.aRestoredDiskThatStartsAfterTheReopenTakesANewIdentityToo",
            new Patch("ArchiveWitness", "givesUpWrites() || missedReopen()", "givesUpWrites()")));
  }
}
