package dev.ratchet.replication.write;

import dev.ratchet.model.RequestStage;
import dev.ratchet.model.Write;
import dev.ratchet.replication.log.Applier;
import dev.ratchet.replication.log.Log;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * Tells each stamped write what it waits for. Its copies are made side by side, so each counts only
 * from when the one before it is done.
 */
final class WriteProgress {
  private record Stamped(Write write, long usn) {}

  /** The writes that go on to {@code next} once {@code doneUsn} has reached them. */
  private record Step(LongSupplier doneUsn, RequestStage next, Deque<Stamped> waiting) {
    Step(LongSupplier doneUsn, RequestStage next) {
      this(doneUsn, next, new ArrayDeque<>());
    }
  }

  private final List<Step> steps;

  WriteProgress(Log log, Applier applier) {
    steps =
        List.of(
            new Step(log::durableUsn, RequestStage.WITNESS),
            new Step(applier::witnessedUsn, RequestStage.SECOND_SITE),
            new Step(applier::confirmedUsn, RequestStage.APPLYING),
            new Step(applier::appliedUsn, RequestStage.SITE_ROUND));
  }

  void stamped(Write write, long usn) {
    write.enters(RequestStage.JOURNAL_SYNC);
    steps.getFirst().waiting.add(new Stamped(write, usn));
  }

  void advance() {
    for (int i = 0; i < steps.size(); i++) {
      Step step = steps.get(i);
      while (step.waiting.peek() instanceof Stamped first
          && first.usn <= step.doneUsn.getAsLong()) {
        step.waiting.remove();
        first.write.enters(step.next);
        if (i + 1 < steps.size()) {
          steps.get(i + 1).waiting.add(first);
        }
      }
    }
  }
}
