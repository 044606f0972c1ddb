package dev.ratchet.store;

/** Finds one level's rows for ascending IDs. Rows that lie close together are decoded only once. */
final class RowFinder {
  /** A seek costs about as much as so many steps. */
  private static final int STEPS_A_SEEK = 64;

  private final Level level;
  private KeyScan rows;
  private long at = -1;

  RowFinder(Level level) {
    this.level = level;
    rows = level.rows(0);
  }

  /** Whether the level has a row for it. */
  boolean moveTo(long id) {
    for (int steps = 0; at < id; steps++) {
      rows = steps == STEPS_A_SEEK ? level.rows(id) : rows;
      at = rows.next() ? Keys.lastNumber(rows.key()) : Long.MAX_VALUE;
    }
    return at == id;
  }

  /** The first ID with a row, from the last that was asked for on. */
  long at() {
    return at;
  }

  KeyScan row() {
    return rows;
  }
}
