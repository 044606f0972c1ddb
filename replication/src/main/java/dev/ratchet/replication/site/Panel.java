package dev.ratchet.replication.site;

import dev.ratchet.model.RunId;
import java.util.List;
import java.util.function.Predicate;

/**
 * The few members of a large site that grant short leases, as a sorted list of their runs. The
 * other members only <em>refer</em> a holder to them, and wait for most of the panel in its place.
 * Each server chooses a panel, and each lease names one, so a bad choice costs only time. See
 * journal/a-panel-grants-short-leases.md.
 */
final class Panel {
  static final int SIZE = 3;
  static final List<RunId> NONE = List.of();

  private Panel() {}

  /** How many make a majority. Any two share a member. */
  static int most(List<RunId> panel) {
    // Safety rule: panel-stands-in.
    return panel.size() / 2 + 1;
  }

  static boolean hasMost(List<RunId> panel, Predicate<RunId> counts) {
    int count = 0;
    for (RunId run : panel) {
      count += counts.test(run) ? 1 : 0;
    }
    return count >= most(panel);
  }
}
