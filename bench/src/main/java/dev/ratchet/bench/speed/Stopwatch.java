package dev.ratchet.bench.speed;

import com.unboundid.ldap.sdk.LDAPException;
import dev.ratchet.bench.result.Report;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Times single requests, and reports a figure only where every answer was right. */
record Stopwatch(Report report, Duration budget, Consumer<String> progress) {
  /** Makes a request, and says whether its answer was right. */
  interface Step {
    boolean run() throws LDAPException;
  }

  private static final int FEWEST_RUNS = 3;

  /** A run that takes this long is not repeated. */
  private static final long LONG_RUN_NANOS = Duration.ofSeconds(10).toNanos();

  void once(String name, Step step) {
    once(name, step, () -> true);
  }

  /** With an untimed step that checks the answer. */
  void once(String name, Step step, Step check) {
    measure(name, step, check, 1, Duration.ZERO);
  }

  /** The median of as many runs as fit the budget. */
  void median(String name, Step step) {
    median(name, step, () -> true);
  }

  /** As above, with an untimed step after each run that undoes it. */
  void median(String name, Step step, Step undo) {
    measure(name, step, undo, FEWEST_RUNS, budget);
  }

  private void measure(String name, Step step, Step undo, int fewestRuns, Duration atLeast) {
    progress.accept(name);
    List<Long> nanos = new ArrayList<>();
    long end = System.nanoTime() + atLeast.toNanos();
    try {
      while (nanos.size() < fewestRuns || System.nanoTime() - end < 0) {
        long start = System.nanoTime();
        boolean right = step.run();
        nanos.add(System.nanoTime() - start);
        if (!undo.run() || !right) {
          report.failure(name, "WRONG ANSWER");
          return;
        } else if (nanos.getLast() > LONG_RUN_NANOS) {
          break;
        }
      }
    } catch (LDAPException e) {
      report.remark(name, "refused with " + e.getResultCode());
      return;
    }
    nanos.sort(null);
    report.figure(name + "_ms", nanos.get(nanos.size() / 2) / 1e6);
  }
}
