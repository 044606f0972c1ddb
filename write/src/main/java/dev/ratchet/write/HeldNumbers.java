package dev.ratchet.write;

import dev.ratchet.directory.Directory;
import dev.ratchet.directory.index.Catalog;
import dev.ratchet.directory.index.DeletedNumbers;
import dev.ratchet.directory.index.Index;
import dev.ratchet.directory.published.PublishedState;
import dev.ratchet.directory.recycle.Tombstones;
import dev.ratchet.schema.AttributeType;
import dev.ratchet.state.EntryState;
import dev.ratchet.state.StateCodec;
import dev.ratchet.store.Database;
import dev.ratchet.store.EntryEvent;
import dev.ratchet.store.Family;
import dev.ratchet.store.Ids;
import dev.ratchet.store.KeyValueBatch;
import dev.ratchet.store.Keys;
import dev.ratchet.store.Levels;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;

/**
 * Tells whether any entry has a number, be it live, hidden or deleted. A deleted one stays in the
 * index only until its delete is in a layer, so the {@link DeletedNumbers} must keep up with those.
 */
final class HeldNumbers {
  private static final int SLICE_KEYS = 1024;

  private final Directory directory;
  private final PublishedState published;
  private final Database database;

  /** The numbers of all that was deleted up to here are noted. */
  private volatile long notedUsn;

  private CompletableFuture<Void> noting = CompletableFuture.completedFuture(null);

  HeldNumbers(Directory directory) {
    this.directory = directory;
    published = directory.published();
    database = published.store().database();
    byte[] noted = database.get(Family.META, Keys.Meta.NUMBERS_NOTED.key());
    notedUsn = noted.length == 0 ? 0 : Keys.lastNumber(noted);
  }

  /** False counts only if {@link #isComplete} holds afterwards. */
  boolean contains(AttributeType type, byte[] value) {
    byte[] key = DeletedNumbers.key(type, value);
    return isIndexed(type, value, key) || DeletedNumbers.isNoted(database, key);
  }

  /** An index that is being built again keeps the keys that it had, also of deleted entries. */
  private boolean isIndexed(AttributeType type, byte[] value, byte[] key) {
    Catalog catalog = published.catalog();
    for (Index index : catalog.indexes(type)) {
      if (!index.grams() && !index.listsSeveral() && lists(index, type.prepare(value), key)) {
        return true;
      }
    }
    return catalog.ready(type, false) == null && directory.holding(type, value, 1).length > 0;
  }

  private boolean lists(Index index, byte[] prepared, byte[] key) {
    for (long id : published.store().term(Keys.term(index.number(), prepared))) {
      for (byte[] held : DeletedNumbers.keysOf(stateOf(id), published.schema())) {
        if (Arrays.equals(held, key)) {
          return true;
        }
      }
    }
    return false;
  }

  long notedUsn() {
    return notedUsn;
  }

  /** Whether notes that reached so far have all that the indexes may have lost. */
  boolean isComplete(long throughUsn) {
    return throughUsn >= database.above(Levels::lastSealedUsn)
        && throughUsn >= published.layers().baseUsn();
  }

  /** Brings the notes up to date on another thread. The first time, it reads the whole bin. */
  synchronized CompletableFuture<Void> catchUp() {
    if (noting.isDone()) {
      noting =
          CompletableFuture.runAsync(
              this::noteDeleted, Thread.ofPlatform().name("write-numbers").daemon()::start);
    }
    return noting;
  }

  private void noteDeleted() {
    long usn = published.appliedUsn();
    if (usn == notedUsn) {
      return;
    }
    KeyValueBatch batch = new KeyValueBatch();
    for (long id : toNote(notedUsn == 0 ? 0 : notedUsn + 1)) {
      DeletedNumbers.note(stateOf(id), published.schema(), batch);
      if (batch.size() >= SLICE_KEYS) {
        published.write(batch);
        batch.clear();
      }
    }
    published.write(batch);
    KeyValueBatch progress = new KeyValueBatch();
    progress.put(Family.META, Keys.Meta.NUMBERS_NOTED.key(), Keys.number(usn));
    published.asWriter(() -> published.layers().saveWithNextSeal(progress));
    notedUsn = usn;
  }

  /**
   * A number in the base stays in the index until the fold that notes it. So of the millions that a
   * mount may delete, only those are looked up whose rows in the levels may have a number.
   */
  long[] toNote(long fromUsn) {
    long[] above =
        database.above(levels -> {
          Levels recent = levels.since(fromUsn);
          return new Ids()
              .addAll(numbered(levels, Tombstones.inLevels(levels, fromUsn)))
              .addAll(numbered(recent, Tombstones.deletedEarlier(levels, fromUsn)))
              .addAll(recent.entries(EntryEvent.UNTIDIED))
              .toArray();
        });
    return new Ids().addAll(above).addAll(Tombstones.inBase(published, fromUsn)).sorted();
  }

  /** A rename that races the removal of its value leaves a number that only the name has. */
  private long[] numbered(Levels levels, long[] ids) {
    return new Ids()
        .addAll(levels.having(ids, this::isNumber))
        .addAll(levels.among(ids, EntryEvent.RENAMED))
        .toArray();
  }

  private boolean isNumber(String attribute) {
    return DeletedNumbers.isNumber(published.schema().attr(attribute).type());
  }

  private EntryState stateOf(long id) {
    return StateCodec.decode(database.get(Family.ENTRIES, Keys.number(id)));
  }
}
