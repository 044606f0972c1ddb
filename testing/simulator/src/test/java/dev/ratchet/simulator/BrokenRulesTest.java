package dev.ratchet.simulator;

import dev.ratchet.simulator.Mutant.Patch;
import dev.ratchet.simulator.check.IdsNeverRepeat;
import dev.ratchet.simulator.check.OperatorsPrevail;
import dev.ratchet.simulator.check.ReadsMoveForward;
import dev.ratchet.simulator.check.ReplicasConverge;
import dev.ratchet.simulator.check.SavedInTwoSites;
import dev.ratchet.simulator.check.SavedWritesSurvive;
import dev.ratchet.simulator.check.ServersReidentify;
import dev.ratchet.simulator.check.ServiceGoesOn;
import dev.ratchet.simulator.world.Violation;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;

/**
 * Breaks each rule that safety rests on, one at a time, and shows that a named checker then fails
 * in a story that passes on the real code. Two rules belong to the host, so their patches are to
 * the simulated one.
 */
class BrokenRulesTest extends BrokenRules {
  /**
   * The keepers stand behind the rules of majorities, and would hide that one of those is broken.
   */
  private static final Patch NO_KEEPERS = new Patch("PoolKeepers", "KEEPERS = 2", "KEEPERS = 0");

  private static final Patch NEVER_ALL_REVERTED =
      new Patch("GateRule", "&& hasNoWholeDisk(own)", "&& false");

  /**
   * For a rule of the voters that the site's groups would hide in a cluster of one site. It is
   * broken in a core whose gates and witness lists go by the voters alone, as those of a site with
   * no list do.
   */
  private DynamicTest byVoters(String rule, String checker, String story, Patch... patches) {
    List<Patch> all = new ArrayList<>(List.of(patches));
    all.add(new Patch("GateRule", "lacksMembers = !heard &&", "lacksMembers = false &&"));
    all.add(
        new Patch(
            "ListPoll", "ledger.siteLists().isGroup(self.settings().site(), holders)", "false"));
    all.add(
        new Patch(
            "Witnesses",
            "pending.poll.isHeld()",
            "(pending.poll.isHeld() || bestHeld(pending.old) >= pending.usn)"));
    all.add(new Patch("GatePoll", "rule.requireForPlainStart();", "{}"));
    return rule(rule, checker, story, all.toArray(Patch[]::new));
  }

  @TestFactory
  List<DynamicTest> writePath() {
    return List.of(
        rule(
            "a run's name takes fresh randomness",
            IdsNeverRepeat.NAME,
            "WritePathHistoriesTest.aPowerCutNeverReusesTheNameOfAChange",
            new Patch("LocalRun", ".bytes(host.entropy()).bytes(nonces)", "")),
        rule(
            "a run's name takes a peer's nonce",
            IdsNeverRepeat.NAME,
            "IdentityHistoriesTest.aSnapshotThatReplaysTokenAndRandomnessNeverRepeatsAName",
            new Patch("LocalRun", ".bytes(nonces)", "")),
        rule(
            "a suspect waits for the greeting of a named run",
            IdsNeverRepeat.NAME,
            "IdentityHistoriesTest.twoServersThatReplayTogetherTakeTheirNamesFromAThird",
            new Patch("Naming", "!self.identity().suspect()", "true")),
        rule(
            "a run leaves its presence with every server",
            ServersReidentify.NAME,
            "IdentityHistoriesTest.serversThatNeverMetTheLostRunExposeAnUnseenRevert",
            new Patch("RevertCheck", "run != null &&", "false &&")),
        rule(
            "seal, then read the token",
            IdsNeverRepeat.NAME,
            "WritePathHistoriesTest.noPositionHasTwoMeaningsWhereverMemoryIsReverted",
            new Patch(
                "Log",
                "ledger.endBatch(); if (!self.tokenUnchanged()) { return; }",
                "ledger.endBatch();"),
            new Patch(
                "Replica",
                "public long flush() {",
                "public long flush() { self.tokenUnchanged();")),
        rule(
            "the token is read before a confirmation is sent",
            ReadsMoveForward.NAME,
            "WritePathHistoriesTest.aMemoryCloneDoesNotConfirmInItsOriginalsName",
            new Patch("Outbox", "&& self.tokenUnchanged()", "")),
        rule(
            "the token is read between a request and its answer",
            ReadsMoveForward.NAME,
            "WritePathHistoriesTest.aRevertedMemoryAnswersNoRead",
            new Patch("ReplicaProcess", "&& Arrays.equals(token(), core.token())", "")),
        rule(
            "show only what a witness holds",
            SavedWritesSurvive.NAME,
            "WritePathHistoriesTest.aSessionWaitsForWhatIsShownNotWhatIsDurable",
            new Patch(
                "Applier",
                "Math.min(durableUsn, Math.max(confirmedUsn(), unconfirmedLimit))",
                "durableUsn")),
        rule(
            "a witness confirms only what it has synced",
            SavedWritesSurvive.NAME,
            "ReportedFaultsTest.aWitnessWhoseDiskFillsDoesNotConfirm",
            new Patch(
                "InboundReplication", "&& unsynced.element().ticket <= log.durableTicket()", "")),
        rule(
            "a refusal means that nothing was written",
            SavedWritesSurvive.NAME,
            "WritePathHistoriesTest.aWriteThatIsJournaledButNotConfirmedHasAnUnknownOutcome",
            new Patch(
                "Sequencer", "? Outcome.UNKNOWN : Outcome.BUSY", "? Outcome.BUSY : Outcome.BUSY")));
  }

