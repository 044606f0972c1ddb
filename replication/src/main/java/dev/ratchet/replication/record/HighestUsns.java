package dev.ratchet.replication.record;

import dev.ratchet.model.RunId;

/**
 * The highest USN that has been noted for each run. Every change is looked up once for each link,
 * so the table is one array, and a look-up follows no reference. See journal/cost-of-a-turn.md.
 */
public final class HighestUsns {
  /** A row is a run's two halves and its USN, which is 0 in a free row. */
  private static final int WIDTH = 3;

  private long[] table = new long[4 * WIDTH];
  private int runs;

  /** It is 0 for a run that has not been noted. */
  public long of(RunId run) {
    return table[rowOf(run.high(), run.low()) + 2];
  }

  public void raise(RunId run, long usn) {
    raise(run.high(), run.low(), usn);
  }

  private void raise(long high, long low, long usn) {
    int row = rowOf(high, low);
    if (usn > table[row + 2]) {
      runs += table[row + 2] == 0 ? 1 : 0;
      table[row] = high;
      table[row + 1] = low;
      table[row + 2] = usn;
      if (2 * WIDTH * runs > table.length) {
        grow();
      }
    }
  }

  /** The index of the run's row, or of the free one that it would take. A run's name is a hash. */
  private int rowOf(long high, long low) {
    int row = WIDTH * (Long.hashCode(high + low) & (table.length / WIDTH - 1));
    while (table[row + 2] != 0 && (table[row] != high || table[row + 1] != low)) {
      row = row + WIDTH == table.length ? 0 : row + WIDTH;
    }
    return row;
  }

  private void grow() {
    long[] old = table;
    table = new long[2 * old.length];
    runs = 0;
    for (int row = 0; row < old.length; row += WIDTH) {
      raise(old[row], old[row + 1], old[row + 2]);
    }
  }
}
