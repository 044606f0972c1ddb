package dev.ratchet.directory.upkeep;

import dev.ratchet.directory.index.Catalog;
import dev.ratchet.directory.index.Index;
import dev.ratchet.directory.published.PublishedState;
import dev.ratchet.store.Family;
import dev.ratchet.store.KeyValueBatch;
import dev.ratchet.store.Keys;
import java.util.HashMap;
import java.util.Map;

/**
 * Counts the replaced and deleted values that each substring index still lists. Taking one out
 * would rewrite dozens of lists, so the index is built anew once they outnumber the entries.
 */
final class StaleValues {
  private static final long FEW = 10_000;

  private final PublishedState published;
  private final Map<Integer, Long> unsaved = new HashMap<>();

  StaleValues(PublishedState published) {
    this.published = published;
  }

  synchronized void add(int index) {
    unsaved.merge(index, 1L, Long::sum);
  }

  /** For the writer. */
  synchronized void save(KeyValueBatch batch) {
    Catalog catalog = published.catalog();
    for (Index index : published.catalog().indexes()) {
      if (unsaved.get(index.number()) instanceof Long added) {
        byte[] key = Keys.Meta.STALE_VALUES.key(Keys.index(index.number()));
        byte[] stored = published.store().database().get(Family.META, key);
        long count = added + (stored.length == 0 ? 0 : Keys.lastNumber(stored));
        batch.put(Family.META, key, Keys.number(count));
        if (count > Math.max(FEW, published.entries())) {
          catalog = catalog.withSuccessor(index);
        }
      }
    }
    unsaved.clear();
    if (catalog.indexes().size() > published.catalog().indexes().size()) {
      published.publish(catalog);
    }
  }
}
