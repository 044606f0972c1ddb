package dev.ratchet.bench.history;

import java.util.ArrayList;
import java.util.List;

/** Promise 2. Within 60 s of the last fault and write, every replica has the same content. */
final class ConvergenceCheck {
  static final int LIMIT_SECONDS = 60;

  private ConvergenceCheck() {}

  static Verdict check(FinalState state) {
    List<String> violations = new ArrayList<>();
    if (state.settleSeconds() > LIMIT_SECONDS) {
      violations.add("some writes had not reached every replica after " + LIMIT_SECONDS + " s");
    }
    var first = state.digests().entrySet().iterator().next();
    state
        .digests()
        .forEach((server, digest) -> {
          if (!digest.equals(first.getValue())) {
            violations.add(
                "%s holds %s, but %s holds %s"
                    .formatted(server, digest, first.getKey(), first.getValue()));
          }
        });
    String evidence =
        "settled in %.1f s; %d replicas read whole, the first has %s"
            .formatted(state.settleSeconds(), state.digests().size(), first.getValue());
    return new Verdict("Converged", evidence, violations);
  }
}
