package dev.ratchet.bench.history;

import java.util.List;

/**
 * Whether one promise was kept.
 *
 * @param evidence what was examined, in words
 */
public record Verdict(String promise, String evidence, List<String> violations) {
  /** The verdicts on all five promises, in their usual order. */
  public static List<Verdict> onAll(History history, FinalState state) {
    return List.of(
        SavedWritesCheck.check(history, state),
        ConvergenceCheck.check(state),
        UniqueIdsCheck.check(history, state),
        ReidentificationCheck.check(history, state),
        ForwardReadsCheck.check(history));
  }

  public boolean kept() {
    return violations.isEmpty();
  }
}
