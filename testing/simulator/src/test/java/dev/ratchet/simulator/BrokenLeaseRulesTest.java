package dev.ratchet.simulator;

import dev.ratchet.simulator.Mutant.Patch;
import dev.ratchet.simulator.check.SiteShowsSavedWrites;
import java.util.List;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;

/** As {@link BrokenRulesTest}, for a site's leases and its list of members. */
class BrokenLeaseRulesTest extends BrokenRules {
  @TestFactory
  List<DynamicTest> leases() {
    return List.of(
        rule(
            "a write waits until it is common",
            SiteShowsSavedWrites.NAME,
            "LeaseHistoriesTest.aSlowServerNeverAnswersWithoutASavedWrite",
            new Patch("Site", "doubts.isJudged(usn)", "true")),
        rule(
            "a member vouches only for what its holders show",
            SiteShowsSavedWrites.NAME,
            "LeaseHistoriesTest.aSlowServerNeverAnswersWithoutASavedWrite",
            new Patch(
                "Gatherer",
                "byHolders.computeIfAbsent(it.holders, shownByAll)",
                "it.head(origin)")),
        rule(
            "a grant of no length covers only earlier requests",
            SiteShowsSavedWrites.NAME,
            "LeaseHistoriesTest.serversThatAreLeftOutDoNotGoByEachOthersWord",
            new Patch("Lease", "grantedTurn > requestTurn", "wasGranted()"),
            new Patch(
                "ReadLeases",
                "stale && started && isCovered(first)",
                "started && isCovered(first)")),
        rule(
            "a hold allows for a slow uptime and a fast one",
            SiteShowsSavedWrites.NAME,
            "ClockRateHistoriesTest.aLeaseOnTheSlowestClockEndsBeforeItsHoldOnTheFastest",
            new Patch(
                "Lease",
                "askedAt + Math.min(grant.millis(), mostMillis)",
                "askedAt + grant.millis() * 6 / 5")),
        rule(
            "a hold outlasts its lease",
            SiteShowsSavedWrites.NAME,
            "LeaseHistoriesTest.aReaderThatIsLeftOutIsWaitedForUntilItsLeaseEnds",
            new Patch("Grantor", "&& self.reached(hold.until)", "")),
        rule(
            "a lease holds only once its floor is shown",
            SiteShowsSavedWrites.NAME,
            "LeaseHistoriesTest.aSlowServerNeverAnswersWithoutASavedWrite",
            new Patch("ReadLeases", "counts.and(lease -> lease.isMetFor(origin))", "counts")),
        rule(
            "a first floor stands for all that its sender shows",
            SiteShowsSavedWrites.NAME,
            "LaggingReaderHistoriesTest.aThawedServerShowsWhatItsOnlyMateSavedBeforeARestart",
            new Patch(
                "Grantor",
                "first ? heads.base() : null, floor",
                "null, first ? List.of() : floor")),
        rule(
            "a lease runs out during a pause",
            SiteShowsSavedWrites.NAME,
            "LeaseHistoriesTest.aThawedServerCatchesUpBeforeItAnswers",
            new Patch("AwakeClock", "elapsed += gap;", "elapsed += Math.min(gap, 10);")),
        rule(
            "either clock may show a pause",
            SiteShowsSavedWrites.NAME,
            "LeaseHistoriesTest.aPauseThatOnlyTheWallClockShowsEndsTheLeases",
            new Patch("AwakeClock", "byWall - byUptime > JUMP_MILLIS", "false")),
        rule(
            "a new run waits out the last one's leases",
            SiteShowsSavedWrites.NAME,
            "MemberHistoriesTest.aRestartedMemberHonoursTheLeasesOfItsLastRun",
            new Patch(
                "Grantor", "self.ageMillis() + self.timing().longestHold()", "self.ageMillis()")),
        rule(
            "an answer waits until what it depends on is common",
            SiteShowsSavedWrites.NAME,
            "RoundHistoriesTest.aClientThatMovesAboutNeverSeesAnotherSitesWriteUndone",
            new Patch("HeldAnswers", "held.element().usn <= usn", "true")));
  }

