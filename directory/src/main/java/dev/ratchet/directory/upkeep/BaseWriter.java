package dev.ratchet.directory.upkeep;

import dev.ratchet.directory.index.Grams;
import dev.ratchet.directory.published.PublishedState;
import dev.ratchet.store.BaseTables;
import dev.ratchet.store.Family;
import dev.ratchet.store.Ids;
import dev.ratchet.store.KeyValueBatch;
import dev.ratchet.store.Keys;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.UnaryOperator;

/**
 * Writes folded entries to the base. It hands them to the store's writer in small slices, so that a
 * change never waits long, nor for a thread that has lost its core.
 */
final class BaseWriter {
  /** A change may wait for one slice to be written: a few tenths of a millisecond. */
  static final int MIN_SLICE_WRITES = 128;

  /** Slices take turns with batches of changes, so they grow with those or would fall behind. */
  private static final int SLICE_WRITES_A_CHANGE = 16;

  private static final int MAX_SLICE_WRITES = 1024;
  private static final int SLICE_BYTES_A_WRITE = 512;

  /**
   * What some entries need for the changes up to {@code foldedUsn}, going by the store at {@code
   * usn}.
   */
  record Spell(
      long usn, long foldedUsn, List<FoldedEntry> work, UnaryOperator<FoldedEntry> again) {}

  final StaleValues staleValues;

  private final PublishedState published;
  private final BaseTables base;
  private int sliceWrites = MIN_SLICE_WRITES;

  BaseWriter(PublishedState published) {
    this.published = published;
    base = published.store().database().base();
    staleValues = new StaleValues(published);
  }

  /** Returns about how many bytes it wrote. */
  long write(Spell spell) {
    List<FoldedEntry> work = spell.work;
    for (int from = 0; from < work.size(); ) {
      List<FoldedEntry> slice = sliceAt(from, work);
      long usn = published.appliedUsn();
      renew(slice, spell.usn, spell);
      published.asWriter(() -> {
        renew(slice, usn, spell);
        writeNow(slice, spell.foldedUsn);
      });
      from += slice.size();
      sliceWrites =
          Math.clamp(
              SLICE_WRITES_A_CHANGE * (published.appliedUsn() - usn),
              MIN_SLICE_WRITES,
              MAX_SLICE_WRITES);
    }
    KeyValueBatch pieces =
        Grams.appends(work.stream().flatMap(entry -> entry.values.stream()).toList());
    for (int from = 0; from < pieces.size(); from += sliceWrites) {
      copy(pieces.slice(from, Math.min(from + sliceWrites, pieces.size())));
    }
    long bytes = 0;
    for (FoldedEntry entry : work) {
      bytes += entry.batch.bytes();
      entry.staleValues.forEach(staleValues::add);
      if (entry.deletedGroup) {
        new Janitor(published).forgetMembers(entry.id, entry.whole);
      }
    }
    return bytes;
  }

  /** Writes keys that readers already find in the layers. */
  void copy(KeyValueBatch keys) {
    published.asWriter(() -> published.store().write(keys, deletesOf(keys)));
  }

  private List<FoldedEntry> sliceAt(int from, List<FoldedEntry> work) {
    int to = from;
    for (int writes = 0, bytes = 0;
        to < work.size() && writes < sliceWrites && bytes < sliceWrites * SLICE_BYTES_A_WRITE;
        to++) {
      writes += work.get(to).batch.size();
      bytes += work.get(to).batch.bytes();
    }
    return work.subList(from, to);
  }

  /** Of all changes, only an undelete writes to the base or relies on what that has. */
  private void renew(List<FoldedEntry> slice, long readAtUsn, Spell spell) {
    if (published.history().undeletedSince(readAtUsn)) {
      slice.replaceAll(spell.again);
    }
  }

  private void writeNow(List<FoldedEntry> slice, long foldedUsn) {
    KeyValueBatch batch = new KeyValueBatch();
    // These come first, since another entry may claim the same name.
    releaseNames(slice, batch);
    slice.forEach(entry -> batch.addAll(entry.batch));
    KeyValueBatch outdated = deletesOf(batch);
    Ids unindexed = new Ids();
    for (FoldedEntry entry : slice) {
      if (entry.losesKeys) {
        unindexed.add(entry.id);
      }
      if (entry.shrinks) {
        outdated.delete(Family.ENTRIES, Keys.number(entry.id));
      }
    }
    published.history().noteFolded(foldedUsn, unindexed.toArray());
    published.store().write(batch, outdated);
  }

  private static KeyValueBatch deletesOf(KeyValueBatch batch) {
    KeyValueBatch deletes = new KeyValueBatch();
    for (int i = 0; i < batch.size(); i++) {
      if (batch.kind(i) == KeyValueBatch.Kind.DELETE) {
        deletes.delete(batch.family(i), batch.key(i));
      }
    }
    return deletes;
  }

  private void releaseNames(List<FoldedEntry> work, KeyValueBatch batch) {
    Map<byte[], Ids> leavers = new TreeMap<>(Arrays::compareUnsigned);
    for (FoldedEntry entry : work) {
      entry.staleNames.forEach(name -> leavers.computeIfAbsent(name, _ -> new Ids()).add(entry.id));
    }
    leavers.forEach((name, gone) -> {
      long[] left = Ids.without(Ids.decode(base.get(Family.NAMES, name)), gone.sorted());
      if (left.length == 0) {
        batch.delete(Family.NAMES, name);
      } else {
        batch.put(Family.NAMES, name, Ids.encode(left));
      }
    });
  }
}
