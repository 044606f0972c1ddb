package dev.ratchet.simulator;

import dev.ratchet.simulator.Mutant.Patch;
import dev.ratchet.simulator.check.OneOwner;
import java.util.List;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;

/** As {@link BrokenRulesTest}, for the rules of the owner. */
class BrokenOwnerRulesTest extends BrokenRules {
  private static final String CUT_OFF =
      "OwnerHistoriesTest.anOwnerThatIsCutOffStopsBeforeItsSuccessorBegins";
  private static final String REVERTED =
      "OwnerHistoriesTest.aVoterThatIsRevertedUnseenElectsNoSecondOwner";
  private static final String FORGOTTEN =
      "OwnerHistoriesTest.anAnswerFromBeforeAnUnseenRevertCommitsNoWrite";

  @TestFactory
  List<DynamicTest> owner() {
    return List.of(
        rule(
            "an owner stamps only under its lease",
            OneOwner.NAME,
            CUT_OFF,
            new Patch("Tenure", "< leaseFrom + self.timing().owner().lease()", "> 0")),
        rule(
            "a new owner outwaits the old lease",
            OneOwner.NAME,
            CUT_OFF,
            new Patch("Tenure", "claims.hasUnresignedRival()", "false")),
        rule(
            "a conditional write is made only when most voters show its intent",
            OneOwner.NAME,
            CUT_OFF,
            new Patch("IntentQueue", "steps.element().usn <= usn", "true")),
        rule(
            "a new owner makes what the last one had committed",
            OneOwner.NAME,
            "OwnerHistoriesTest.aWriteThatTheVotersHaveCommittedComesBeforeTheNextOwners",
            new Patch("IntentQueue", "List.copyOf(log.ledger().intents().open())", "List.of()")),
        rule(
            "a succession voids the intents of lower claims",
            OneOwner.NAME,
            "OwnerHistoriesTest.aDeposedOwnersLastWriteIsNeverMade",
            new Patch("Intents", "intent.claim().equals(claim)", "true")),
        rule(
            "only vouched voters count for an owner",
            OneOwner.NAME,
            REVERTED,
            new Patch("Tenure", "Proof.VOUCHED", "Proof.SHOWN")),
        rule(
            "an owner's own vote counts only once it is vouched for",
            OneOwner.NAME,
            REVERTED,
            new Patch("Tenure", "self.isVouched()", "true")),
        rule(
            "the voters are asked twice about a conditional write",
            OneOwner.NAME,
            FORGOTTEN,
            new Patch("Ballot", "beginPhase(new LinkedHashMap<>(answers));", "return true;")),
        rule(
            "the owner first hears the other sites",
            OneOwner.NAME,
            "OwnerHistoriesTest.theOwnerHasEveryPlainWriteThatWasSavedBefore",
            new Patch(
                "PlainWrites",
                "own == null && held.isEmpty() && !offSite.savesInTwoSites()",
                "true")));
  }
}
