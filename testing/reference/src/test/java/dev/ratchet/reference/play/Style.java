package dev.ratchet.reference.play;

import dev.ratchet.reference.draw.Dice;
import dev.ratchet.reference.model.Step;
import dev.ratchet.reference.server.Server;
import java.io.IOException;

/**
 * All that no client may notice: how changes arrive, when layers are merged and folded, and when a
 * server restarts. Style 0 does nothing of the kind.
 */
public record Style(long number) {
  /** Only a crowd needs more. Each batch of it can read a thousand siblings. */
  private static final int MOST_BATCHES = 100;

  /** They go by the step's text, so a step keeps its choices as a history shrinks. */
  Dice dice(Step step, String purpose) {
    return new Dice(number * 1_000_003 + (step + purpose).hashCode());
  }

  /** Returns whether the changes stay unapplied until the server has checked its next write. */
  boolean pull(Step step, Server server, Server source, boolean mayHold) {
    Dice dice = dice(step, "pull");
    switch (number == 0 ? 0 : dice.below(6)) {
      case 1 -> server.pullInBulk(source, 1 + dice.below(8));
      case 2, 3 -> server.mount(source);
      default -> {
        boolean holds = number != 0 && mayHold && dice.below(3) > 0;
        if (holds) {
          server.core().hold();
        }
        int unit = 1 + server.backlogFrom(source) / MOST_BATCHES;
        server.core().batch =
            number == 0 || dice.oneIn(2) ? Integer.MAX_VALUE : unit * (1 + dice.below(3));
        server.core().pull(source.core());
        return holds;
      }
    }
    return false;
  }

  /** Whether a pull stops in the middle of a request, for a look. */
  boolean looksHalfway(Step pull) {
    return number == 0 || dice(pull, "halfway").oneIn(3);
  }

  /** Whether the first server has removed the others, and readmits them at each pull. */
  boolean removesPeers() {
    return number != 0 && number % 2 == 0;
  }

  /** Whether a server that has no part in the step does its chores meanwhile. */
  boolean hasTurn(Step step, String server) {
    return number != 0 && dice(step, "chores of " + server).oneIn(2);
  }

  /** Returns whether the server has restarted. */
  boolean tend(Step step, Server server) throws IOException {
    switch (number == 0 ? -1 : dice(step, "tend").below(40)) {
      case 0, 1, 2, 3 -> server.directory().flush();
      case 4, 5 -> server.directory().upkeep().mergeLayers();
      case 6, 7, 8 -> server.directory().tidy();
      case 9 -> {
        server.restart();
        return true;
      }
      default -> {}
    }
    return false;
  }
}