  @TestFactory
  List<DynamicTest> pulling() {
    return List.of(
        rule(
            "a puller journals changes in its source's order",
            ServersReidentify.NAME,
            "RandomSeedsTest.firstSeedsKeepEveryPromise",
            new Patch(
                "InboundReplication",
                "for (Change change : message.changes()) {",
                "for (Change change : message.changes().stream().sorted(java.util.Comparator.comparing(Change::origin)).toList()) {")),
        rule(
            "a gap stops the link",
            ServersReidentify.NAME,
            "TrimHistoriesTest.aServerThatReturnsAfterATrimReseedsAndNoDeletedEntryComesBack",
            new Patch("InboundReplication", "return vector.holds(trimmedHeads);", "return true;"),
            new Patch("Log", "change.previousUsn() != head", "false"),
            new Patch("Ledger", "vector.head(change.origin()) == change.previousUsn()", "true")),
        rule(
            "a puller behind the trim point re-seeds",
            ReplicasConverge.NAME,
            "TrimHistoriesTest.aServerThatReturnsAfterATrimReseedsAndNoDeletedEntryComesBack",
            new Patch("InboundReplication", "return vector.holds(trimmedHeads);", "return true;")),
        rule(
            "trim only what a majority of voters show",
            ReplicasConverge.NAME,
            "TrimHistoriesTest.onlyTheSideWithTheVotersTrims",
            new Patch("Trimmer", "majority.agrees()", "true")),
        byVoters(
            "a start is suspect if a new list may have been lost",
            ReadsMoveForward.NAME,
            "GateHistoriesTest.aListThatOnlyACloneKeptDoesNotMisleadTheGate",
            new Patch("Witnesses", "self.distrustNextStart();", "")),
        byVoters(
            "a voter is vouched for before it votes on trims or sets",
            ReplicasConverge.NAME,
            "TrimHistoriesTest.aVoterThatWasSilentlyRevertedDoesNotLetTheOtherSideTrimToo",
            new Patch("Lifecycle", "return vouched;", "return true;")),
        rule(
            "a control record is synced before it is streamed",
            ServersReidentify.NAME,
            "WritePathHistoriesTest.aPowerCutAsAListIsWrittenKeepsTheInvocationId",
            new Patch("Log", "return durableUsn >= controlUsn;", "return true;"),
            new Patch("Witnesses", "self.distrustNextStart();", "")),
        rule(
            "a voter left alone asks every server",
            ReadsMoveForward.NAME,
            "GateHistoriesTest.aVoterThatRemovalsLeftAloneAsksEveryServer",
            new Patch("GateRule", "voters.stream().allMatch(self.address()::equals)", "false")),
        rule(
            "a re-seed appends what only the puller holds",
            ReadsMoveForward.NAME,
            "TrimHistoriesTest.aReseedKeepsWhatOnlyThisServerHoldsThroughAPowerCut",
            new Patch("Graft", "while (cursor < mine.lastUsn())", "while (cursor < 0)")),
        rule(
            "a damaged journal is grafted only onto a copy that holds what it has lost",
            Violation.CORE_STAYS_SOUND,
            "DamageHistoriesTest.aSourceThatHasMoreChangesButNotTheseIsRefused",
            new Patch("Graft", "salvage.isContinuedFrom(theirs)", "true")),
        rule(
            "a peer is told which changes went with the damage",
            ReplicasConverge.NAME,
            "DamageHistoriesTest.aSoundStoreOutlivesItsJournalAndSeedsAPeerThatIsBehind",
            new Patch(
                "Salvage",
                "trimmed.trimmedUsn()), headsBeforeSoundPart())",
                "trimmed.trimmedUsn()), Map.of())")),
        rule(
            "what was applied behind the gate does not count as shown",
            ServiceGoesOn.NAME,
            "DamageHistoriesTest.whatWasAppliedOnlyBehindTheGateHoldsUpNoRepair",
            new Patch("SimStore", "readable ? appliedUsn : image.servedUsn", "appliedUsn")),
        rule(
            "layers are mounted only if they continue every head",
            Violation.CORE_STAYS_SOUND,
            "LayerHistoriesTest.layersThatDoNotReachBackFarEnoughAreNotMounted",
            new Patch("LayerOffer", "!continues(held)", "false")),
        rule(
            "further layers are added to a mount only if they follow its first",
            Violation.CORE_STAYS_SOUND,
            "trial.TopUpTest.layersThatDoNotFollowTheFirstAreNotAdded",
            new Patch("TopUp", "!offer.follows(whole)", "false")),
        rule(
            "mounted layers stay on offer until the journal is trimmed",
            ServiceGoesOn.NAME,
            "LayerHistoriesTest.aServerThatMountedSuppliesTheOthersWhenItsSourcesHaveGone",
            new Patch(
                "LayerSupply",
                "keepAfter(self.disk().journal().trimmedUsn())",
                "keepAfter(log.lastUsn())")),
        rule(
            "a stream goes past a mount only for a puller that holds it",
            ReplicasConverge.NAME,
            "LayerHistoriesTest.aServerThatMountedSuppliesTheOthersWhenItsSourcesHaveGone",
            new Patch("InboundReplication", "!vector.holds(mounted.heads())", "false")),
        rule(
            "a mount takes a USN for each change",
            Violation.CORE_STAYS_SOUND,
            "LayerHistoriesTest.aServerThatIsOlderThanEveryJournalMountsLayersAndTakesNoCopy",
            new Patch("LayerOffer", "head.count() - own.count()", "1")),
        rule(
            "a re-seed switches atomically",
            ReadsMoveForward.NAME,
            "TrimHistoriesTest.aReseedKeepsWhatOnlyThisServerHoldsThroughAPowerCut",
            new Patch("ReplicaProcess", "next.finishSync(next.image.batches.size());", "")));
  }