  @TestFactory
  List<DynamicTest> panel() {
    return List.of(
        onPanel(
            "a referral counts only beside the panel's leases",
            "aServerThatGoesOnAskingWhileItsStoreStandsStillLosesItsLeases",
            new Patch("ReadLeases", "&& isBacked(lease, counts)", "")),
        onPanel(
            "a member that refers waits for the panel",
            "aServerThatGoesOnAskingWhileItsStoreStandsStillLosesItsLeases",
            new Patch(
                "Gatherer", "byPanels.computeIfAbsent(it.panels, heldByMost)", "Long.MAX_VALUE")),
        onPanel(
            "a lease that has lapsed is followed by a floor",
            "aServerThatGoesOnAskingWhileItsStoreStandsStillLosesItsLeases",
            new Patch("Grantor", "sent.floorTick >= heldSinceTick", "sent.floorTick != NOT_YET")),
        onPanel(
            "it takes most of the panel",
            "aServerThatHearsOneOfThePanelTurnsToTheMembers",
            new Patch("Panel", "panel.size() / 2 + 1", "1")),
        onPanel(
            "a member waits for its last panel until the referrals have ended",
            "aPanelThatIsCutOffWithAReaderIsOutwaited",
            new Patch("Grantor", "self.reached(it.getValue().until)", "true")),
        onPanel(
            "a lease does not inherit a referral's length",
            "aLeaseThatReplacesAReferralDoesNotInheritItsLength",
            new Patch("Lease", "panel.equals(referredTo) ? validUntil : NONE", "validUntil")),
        onPanel(
            "a short hold allows for a slow uptime and a fast one",
            "aShortLeaseOnTheSlowestClockEndsBeforeItsHoldOnTheFastest",
            new Patch("Grantor", "Timing.holdFor(millis), !ask.queued()", "millis, !ask.queued()")),
        onPanel(
            "a short pause counts too",
            "aShortPauseThatOnlyTheWallClockShowsEndsAShortLease",
            new Patch("AwakeClock", "JUMP_MILLIS = 1;", "JUMP_MILLIS = 20;")));
  }

  private DynamicTest onPanel(String name, String story, Patch patch) {
    return rule(name, SiteShowsSavedWrites.NAME, "PanelHistoriesTest." + story, patch);
  }

  @TestFactory
  List<DynamicTest> members() {
    return List.of(
        rule(
            "a lease lasts as long as its link",
            SiteShowsSavedWrites.NAME,
            "MemberHistoriesTest.aGrantFromBeforeAMemberLeftAndReturnedAnswersNoLaterAsk",
            new Patch("Mate", "final Lease lease", "Lease lease"),
            new Patch(
                "ReadLeases",
                "putIfAbsent(address, mate.lease)",
                "computeIfAbsent(address, _ -> mate.lease = new Lease(mate))")),
        rule(
            "a reader needs a quorum",
            SiteShowsSavedWrites.NAME,
            "MemberHistoriesTest.aServerThatReachesNobodyRefusesUntilAnOperatorWaivesItsLeases",
            new Patch("ReadLeases", "MemberLists.isQuorum(list, grantors)", "true"),
            new Patch("ReadLeases", "MemberLists.meetsEveryQuorum(list, grantors)", "true")),
        rule(
            "a lease counts only once its grantor's settled list is known",
            SiteShowsSavedWrites.NAME,
            "MemberHistoriesTest.aServerThatMissedAWholeListCountsNoLeaseOfThoseThatSawIt",
            new Patch("ReadLeases", "&& !lease.isAheadOf(lists)", "")),
        rule(
            "half of a site needs the voters",
            SiteShowsSavedWrites.NAME,
            "MemberHistoriesTest.aHalfThatReachesNoVotersRefuses",
            new Patch("SiteLists", "third && hasVoters", "third")),
        rule(
            "a voter that may have forgotten a rescue joins no other",
            SiteShowsSavedWrites.NAME,
            "MemberHistoriesTest.aVoterThatMayHaveForgottenOneRescueJoinsNoOther",
            new Patch("Electorate", "sure.retainAll(vouched);", "")),
        rule(
            "a first floor has all that the gate fetched",
            SiteShowsSavedWrites.NAME,
            "MemberHistoriesTest.aMembersFirstFloorHasAllThatItsGateFetched",
            new Patch("Site", "if (!self.isServing()) {", "if (false) {")),
        rule(
            "a new list waits out the old leases",
            SiteShowsSavedWrites.NAME,
            "MemberHistoriesTest.aNewListCountsOnlyOnceTheOldLeasesHaveRunOut",
            new Patch("MemberChanges", "polledAt + self.timing().longestHold()", "polledAt")),
        rule(
            "a reader shows the settlement of the list that it goes by",
            SiteShowsSavedWrites.NAME,
            "MemberHistoriesTest.aServerShowsTheSettlementBeforeItGoesByTheNewList",
            new Patch(
                "ReadLeases",
                "heads.shows(new Position(record.origin(), record.originUsn()))",
                "true")),
        rule(
            "one of two reads alone only if those two are the voters",
            SiteShowsSavedWrites.NAME,
            "MemberHistoriesTest.eitherOfTheOnlyTwoServersReadsAloneUntilAThirdJoins",
            new Patch(
                "Mates",
                "&& electorate.members(voters).equals(Set.copyOf(list)) && electorate.voters().containsAll(list)",
                "")));
  }
}
