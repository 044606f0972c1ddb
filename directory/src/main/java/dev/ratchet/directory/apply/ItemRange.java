package dev.ratchet.directory.apply;

import dev.ratchet.directory.storage.Ids;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/**
 * What many sorted slices hold for a range of entry IDs. It is read in chunks that fit a core's own
 * cache, since copying a chunk together and sorting it again is quicker than merging the slices.
 */
final class ItemRange {
  private static final int CHUNK_ITEMS = 4096;
  private static final int SAMPLES_A_CHUNK = 8;

  private final List<EntryItems> slices;
  private final long afterId;

  /** The highest ID of each chunk. */
  private final long[] chunkEnds;

  private ItemRange(List<EntryItems> slices, long afterId, long[] chunkEnds) {
    this.slices = slices;
    this.afterId = afterId;
    this.chunkEnds = chunkEnds;
  }

  /** Up to so many ranges with about as many items each, in order and none empty. */
  static List<ItemRange> split(List<EntryItems> slices, int parts) {
    long items = slices.stream().mapToLong(EntryItems::count).sum();
    int stride = Math.clamp(items / parts, SAMPLES_A_CHUNK, CHUNK_ITEMS) / SAMPLES_A_CHUNK;
    long[] ends = chunkEnds(slices, stride);
    List<ItemRange> ranges = new ArrayList<>();
    int count = Math.min(parts, ends.length);
    for (int part = 0; part < count; part++) {
      int from = ends.length * part / count;
      long[] own = Arrays.copyOfRange(ends, from, ends.length * (part + 1) / count);
      ranges.add(new ItemRange(slices, from == 0 ? Long.MIN_VALUE : ends[from - 1], own));
    }
    return ranges;
  }

  /** Each is the ID of some item, and the last is the highest. */
  private static long[] chunkEnds(List<EntryItems> slices, int stride) {
    Ids sampled = new Ids();
    int item = 0;
    for (EntryItems slice : slices) {
      for (; item < slice.count(); item += stride) {
        sampled.add(slice.id(item));
      }
      item -= slice.count();
      if (slice.count() > 0) {
        sampled.add(slice.id(slice.count() - 1));
      }
    }
    long[] samples = sampled.toArray();
    Arrays.sort(samples);
    Ids ends = new Ids();
    for (int i = samples.length - 1; i >= 0; i -= SAMPLES_A_CHUNK) {
      ends.add(samples[i]);
    }
    return ends.sorted();
  }

  /** Gives the chunks in order. Each has all the items of its entries, in the journal's order. */
  void forEachChunk(Consumer<EntryItems> action) {
    EntryItems chunk = new EntryItems(CHUNK_ITEMS, 0);
    int[] next = slices.stream().mapToInt(slice -> slice.after(afterId, 0)).toArray();
    for (long lastId : chunkEnds) {
      for (int i = 0; i < next.length; i++) {
        int end = slices.get(i).after(lastId, next[i]);
        chunk.addAll(slices.get(i), next[i], end);
        next[i] = end;
      }
      action.accept(chunk);
      chunk.clear();
    }
  }
}
