package dev.ratchet.directory.search;

import dev.ratchet.directory.entry.Attribute;
import dev.ratchet.directory.entry.DerivedAttributes;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.entry.EntryFinder;
import dev.ratchet.directory.published.PublishedState;
import dev.ratchet.schema.Attr;
import dev.ratchet.state.Row;
import dev.ratchet.state.StateCodec;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.store.CachedStore;
import dev.ratchet.store.Family;
import dev.ratchet.store.Keys;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads and tests a long search's candidates a batch at a time, on whatever cores are free. The
 * batch grows while it stays quick and small, so a search that is cut short has wasted little.
 */
final class CandidateFilter {
  /**
   * An entry as it was at the batch's USN or later.
   *
   * @param parent the one that it was shown under, or NONE if it was not live
   * @param row null unless it may match
   */
  record Glance(long id, long parent, @Nullable Row row) {}

  /** {@code rowBytes} is about how much memory the glances' rows take. */
  record Batch(List<Glance> glances, long usn, long rowBytes) {}

  private static final int MIN_ENTRIES = 32;
  private static final int MAX_ENTRIES = 2048;
  private static final int MAX_SLICES = 8;

  /** On average. A block holds about so many entries. */
  private static final int MAX_NEIGHBOUR_GAP = 8;

  /** Less work is not worth waking a thread for. */
  private static final long MIN_SLICE_NANOS = 200_000;

  /**
   * Entries that fail the test take no room, so a batch with few matches may be this much longer.
   */
  private static final int SPARSE_FACTOR = 8;

  private static final int ROW_OVERHEAD_BYTES = 96;
  private static final int MAX_SLICE_BYTES = 384 << 10;
  private static final long MAX_BATCH_NANOS = 8_000_000;

  private final PublishedState published;
  private final Predicate<Entry> test;
  private final BiPredicate<Entry, Attr> wanted;
  private int batchEntries = MIN_ENTRIES;
  private long entryNanos = 1;
  private long wastedNanos;

  /** Each slice takes at least one entry, so very large ones are not read side by side. */
  private boolean metHugeEntry;

  /** The cursor tests each match again, so the test is left out here while most pass it. */
  private boolean testing = true;

  /** One thread's part of a batch. */
  private final class Slice {
    final EntryFinder lookup = new EntryFinder(published);
    final List<Glance> glances = new ArrayList<>();
    final long start = System.nanoTime();
    long nanos;
    long rowBytes;
    int bytes;

    /** Says whether there is room for more. */
    boolean add(long id, @Nullable Row row) {
      long usn = published.appliedUsn();
      Entry entry = row == null ? null : lookup.entry(row);
      boolean keep = entry != null && (!testing || mayMatch(entry, usn));
      glances.add(
          new Glance(id, entry == null ? EntryId.NONE : entry.parentId(), keep ? row : null));
      if (keep && row != null) {
        bytes += row.bytes().length;
        rowBytes += ROW_OVERHEAD_BYTES + row.bytes().length;
      }
      if (keep && entry != null && entry.row().isGroup()) {
        listMembers(entry);
      }
      return !full();
    }

    /** A test that a change has disturbed is left to the cursor. */
    private boolean mayMatch(Entry entry, long usn) {
      boolean[] passes = {false};
      return !lookup.staysAt(usn, entry.id(), () -> passes[0] = test.test(entry)) || passes[0];
    }

    /** The lists are kept, so the thread that sends them finds them ready. */
    private void listMembers(Entry group) {
      for (Attr attr : group.derived()) {
        if (DerivedAttributes.memberKind(attr) != null
            && wanted.test(group, attr)
            && (testing || test.test(group))
            && group.attribute(attr) instanceof Attribute members) {
          bytes += members.berLength();
        }
      }
    }

    Slice ended() {
      nanos = System.nanoTime() - start;
      return this;
    }

    boolean full() {
      return bytes >= MAX_SLICE_BYTES;
    }
  }

  /** Both are called from several threads. {@code wanted} says which members will be sent. */
  CandidateFilter(
      PublishedState published, Predicate<Entry> test, BiPredicate<Entry, Attr> wanted) {
    this.published = published;
    this.wanted = wanted;
    this.test = test;
  }

