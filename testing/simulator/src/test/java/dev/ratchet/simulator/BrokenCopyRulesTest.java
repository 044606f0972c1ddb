package dev.ratchet.simulator;

import dev.ratchet.simulator.Mutant.Patch;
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
            "a site's only member asks again after a pause",
            ReadsMoveForward.NAME,
            "LostRunHistoriesTest.aLoneServerThatIsResumedUnderItsOldTokenAnswersOnlyOnceItHasAsked",
            new Patch("PauseCheck", "peers.clock().hasSlept()", "false")));
  }
}
