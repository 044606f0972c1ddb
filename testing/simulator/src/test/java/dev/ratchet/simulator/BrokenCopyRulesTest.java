package dev.ratchet.simulator;

import dev.ratchet.simulator.Mutant.Patch;
import dev.ratchet.simulator.check.OperatorsPrevail;
import dev.ratchet.simulator.check.ReadsMoveForward;
import java.util.List;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;

/** As {@link BrokenRulesTest}, for the rules on copies and on what lost runs leave behind. */
class BrokenCopyRulesTest extends BrokenRules {
  @TestFactory
  List<DynamicTest> copies() {
    return List.of(
        rule(
            "a first disk founds only with its ticket",
            ReadsMoveForward.NAME,
            "CopyHistoriesTest.aFounderThatIsRevertedToBeforeItsFirstStartJoinsItsCluster",
            new Patch("Suspicion", "reverted(SET_UP_IMAGE)", "found")),
        rule(
            "a suspect asks the witnesses of every list that stands",
            ReadsMoveForward.NAME,
            "LostRunHistoriesTest.aListOfALostRunDoesNotHideTheOneInUse",
            new Patch("WitnessLists", "witnesses.addAll(list.servers())", "list.servers()")),
        rule(
            "a suspect from before a reopen gets no link",
            OperatorsPrevail.NAME,
            "ReopenHistoriesTest.aDiskFromTheHistoryThatWasGivenUpStaysClosed",
            new Patch("ReopenFence", "return hello.accepted() ||", "return true ||")),
        rule(
            "it joins the reopened history only if it holds nothing more",
            OperatorsPrevail.NAME,
            "ReopenHistoriesTest.aDiskFromTheHistoryThatWasGivenUpStaysClosed",
            new Patch("ReopenFence", "if (Position.cover(", "if (true || Position.cover(")),
        rule(
            "a repair keeps nothing that a reopen gave up",
            OperatorsPrevail.NAME,
            "ReopenHistoriesTest.aRepairOfSuchADiskBringsNothingBack",
            new Patch("Graft", "= mayBeGivenUp(salvage)", "= false")),
        rule(
            "a site's only member asks again after a pause",
            ReadsMoveForward.NAME,
            "LostRunHistoriesTest.aLoneServerThatIsResumedUnderItsOldTokenAnswersOnlyOnceItHasAsked",
            new Patch("PauseCheck", "peers.clock().hasSlept()", "false")),
        rule(
            "also after a pause at its gate",
            ReadsMoveForward.NAME,
            "LostRunHistoriesTest.aLoneServerThatIsResumedAtItsGateAsksAgainToo",
            new Patch("PauseCheck", "slept |=", "slept =")),
        rule(
            "its start takes longer than any pause that it lets pass",
            ReadsMoveForward.NAME,
            "LostRunHistoriesTest.noStartIsQuickEnoughForALoneServerToSleepThrough",
            new Patch("PauseCheck", "return !isOnlyMember(self, ledger)", "return true")));
  }
}