  @TestFactory
  List<DynamicTest> witnessesAndGate() {
    return List.of(
        rule(
            "a start needs a group of its site",
            ReadsMoveForward.NAME,
            "StartHistoriesTest.twoOutdatedServersDoNotOpenOnEachOthersWord",
            new Patch("GatePoll", "rule.requireForPlainStart();", "{}")),
        rule(
            "a reverted site that is the only one needs every member",
            ReadsMoveForward.NAME,
            "GateHistoriesTest.aRevertedHalfOfTheOnlySiteWaitsForEveryMember",
            new Patch("GateRule", "(remote.isEmpty() || !isLostSite())", "!isLostSite()")),
        rule(
            "a suspect does not count toward a start's group",
            ReadsMoveForward.NAME,
            "StartHistoriesTest.aRevertedServerDoesNotMakeAMajority",
            new Patch("GateRule", "answers.get(each) == Trust.SOUND", "true")),
        rule(
            "a group at the gate waits for a server that serves",
            ReadsMoveForward.NAME,
            "StartHistoriesTest.aMajorityAtTheGateStillCatchesUpWithAServerThatServes",
            new Patch("GatePoll", "if (ignoresAServingPeer())", "if (false)")),
        rule(
            "a suspect hears from another site",
            ReadsMoveForward.NAME,
            "StartHistoriesTest.aRevertThatIsSeenWaitsForAnotherSite",
            new Patch("GateRule", "requireAnotherSite();", "")),
        rule(
            "reverted servers do not vouch for each other",
            ReadsMoveForward.NAME,
            "AllRevertedHistoriesTest.aSiteThatIsRevertedToBeforeTheSecondOneJoinedOpensOnceThatIsHeard",
            NEVER_ALL_REVERTED),
        rule(
            "a repair does not hide a revert",
            ReadsMoveForward.NAME,
            "AllRevertedHistoriesTest.aRevertedSiteWaitsForTheSecondOneThoughAServerIsRepaired",
            new Patch("Suspicion", "return before.atBest(", "return Trust.SOUND.atBest(")),
        rule(
            "a change of voters is held outside the site that has most of them",
            SavedInTwoSites.NAME,
            "VoterHistoriesTest.aSiteOfMostVotersDoesNotReplaceTheOutsideOneByItself",
            new Patch("OutsideVoters", "outside.isEmpty() ||", "true ||")),
        rule(
            "removing half of the voters holds up trims",
            ReplicasConverge.NAME,
            "VoterHistoriesTest.survivorsThatKnowOfTheirSplitDoNotBothTrimOnceTheVotersAreRemoved",
            new Patch("Electorate", "2 * roster.present(set).size() <= set.size()", "false")),
        rule(
            "a pool needs both its keepers",
            IdsNeverRepeat.NAME,
            "PoolHistoriesTest.twoMajoritiesThatShareOnlyASilentlyRevertedVoterDrawDifferentPools",
            NO_KEEPERS),
        rule(
            "a first list needs a group",
            ReadsMoveForward.NAME,
            "GateHistoriesTest.aFirstListNeedsTheVoters",
            new Patch(
                "Witnesses",
                "pending.poll.isHeld()",
                "(pending.poll.isHeld() || pending.old.isEmpty())")),
        rule(
            "a suspect asks the voters for a list that its site has missed",
            ReadsMoveForward.NAME,
            "VoterHistoriesTest.aVoterThatWasApartFromItsSiteIsRevertedAndWaitsForTheVoters",
            new Patch("GateRule", "requireVotes(UnaryOperator.identity());", "")),
        rule(
            "a list that its site has missed needs most voters",
            ReadsMoveForward.NAME,
            "VoterHistoriesTest.aListThatNeitherItsSiteNorMostVotersHoldDoesNotCount",
            new Patch(
                "ListPoll",
                "ledger.electorate().isMajority(voters, holders)",
                "holders.size() > 1")),
        rule(
            "a new list needs a group",
            ReadsMoveForward.NAME,
            "GateHistoriesTest.aNewListNeedsAnOldMemberOrTheVoters",
            new Patch(
                "Witnesses",
                "pending.poll.isHeld()",
                "(pending.poll.isHeld() || !pending.old.isEmpty())")),
        rule(
            "an old witness does not make a new list count",
            ReadsMoveForward.NAME,
            "GateHistoriesTest.aServerThatIsRevertedWithAFormerWitnessLosesNothingThatItHadShown",
            new Patch(
                "Witnesses",
                "pending.poll.isHeld()",
                "(pending.poll.isHeld() || bestHeld(pending.old) >= pending.usn)")),
        byVoters(
            "that a list does not count yet is stored",
            ReadsMoveForward.NAME,
            "GateHistoriesTest.aRestartDoesNotMakeANewListCount",
            new Patch(
                "Witnesses",
                "await(entry, identity.countedWitnesses(), 0);",
                "counted = entry.witnesses();")),
        rule(
            "a server fetches its own lost changes back",
            ReadsMoveForward.NAME,
            "ReportedFaultsTest.oneLostChangeComesBackWithNoTraffic",
            new Patch(
                "Log",
                "change.originUsn() <= head",
                "change.originUsn() <= head || change.origin().equals(previousRun)")),
        rule(
            "a changed token makes a server suspect",
            ServersReidentify.NAME,
            "GateHistoriesTest.aSuspectAsksEveryWitness",
            new Patch("Suspicion", "token.length > 0", "false")),
        rule(
            "only the gate clears suspicion",
            ReadsMoveForward.NAME,
            "GateHistoriesTest.aRestartDoesNotClearSuspicion",
            new Patch("LocalRun", "identity = stored;", "identity = stored.cleared();"),
            new Patch("Witnesses", "return mine ? null", "return true ? null")),
        rule(
            "a suspect needs an answer from every witness",
            ReadsMoveForward.NAME,
            "GateHistoriesTest.aSuspectAsksEveryWitness",
            new Patch("GateRule", "!(heardSite &&", "false && !(heardSite &&")),
        byVoters(
            "a suspect needs answers from the voters",
            ReadsMoveForward.NAME,
            "GateHistoriesTest.aSuspectAsksTheVotersForAListThatItsOldWitnessesMissed",
            new Patch("GateRule", "requireVotes(UnaryOperator.identity());", ""),
            new Patch(
                "ListPoll",
                "return suffice(poll",
                "return self.identity().suspect() || suffice(poll")),
        byVoters(
            "a suspect does not count itself at the gate",
            IdsNeverRepeat.NAME,
            "PoolHistoriesTest.aSuspectVoterDoesNotCountItself",
            new Patch(
                "GateRule",
                "else if (!hasTrustedMajority(voters))",
                "else if (voters.stream().filter(v -> !isUnheard(v)).count() <= voters.size() / 2)"),
            NO_KEEPERS),
        rule(
            "a suspect writes its list again through the voters",
            ReadsMoveForward.NAME,
            "GateHistoriesTest.aSuspectRewritesItsListThroughTheVoters",
            new Patch(
                "Witnesses",
                "write(list, 2);",
                "write(list, 2); if (entry != null) { count(pending.entry); }")));
  }

