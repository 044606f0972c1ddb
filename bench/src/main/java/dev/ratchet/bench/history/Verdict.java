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
        SavedWritesSurvive.check(history, state),
        ReplicasConverge.check(state),
        IdsNeverRepeat.check(history, state),
        ServersReidentify.check(history, state),
        ReadsGoForward.check(history));
  }

  public boolean kept() {
    return violations.isEmpty();
  }
}
