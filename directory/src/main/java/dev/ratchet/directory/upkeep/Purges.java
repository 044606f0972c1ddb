package dev.ratchet.directory.upkeep;

import dev.ratchet.directory.apply.PurgedEntries;
import dev.ratchet.state.EntryState;
import dev.ratchet.store.Database;
import dev.ratchet.store.Family;
import dev.ratchet.store.KeyValueBatch;
import dev.ratchet.store.Keys;

/** What purged tombstones leave behind. */
public final class Purges {
  private Purges() {}

  public static void note(Database database, long id, EntryState tombstone, KeyValueBatch batch) {
    if (tombstone.usn() > lastUsn(database)) {
      batch.put(Family.META, Keys.Meta.PURGED_USN.key(), Keys.number(tombstone.usn()));
    }
    PurgedEntries.note(database, id, tombstone, batch);
  }

  /** The last position in the journal whose delete can no longer be listed, or 0. */
  public static long lastUsn(Database database) {
    byte[] noted = database.get(Family.META, Keys.Meta.PURGED_USN.key());
    return noted.length == 0 ? 0 : Keys.lastNumber(noted);
  }
}