  @TestFactory
  List<DynamicTest> sessionsAndPools() {
    return List.of(
        rule(
            "an answer is a completed pull",
            ReadsMoveForward.NAME,
            "GateHistoriesTest.aReplyIsNoAnswerUntilItsChangesArePulled",
            new Patch("Poll", "peer.inbound().need(reply.lastUsn())", "true")),
        rule(
            "a session waits for the shown vector",
            ReadsMoveForward.NAME,
            "LaggingReaderHistoriesTest.aSessionFromAnotherSiteWaitsForWhatIsShownNotWhatIsDurable",
            new Patch(
                "Replica",
                "applier.shows(token)",
                "ledger.vector().position(token.run()) >= token.usn()")),
        rule(
            "a pool dies with its run",
            IdsNeverRepeat.NAME,
            "PoolHistoriesTest.aPoolDiesWithItsRun",
            new Patch(
                "Pools",
                "this.peers = peers;",
                "this.peers = peers; owned = KEPT.computeIfAbsent(self.address(), _ -> new ArrayDeque<>());"),
            new Patch(
                "Pools",
                "owned = new ArrayDeque<>();",
                "owned; static final java.util.Map<String, Deque<Integer>> KEPT = new java.util.HashMap<>();")),
        rule(
            "a pool needs a majority",
            IdsNeverRepeat.NAME,
            "PoolHistoriesTest.aMinorityGrantsNoPool",
            new Patch(
                "Electorate",
                "count(set, agreed) <= set.size() / 2",
                "count(set, agreed) < set.size() / 2"),
            NO_KEEPERS),
        rule(
            "a pool needs no other claim",
            IdsNeverRepeat.NAME,
            "PoolHistoriesTest.aMinorityGrantsNoPool",
            new Patch("PoolClaim", "!ledger.claims().isContested(pool)", "true"),
            NO_KEEPERS),
        rule(
            "a claim asks twice",
            IdsNeverRepeat.NAME,
            "PoolHistoriesTest.aClaimAsksTwice",
            new Patch("Ballot", "beginPhase(new LinkedHashMap<>(answers));", "return true;"),
            NO_KEEPERS),
        rule(
            "a suspect never writes the first voter set",
            ReadsMoveForward.NAME,
            "GateHistoriesTest.aFounderIsNeverItsOwnMajority",
            new Patch(
                "Voters",
                "identity.founder() && !identity.suspect()",
                "self.address().equals(\"s0\")"),
            NEVER_ALL_REVERTED),
        byVoters(
            "each proposal is an entry of its own",
            IdsNeverRepeat.NAME,
            "PoolHistoriesTest.aProposalDoesNotHideAConcurrentOne",
            new Patch(
                "Electorate",
                "proposals.put(stamp, voters);",
                "proposals.put(stamp, voters); proposals.headMap(proposals.lastKey()).keySet().removeIf(older -> settled != null && older.beats(settled));"),
            NO_KEEPERS),
        byVoters(
            "a claim needs a majority of every later proposal",
            IdsNeverRepeat.NAME,
            "PoolHistoriesTest.anOldSetGrantsNothingPastAProposal",
            new Patch(
                "Electorate",
                "proposals.tailMap(base, true)",
                "proposals.subMap(base, true, base, true)"),
            NO_KEEPERS),
        byVoters(
            "a gate needs a majority of every later proposal",
            ReadsMoveForward.NAME,
            "GateHistoriesTest.aGateHonoursProposals",
            new Patch(
                "Electorate",
                "proposals.tailMap(base, true)",
                "proposals.subMap(base, true, base, true)")),
        byVoters(
            "a list uses the newest settled set",
            ServiceGoesOn.NAME,
            "GateHistoriesTest.aListUsesTheNewestSettledSet",
            new Patch(
                "ListPoll",
                "electorate.settled() instanceof",
                "(first = first == null ? electorate.settled() : first) instanceof"),
            new Patch(
                "ListPoll",
                "private final Poll poll;",
                "private final Poll poll; private Stamp first;")),
        byVoters(
            "a proposal settles only after its majorities have answered",
            IdsNeverRepeat.NAME,
            "PoolHistoriesTest.aNewSetGrantsNothingBeforeItKnowsWhatTheOldOneGranted",
            new Patch("Voters", "&& ballot.passed()", ""),
            NO_KEEPERS));
  }

