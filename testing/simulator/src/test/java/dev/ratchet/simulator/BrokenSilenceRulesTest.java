package dev.ratchet.simulator;

import dev.ratchet.simulator.Mutant.Patch;
import dev.ratchet.simulator.check.ClonesLeaveCleanly;
import dev.ratchet.simulator.check.DatesAreRight;
import dev.ratchet.simulator.check.ReadsMoveForward;
import dev.ratchet.simulator.check.ReplicasConverge;
import dev.ratchet.simulator.check.SavedInTwoSites;
import dev.ratchet.simulator.check.ServersReidentify;
import dev.ratchet.simulator.check.SitesStayLinked;
import java.util.List;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;

/** As {@link BrokenRulesTest}, for the rules that keep silence from being taken for absence. */
class BrokenSilenceRulesTest extends BrokenRules {

  @TestFactory
  List<DynamicTest> silence() {
    return List.of(
        rule(
            "nobody trims until the survivors of lost voters are heard",
            ReplicasConverge.NAME,
            "ForgottenHistoriesTest.theSurvivorOfLostVotersIsHeardBeforeAnyoneElseTrims",
            new Patch("Trimmer", "&& !ForgottenVotes.mayExist(ledger)", "")),
        rule(
            "a copy's presences expose a revert",
            ServersReidentify.NAME,
            "ForgottenHistoriesTest.aCopyExposesAnUnseenRevertToo",
            new Patch("Reseed", "reverts.comparePresence(theirs);", "")),
        rule(
            "a site is not cut off while its changes move",
            SitesStayLinked.NAME,
            "WanFailoverHistoriesTest.aSlowLineCutsNoSiteOff",
            new Patch("OffSite", "|| ways.flow().works()", "")),
        rule(
            "the time does not go back on the word of some voters",
            DatesAreRight.NAME,
            "ClockHistoriesTest.theTimeDoesNotGoBackWhileAVoterIsOutOfReach",
            new Patch("ClusterClock", "|| !goesBack(median, now)", "|| true"),
            new Patch("ClusterClock", "time = stays ? mine", "time = false ? mine")),
        rule(
            "a server measures the time as soon as it knows the voters",
            DatesAreRight.NAME,
            "ClockHistoriesTest.aNewClustersServerDoesNotTakeTheTimeOfAPausedOne",
            new Patch("ClockCheck", "!clock.isMeasured()", "false")),
        rule(
            "a confirmation shows a hidden pause",
            DatesAreRight.NAME,
            "ClockHistoriesTest.noWriteThatAHiddenPauseHasDatedEarlyIsAcknowledged",
            new Patch("ClockCheck", "ack.timeMillis()", "0")),
        rule(
            "so does one that a mate passes on",
            DatesAreRight.NAME,
            "ClockHistoriesTest.norIsOneOfASiteThatWasPausedAsAWhole",
            new Patch("ClusterClock", "leapt ? leaptToMillis : 0", "0")),
        rule(
            "a site waits five seconds before it saves alone",
            SavedInTwoSites.NAME,
            "AloneHistoriesTest.aShortPauseOfTheOtherSiteWaivesNothing",
            new Patch("Isolation", "silence = timing.silence()", "silence = 650")),
        rule(
            "no one server's timer makes a site alone",
            SitesStayLinked.NAME,
            "AloneHistoriesTest.aServerThatHearsNoWayOutIsNotAloneWhileAMateHasOne",
            new Patch("Isolation", "&& peers.all().stream().noneMatch(this::objects)", "")),
        rule(
            "a write that is saved alone says so",
            SavedInTwoSites.NAME,
            "AloneHistoriesTest.aSiteSavesAloneAfterFiveSecondsAndSaysSo",
            new Patch("OffSite", "? Outcome.SAVED_ALONE", "? Outcome.SAVED")),
        rule(
            "a site stops saving alone once its backlog has crossed",
            SavedInTwoSites.NAME,
            "LongBacklogHistoriesTest.writesAreSavedAloneUntilTheBacklogHasCrossedAndNoneWaitsLong",
            new Patch("LongBacklog", "lasts && copy.usn() >= lapUsn", "false")),
        rule(
            "a site goes on saving alone for no longer than it was alone",
            SavedInTwoSites.NAME,
            "LongBacklogHistoriesTest.aSiteGoesOnSavingAloneForNoLongerThanItWasAlone",
            new Patch("LongBacklog", "self.now() < endsAt", "self.now() < endsAt + 3000")),
        rule(
            "a site that loses its second site saves in the third",
            SavedInTwoSites.NAME,
            "DeputyHistoriesTest.theLossOfOneOfThreeSitesLeavesTheOthersSavingInTwo",
            new Patch(
                "RemoteWitnesses",
                "return !peer.isLocal() && counted",
                "return peer.hello().site().equals(\"site0\") != self.settings().site().equals(\"site0\") && counted"),
            new Patch(
                "RemoteWitnesses", "(isDeputy(peer.address()) || areVotersInReach())", "false")),
        rule(
            "a site with no link in the tree takes a detour",
            SitesStayLinked.NAME,
            "WanFailoverHistoriesTest.threeDeadServersOfOneSiteCutNoOtherOff",
            new Patch("Detour", "taken = true;", "")),
        rule(
            "a lost site asks its deputies",
            SavedInTwoSites.NAME,
            "DeputyHistoriesTest.aRevertedSiteWaitsForADeputyThatNoVoterKnewAsAWitness",
            NO_DEPUTIES_ASKED),
        rule(
            "a strict site shows nothing that the cut caught",
            SavedInTwoSites.NAME,
            "StrictSiteHistoriesTest.aWriteThatNeverLeftTheSiteIsNotShown",
            new Patch("Waiver", "Math.max(shownUsn, departures.usn())", "ledger.lastUsn()")),
        rule(
            "silence takes no site away",
            ClonesLeaveCleanly.NAME,
            "ExpiryHistoriesTest.aSiteOfClonesOutlastsALongCut",
            new Patch("Expiry", "mate.site().equals(clone.site()) &&", ""),
            new Patch("Expiry", "everyone().contains(address)", "everyone().contains(null)")),
        rule(
            "an expired clone is voted out",
            ClonesLeaveCleanly.NAME,
            "ExpiryHistoriesTest.discardedClonesStopBeingVoters",
            new Patch("Voters", "log.ledger().roster().staying(present)", "present")),
        rule(
            "a lost site asks its expired remote witnesses",
            SavedInTwoSites.NAME,
            "ExpiryHistoriesTest.aRevertedSiteWaitsForARemoteWitnessThatHasExpired",
            new Patch("ServerLists", "inUse ? roster", "false ? roster"),
            NO_DEPUTIES_ASKED),
        rule(
            "a reverted witness asks its wards",
            ReadsMoveForward.NAME,
            "SmallSiteHistoriesTest.aRevertedWitnessWaitsForAServerOfAnotherSiteThatHasNoMate",
            new Patch("GateRule", "wardsOf(self.address())", "wardsOf(\"nobody\")")),
        rule(
            "a witness confirms only for wards that it cannot forget",
            ReadsMoveForward.NAME,
            "SmallSiteHistoriesTest.aWitnessConfirmsNothingForAWardThatItsRevertWouldMakeItForget",
            new Patch("Wards", "!counted.contains(peer.address())", "false")));
  }
}