  /** Takes note, before each batch, of how many of the last one's entries matched. */
  void matched(int matches, int entries) {
    testing = 2 * matches <= entries;
    boolean sparse = SPARSE_FACTOR * matches <= entries;
    batchEntries = Math.min(batchEntries, MAX_ENTRIES * (sparse ? SPARSE_FACTOR : 1));
    wastedNanos += (entries - matches) * entryNanos;
  }

  /** How many candidates the next batch can take. */
  int appetite() {
    return batchEntries;
  }

  /** About how long all threads together have spent on entries that did not match. */
  long wastedNanos() {
    return wastedNanos;
  }

  /** The first few of the IDs from position {@code from} on. */
  Batch read(long[] ids, int from) {
    int end = Math.min(ids.length, from + batchEntries);
    int entries = sliceEntries(end - from);
    boolean neighbours = areNeighbours(ids, from, end);
    return batch(
        Math.ceilDiv(end - from, entries),
        number -> {
          int start = from + number * entries;
          return read(Arrays.copyOfRange(ids, start, Math.min(end, start + entries)), neighbours);
        });
  }

  /**
   * Neighbours are read from the files in one pass, which takes a third of the time and pushes
   * nobody else's entries out of the cache.
   */
  private Slice read(long[] ids, boolean neighbours) {
    Slice slice = new Slice();
    if (neighbours && !seemCached(ids)) {
      sweep(ids, slice);
    }
    int at = slice.glances.size();
    while (at < ids.length && !slice.full() && slice.add(ids[at], published.tree().row(ids[at]))) {
      at++;
    }
    return slice;
  }

  private static boolean areNeighbours(long[] ids, int from, int end) {
    return end - from >= MIN_ENTRIES
        && ids[from] >= EntryId.FIRST_IMPORTED
        && IntStream.range(from + 1, end).allMatch(i -> ids[i - 1] < ids[i])
        && ids[end - 1] - ids[from] < (long) MAX_NEIGHBOUR_GAP * (end - from);
  }

  private boolean seemCached(long[] ids) {
    return IntStream.of(0, ids.length / 2, ids.length - 1)
        .allMatch(i -> published.store().cachedRecord(ids[i]) != null);
  }

  /** Ends at the first ID that has no record. */
  private void sweep(long[] ids, Slice slice) {
    byte[] key = new byte[Long.BYTES];
    published
        .store()
        .database()
        .sweep(
            Family.ENTRIES,
            Keys.number(ids[0]),
            Keys.number(ids[ids.length - 1] + 1),
            at -> {
              at.key(key);
              long id = Keys.lastNumber(key);
              long wantedId = ids[slice.glances.size()];
              return id < wantedId
                  || (id == wantedId && slice.add(id, Row.live(id, StateCodec.fold(at.value()))));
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
    CachedStore store = published.store();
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

  private int sliceEntries(int entries) {
    int least = Math.clamp(MIN_SLICE_NANOS / entryNanos, 1, MAX_ENTRIES / MAX_SLICES);
    return Math.max(least, metHugeEntry ? entries : Math.ceilDiv(entries, MAX_SLICES));
  }

  /** A slice that ran out of room ends the batch. */
  private Batch batch(int slices, IntFunction<Slice> read) {
    long usn = published.appliedUsn();
    long start = System.nanoTime();
    List<Glance> glances = new ArrayList<>(batchEntries);
    boolean full = false;
    metHugeEntry = false;
    long nanos = 0;
    long rowBytes = 0;
    for (Slice slice :
        IntStream.range(0, slices).parallel().mapToObj(read).map(Slice::ended).toList()) {
      metHugeEntry |= slice.bytes > 4 * MAX_SLICE_BYTES;
      if (!full) {
        glances.addAll(slice.glances);
        nanos += slice.nanos;
        rowBytes += slice.rowBytes;
        full = slice.full();
      }
    }
    entryNanos = glances.isEmpty() ? entryNanos : 1 + nanos / glances.size();
    boolean heavy = full || System.nanoTime() - start > MAX_BATCH_NANOS;
    batchEntries = Math.max(heavy ? batchEntries / 2 : 2 * batchEntries, MIN_ENTRIES);
    return new Batch(glances, usn, rowBytes);
  }
}
