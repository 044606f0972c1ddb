package dev.ratchet.store;

import java.util.BitSet;

/**
 * Remembers which indexes have no key. Each batch with a delete asks that of several, and a seek in
 * each would cost more than the rest of a small batch. For the writer.
 */
public final class EmptyIndexes {
  private final Database database;
  private final BitSet asked = new BitSet();
  private final BitSet used = new BitSet();

  EmptyIndexes(Database database) {
    this.database = database;
  }

  /** An index that has lost its last key may still count as used. */
  public boolean isEmpty(int index) {
    if (!asked.get(index)) {
      database.scan(
          Family.INDEX,
          Keys.index(index),
          Keys.index(index + 1),
          _ -> {
            used.set(index);
            return false;
          });
      asked.set(index);
    }
    return !used.get(index);
  }

  void noteWrites(KeyValueBatch batch) {
    for (int i = 0; i < batch.size(); i++) {
      if (batch.family(i) == Family.INDEX) {
        used.set(Keys.indexOf(batch.key(i)));
      }
    }
  }

  /** For when layers come, or their sections come to stand for other indexes. */
  public void askAgain() {
    asked.clear();
  }
}
