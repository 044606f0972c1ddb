package dev.ratchet.directory.apply;

import dev.ratchet.directory.index.Catalog;
import dev.ratchet.directory.index.Index;
import dev.ratchet.directory.storage.Batch;
import dev.ratchet.directory.storage.Family;
import dev.ratchet.directory.storage.Keys;
import java.util.HashMap;
import java.util.Map;

/**
 * Counts the replaced and deleted values that each substring index still lists. Taking one out
 * would rewrite dozens of lists, so the index is built anew once they outnumber the entries.
 */
final class StaleValues {
  private static final long FEW = 10_000;

  private final Shown shown;
  private final Map<Integer, Long> unsaved = new HashMap<>();

  StaleValues(Shown shown) {
    this.shown = shown;
  }

  void add(int index) {
    unsaved.merge(index, 1L, Long::sum);
  }

  /** For the writer. */
  void save(Batch batch) {
    Catalog catalog = shown.catalog();
    for (Index index : shown.catalog().indexes()) {
      if (unsaved.get(index.number()) instanceof Long added) {
        byte[] key = Keys.Meta.STALE_VALUES.key(Keys.index(index.number()));
        byte[] stored = shown.store().database().get(Family.META, key);
        long count = added + (stored.length == 0 ? 0 : Keys.lastNumber(stored));
        batch.put(Family.META, key, Keys.number(count));
        if (count > Math.max(FEW, shown.entries())) {
          catalog = catalog.withSuccessor(index);
        }
      }
    }
    unsaved.clear();
    if (catalog.indexes().size() > shown.catalog().indexes().size()) {
      shown.publish(catalog);
    }
  }
}