  @TestFactory
  List<DynamicTest> sites() {
    return List.of(
        rule(
            "a write waits for another site",
            SavedInTwoSites.NAME,
            "TwoSitesHistoriesTest.aWriteWaitsForAnotherSite",
            new Patch("OffSite", "Math.max(copy.usn(), waiver.shownUsn())", "log.lastUsn()")),
        rule(
            "a neighbour passes on only what is off site",
            SavedInTwoSites.NAME,
            "TwoSitesHistoriesTest.aWriteWaitsForAnotherSite",
            new Patch("OffSiteCopy", "&& neighbour.owed.element().myUsn <= usn()", "")),
        rule(
            "a neighbour's changes are off site only once its journal is",
            SavedInTwoSites.NAME,
            "TwoSitesHistoriesTest.aWriteWaitsForAnotherSite",
            new Patch("OffSiteCopy", "stretch.sourceUsn <= source.offSiteUsn", "true")),
        rule(
            "a token names a point that another site knows",
            ServiceGoesOn.NAME,
            "TwoSitesHistoriesTest.aSessionOutlastsTheLossOfItsSite",
            new Patch("Replica", "offSite.offSitePoints(usn)", "List.of()")),
        rule(
            "a lost site asks its remote witnesses",
            SavedInTwoSites.NAME,
            "TwoSitesHistoriesTest.aRevertedSiteWaitsForTheServerThatConfirmedItsLastWrite",
            new Patch("GateRule", "requireAll(remote); } if (lacksMembers", "} if (lacksMembers"),
            NO_DEPUTIES_ASKED),
        rule(
            "a remote witness counts once the voters know it",
            SavedInTwoSites.NAME,
            "TwoSitesHistoriesTest.aRemoteWitnessThatTheVotersDoNotKnowEndsNoCut",
            new Patch("RemoteWitnesses", "voters.hold(listUsn)", "true")),
        rule(
            "a strict site acknowledges nothing that is not off site",
            SavedInTwoSites.NAME,
            "TwoSitesHistoriesTest.aStrictSiteRefusesWritesWhileItIsCutOff",
            new Patch("Waiver", "&& !self.settings().refusesWhenCutOff()", "")),
        rule(
            "the off-site point of a server's writes outlasts its restart",
            ServiceGoesOn.NAME,
            "TwoSitesHistoriesTest.aSessionThatOnlyReadOutlastsItsSiteThoughThatRestartedWhileCutOff",
            new Patch("OffSiteCopy", "log.anchor(now.usn, now.anchor);", "")));
  }

