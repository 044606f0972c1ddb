package dev.ratchet.directory.index;

import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import dev.ratchet.schema.Filter;
import dev.ratchet.store.Family;
import dev.ratchet.store.Ids;
import dev.ratchet.store.IndexedValue;
import dev.ratchet.store.KeyValueBatch;
import dev.ratchet.store.Keys;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;

/**
 * The substring index: for each three bytes, lists of the entries that have held them. A value has
 * dozens of such pieces, so a key for each would dwarf the entries; lists take about a byte a
 * piece.
 */
public final class Grams {
  private static final int GRAM_BYTES = 3;
  private static final int GRAM_MASK = 0xFFFFFF;

  /** A list covers IDs that differ in these bits only, which bounds its size. */
  static final int RANGE_BITS = 16;

  /**
   * By index, each value's ID and bytes. Cutting one index's values in one go keeps its lists in
   * the processor's cache.
   */
  private final Map<Integer, ByteWriter> values = new TreeMap<>();

  /** Notes each piece of a normalised value. A zero byte stands for its end. */
  public void add(IndexedValue indexed) {
    values
        .computeIfAbsent(indexed.index(), _ -> new ByteWriter())
        .varLong(indexed.id())
        .bytes(indexed.value());
  }

  /** Gives each key with the bytes to append to it, in no particular order. */
  public void drain(BiConsumer<byte[], byte[]> append) {
    values.forEach((index, noted) -> {
      GramLists lists = new GramLists();
      for (var in = new ByteReader(noted.array(), 0, noted.size()); in.hasMore(); ) {
        long id = in.varLong();
        cut(noted.array(), in.skip(in.varInt()), in.position(), id, lists);
      }
      lists.forEach((ids, gram) -> drain(prefix(index, gram), ids, append));
    });
  }

  /** The appends that enter these values in their indexes. */
  public static KeyValueBatch appends(List<IndexedValue> values) {
    Grams grams = new Grams();
    values.forEach(grams::add);
    KeyValueBatch appends = new KeyValueBatch();
    grams.drain((key, list) -> appends.append(Family.INDEX, key, list));
    return appends;
  }

  private static void cut(byte[] bytes, int start, int end, long id, GramLists lists) {
    int gram = 0;
    for (int i = start; i <= end; i++) {
      gram = (gram << 8 | (i < end ? bytes[i] & 0xFF : 0)) & GRAM_MASK;
      if (i - start >= GRAM_BYTES - 1) {
        lists.add(gram, id);
      }
    }
  }

  private static void drain(byte[] prefix, long[] ids, BiConsumer<byte[], byte[]> append) {
    for (int from = 0, to = 0; from < ids.length; from = to) {
      while (to < ids.length && ids[to] >>> RANGE_BITS == ids[from] >>> RANGE_BITS) {
        to++;
      }
      append.accept(
          Keys.posting(prefix, ids[from] >>> RANGE_BITS),
          Ids.encode(to - from == ids.length ? ids : Arrays.copyOfRange(ids, from, to)));
    }
  }

  /** Whether the assertion has a piece to look for. */
  public static boolean usable(Filter.Substring term) {
    return pieces(term).length > 0;
  }

  static long[] pieces(Filter.Substring term) {
    List<byte[]> parts = new ArrayList<>(term.any());
    if (term.initial() != null) {
      parts.add(term.initial());
    }
    if (term.last() != null) {
      parts.add(Arrays.copyOf(term.last(), term.last().length + 1));
    }
    Ids grams = new Ids();
    for (byte[] part : parts) {
      for (int i = 0; i + GRAM_BYTES <= Math.min(part.length, Keys.MAX_TERM_VALUE_BYTES); i++) {
        grams.add((part[i] & 0xFF) << 16 | (part[i + 1] & 0xFF) << 8 | (part[i + 2] & 0xFF));
      }
    }
    return grams.sorted();
  }

  static byte[] prefix(int index, int gram) {
    return Keys.prefix(index, new byte[] {(byte) (gram >> 16), (byte) (gram >> 8), (byte) gram});
  }
}
