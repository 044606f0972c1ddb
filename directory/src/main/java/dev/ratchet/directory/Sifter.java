package dev.ratchet.directory;

import dev.ratchet.directory.apply.Shown;
import dev.ratchet.directory.change.EntryId;
import dev.ratchet.directory.state.Row;
import dev.ratchet.directory.state.StateCodec;
import dev.ratchet.directory.storage.Family;
import dev.ratchet.directory.storage.Keys;
import dev.ratchet.directory.storage.Store;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads and tests a long search's candidates a batch at a time, on whatever cores are free. The
 * batch grows while it stays quick and small, so a search that is cut short has wasted little.
 */
final class Sifter {
  /**
   * An entry as it was at the batch's USN or later.
   *
   * @param parent the one that it was shown under, or NONE if it was not live
   * @param row null unless it may match
   */
  record Glance(long id, long parent, @Nullable Row row) {}

  record Batch(List<Glance> glances, long usn) {}

  private static final int MIN_ENTRIES = 32;
  private static final int SLICE_ENTRIES = 256;
  private static final int MAX_SLICES = 8;

  /**
   * Entries that fail the test take no room, so a batch with few matches may be this much longer.
   */
  private static final int SPARSE_FACTOR = 8;

  private static final int MAX_SLICE_BYTES = 384 << 10;
  private static final long MAX_BATCH_NANOS = 8_000_000;

  private final Shown shown;
  private final Predicate<Entry> test;
  private int batchEntries = MIN_ENTRIES;
  private int maxEntries = MAX_SLICES * SLICE_ENTRIES;
  private long misses;

  /** The cursor tests each match again, so the test is left out here while most pass it. */
  private boolean testing = true;

  /** One thread's part of a batch. */
  private final class Slice {
    final Lookup lookup = new Lookup(shown);
    final List<Glance> glances = new ArrayList<>();
    int bytes;

    /** Says whether there is room for more. */
    boolean add(long id, @Nullable Row row) {
      Entry entry = row == null ? null : lookup.entry(row);
      boolean keep = entry != null && (!testing || test.test(entry));
      glances.add(
          new Glance(id, entry == null ? EntryId.NONE : entry.parentId(), keep ? row : null));
      bytes += keep && row != null ? row.bytes().length : 0;
      return !full();
    }

    boolean full() {
      return bytes >= MAX_SLICE_BYTES;
    }
  }

  /** {@code test} is called from several threads. */
  Sifter(Shown shown, Predicate<Entry> test) {
    this.shown = shown;
    this.test = test;
  }

  /** Takes note of how many of the last batch's entries matched. */
  void matched(int matches, int entries) {
    testing = 2 * matches <= entries;
    maxEntries =
        MAX_SLICES * SLICE_ENTRIES * (SPARSE_FACTOR * matches <= entries ? SPARSE_FACTOR : 1);
    batchEntries = Math.min(batchEntries, maxEntries);
    misses += entries - matches;
  }

  /** How many entries have been read in vain. */
  long misses() {
    return misses;
  }

  /** The first few of the IDs from position {@code from} on. */
  Batch read(long[] ids, int from) {
    int end = Math.min(ids.length, from + batchEntries);
    int entries = sliceEntries(end - from);
    return batch(
        Math.ceilDiv(end - from, entries),
        number -> {
          Slice slice = new Slice();
          int at = from + number * entries;
          int stop = Math.min(end, at + entries);
          while (at < stop && slice.add(ids[at], shown.tree().row(ids[at]))) {
            at++;
          }
          return slice;
        });
  }

  /**
   * The next stored entries in ID order, or none at the end. Each slice takes a span of IDs, apart
   * from the last, which takes a number of entries and so crosses any gap.
   */
  Batch scan(long fromId) {
    int entries = Math.min(batchEntries, sliceEntries(batchEntries));
    int slices = Math.ceilDiv(batchEntries, entries);
    return batch(
        slices,
        number -> {
          long start = fromId + (long) number * entries;
          return scan(start, number == slices - 1 ? Long.MAX_VALUE : start + entries, entries);
        });
  }

  /** From the cache while it has each next ID, and then from the files. It caches nothing. */
  private Slice scan(long start, long end, int entries) {
    Slice slice = new Slice();
    Store store = shown.store();
    long next = start;
    for (byte[] record; (record = store.cachedRecord(next)) != null && record.length > 0; next++) {
      if (!slice.add(next, Row.live(next, record)) || slice.glances.size() == entries) {
        return slice;
      }
    }
    byte[] key = new byte[Long.BYTES];
    store
        .database()
        .sweep(
            Family.ENTRIES,
            Keys.number(next),
            Keys.number(end),
            at -> {
              at.key(key);
              long id = Keys.lastNumber(key);
              return slice.add(id, Row.live(id, StateCodec.fold(at.value())))
                  && slice.glances.size() < entries;
            });
    return slice;
  }

  private static int sliceEntries(int entries) {
    return Math.max(SLICE_ENTRIES, Math.ceilDiv(entries, MAX_SLICES));
  }

  /** A slice that ran out of room ends the batch. */
  private Batch batch(int slices, IntFunction<Slice> read) {
    long usn = shown.appliedUsn();
    long start = System.nanoTime();
    List<Glance> glances = new ArrayList<>(batchEntries);
    boolean full = false;
    for (Slice slice : IntStream.range(0, slices).parallel().mapToObj(read).toList()) {
      if (!full) {
        glances.addAll(slice.glances);
        full = slice.full();
      }
    }
    boolean heavy = full || System.nanoTime() - start > MAX_BATCH_NANOS;
    batchEntries =
        Math.clamp(heavy ? batchEntries / 2 : 2L * batchEntries, MIN_ENTRIES, maxEntries);
    return new Batch(glances, usn);
  }
}
