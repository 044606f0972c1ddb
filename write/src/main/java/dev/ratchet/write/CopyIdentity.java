package dev.ratchet.write;

import dev.ratchet.directory.Directory;
import dev.ratchet.directory.apply.PurgedEntries;
import dev.ratchet.directory.recycle.Tombstone;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.state.change.Op;
import dev.ratchet.store.Database;
import dev.ratchet.store.Family;
import dev.ratchet.store.Keys;
import dev.ratchet.write.request.ParsedWrite.Original;
import dev.ratchet.write.request.Refusal;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;

/**
 * The key of an entry that is added with a given entryUUID. Servers cannot ask each other first, so
 * they all derive the same key, and two such adds merge into one entry. The add also erases each
 * earlier life of that entryUUID, which another server could be undeleting.
 */
final class CopyIdentity {
  private final Directory directory;
  private final Reads reads;
  private final List<Op> erasures = new ArrayList<>(0);
  final UUID uuid;
  final long id;

  CopyIdentity(Original original, Reads reads) throws Refusal {
    this.reads = reads;
    directory = reads.directory();
    uuid = original.uuid();
    // Safety rule: one-key-a-uuid.
    id = original.isRecent() && !isUsed(original.id()) ? original.id() : firstUnusedKey(original);
    // Last, so that it sees an add or an undelete that took one of the keys meanwhile.
    reads.requireFree(uuid);
  }

  private long firstUnusedKey(Original original) {
    eraseIfKept(original.id());
    for (int life = 0; ; life++) {
      long key = EntryId.copied(uuid, life);
      if (!isUsed(key)) {
        return key;
      } else if (key != original.id()) {
        eraseIfKept(key);
      }
    }
  }

  private boolean isUsed(long key) {
    reads.dependOn(ReadKey.place(key));
    return isUsed(key, directory);
  }

  static boolean isUsed(long key, Directory directory) {
    Database database = directory.published().store().database();
    return database.get(Family.ENTRIES, Keys.number(key)).length > 0
        || PurgedEntries.isNoted(database, key);
  }

  private void eraseIfKept(long key) {
    reads.dependOn(ReadKey.place(key));
    if (Tombstone.of(directory, key) instanceof Tombstone kept && kept.uuid().equals(uuid)) {
      erasures.add(new Op.Delete(key));
    }
  }

  List<Op> erasures() {
    return erasures;
  }
}