  @TestFactory
  List<DynamicTest> rareCoincidences() {
    return List.of(
        rule(
            "control records do not hold back a token's off-site point",
            ServiceGoesOn.NAME,
            "TwoSitesHistoriesTest.aSessionThatOnlyReadOutlastsItsSiteThoughThatAddedControlRecordsWhileCutOff",
            new Patch("OffSite", "Math.min(usn, applier.lastWriteUsn())", "usn")));
  }

  @TestFactory
  List<DynamicTest> restoresAndRemovals() {
    return List.of(
        rule(
            "no link crosses an epoch",
            OperatorsPrevail.NAME,
            "RestoreHistoriesTest.oldDisksDoNotUndoARestoreOfTheWholeDirectory",
            new Patch("Membership", "(hello.empty() ||", "(true ||")),
        rule(
            "a damaged disk gives nothing to a copy of another epoch",
            OperatorsPrevail.NAME,
            "RestoreHistoriesTest.anOldDiskThatIsDamagedAddsNothingToItsCopy",
            new Patch("Salvage", "(epoch > named && sure)", "false"),
            new Patch("Graft", "salvage.epoch() == theirs.epoch() &&", "")),
        rule(
            "each restore has an epoch of its own",
            OperatorsPrevail.NAME,
            "RestoreHistoriesTest.aSecondRestoreOfOneBackupKeepsOutTheDisksOfTheFirst",
            new Patch("WholeRestore", "new Epoch(number,", "new Epoch(ledger.epoch() + 1,")),
        rule(
            "a restore skips the backup's window",
            IdsNeverRepeat.NAME,
            "RestoreHistoriesTest.numbersGivenOutAfterTheBackupAreSkippedEvenIfTheWindowStays",
            new Patch("Claims", "pools.forEach(claimed::set);", "")),
        rule(
            "a restore moves the window at random",
            IdsNeverRepeat.NAME,
            "RestoreHistoriesTest.twoRestoresOfOneBackupDrawFromDifferentWindows",
            new Patch("WholeRestore", "random.nextInt(poolCount)", "0")),
        rule(
            "a removed server stays out",
            OperatorsPrevail.NAME,
            "GateHistoriesTest.aServerThatWasWronglyDeclaredGoneRejoinsWithItsWritesOnceLetBack",
            new Patch("Membership", "return !isRemoved(hello)", "return true"),
            new Patch("Gate", "&& peers.membership().exclusion() == null", "")));
  }
}
