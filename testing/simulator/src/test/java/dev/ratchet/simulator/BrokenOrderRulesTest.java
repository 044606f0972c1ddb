package dev.ratchet.simulator;

import dev.ratchet.simulator.Mutant.Patch;
import dev.ratchet.simulator.order.OneOrder;
import java.util.List;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;

/** As {@link BrokenRulesTest}, for the order of writes. */
class BrokenOrderRulesTest extends BrokenRules {
  private static final String CRASHED = "aCrashedServersWriteLosesToALaterConditionalOne";
  private static final String CUT = "aWriteThatWaitedBeyondACutFollowsTheConditionalOne";
  private static final String PASSED =
      "aWriteThatComesToLightAfterTheOwnerHasPassedItIsNeitherSavedNorRead";

  @TestFactory
  List<DynamicTest> order() {
    return List.of(
        order(
            "a conditional write takes its date",
            CRASHED,
            new Patch("Versions", "lifted <= least.after().version()", "true")),
        order(
            "it does so only once every site has shown its notice",
            CUT,
            new Patch("Versions", "Math.min(dateMillis, shownMillis)", "dateMillis")),
        order(
            "a step leaves no room",
            CUT,
            new Patch(
                "Versions", "return least;", "return Step.startOf(least.after().version() + 2);")),
        order(
            "a write that cannot take its date takes a step",
            CUT,
            new Patch("Versions", "return least;", "return null;")),
        order(
            "a plain write goes above the notices",
            "aWriteThatHasWaitedUntilTheOwnerHasDecidedComesAfterwards",
            new Patch("Versions", "Math.max(seen, noticedMillis)", "seen")),
        order(
            "a late write yields to a newer one",
            "aLateWriteDoesNotUndoANewerOne",
            new Patch("Versions", "rivalsDateMillis > dateMillis + GIVING_UP_MILLIS", "false")),
        order(
            "a write under a notice waits for its end",
            PASSED,
            new Patch("Doubts", "filter(doubt::isUnder).forEach", "filter(_ -> false).forEach")),
        order(
            "a write that was passed is not called saved",
            PASSED,
            new Patch("Doubts", "passed |= passes;", "")),
        order(
            "reads wait for a write that is in doubt",
            PASSED,
            new Patch("Doubts", "doubtedUsns.add(next.getKey());", "")),
        order(
            "they also wait for its other notices once it counts as passed",
            "aWriteUnderTheNoticesOfTwoOwnersIsNotReadUntilTheSecondHasDecided",
            new Patch("Doubts", "rest.awaited.addAll(awaited);", "")),
        order(
            "they are refused while the doubt lasts",
            "norIsItReadWhileACutKeepsTheOwnersWordAway",
            new Patch("HeldAnswers", "doubted = entries;", "")),
        order(
            "only a read that does not rest on such a write goes ahead",
            PASSED,
            new Patch("HeldAnswers", "&& doubtedUsns.stream().noneMatch(it::restsOn)", "")));
  }

  private DynamicTest order(String rule, String story, Patch patch) {
    return rule(rule, OneOrder.NAME, "order.OrderHistoriesTest." + story, patch);
  }
}
