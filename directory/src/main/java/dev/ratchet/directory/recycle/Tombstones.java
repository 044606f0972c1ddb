package dev.ratchet.directory.recycle;

import dev.ratchet.directory.published.PublishedState;
import dev.ratchet.store.EntryEvent;
import dev.ratchet.store.Ids;
import dev.ratchet.store.Keys;
import dev.ratchet.store.Levels;

/** Finds the records of deleted entries, by when their last change reached this server. */
public final class Tombstones {
  /** Fewer are quicker to read than all that their layers deleted. */
  private static final int FEW_CHANGES = 10_000;

  private Tombstones() {}

  /**
   * Candidates, in order: every deleted entry with a change at or after that position, and some
   * others. The levels are read first, since a fold moves entries from them to the index.
   */
  public static long[] since(PublishedState published, long journalUsn) {
    long[] above = published.store().database().above(levels -> inLevels(levels, journalUsn));
    return new Ids().addAll(above).addAll(inBase(published, journalUsn)).sorted();
  }

  /** Those of the candidates that have been folded, in order. */
  public static long[] inBase(PublishedState published, long journalUsn) {
    Ids ids = new Ids();
    // The minutes are kept for good, and a list of all tombstones needs none of them.
    long arrivedSeconds = journalUsn == 0 ? 0 : published.minutes().earliestSeconds(journalUsn);
    published
        .store()
        .collect(
            Keys.prefix(Keys.TOMBSTONE_INDEX, Keys.number(arrivedSeconds)),
            Keys.index(Keys.TOMBSTONE_INDEX + 1),
            ids,
            Integer.MAX_VALUE);
    return ids.sorted();
  }

  /** The other candidates, in order. */
  public static long[] inLevels(Levels all, long journalUsn) {
    Levels levels = all.since(journalUsn);
    Ids changed = new Ids();
    return levels.changedSince(journalUsn, 0, changed, FEW_CHANGES)
        ? changed.sorted()
        : new Ids()
            .addAll(levels.entries(EntryEvent.DELETED))
            .addAll(levels.entries(EntryEvent.UNDELETED))
            .addAll(levels.entries(EntryEvent.UNTIDIED))
            .sorted();
  }

  /**
   * Where {@link #inLevels} gives only the entries that were deleted from that position on, these
   * are the others that may have changed since and lost their keys in a layer.
   */
  public static long[] deletedEarlier(Levels all, long journalUsn) {
    Levels levels = all.since(journalUsn);
    return levels.changedSince(journalUsn, 0, new Ids(), FEW_CHANGES)
        ? new long[0]
        : new Ids()
            .addAll(
                Ids.without(all.entries(EntryEvent.DELETED), levels.entries(EntryEvent.DELETED)))
            .addAll(levels.entries(EntryEvent.KEYLESS))
            .sorted();
  }
}
