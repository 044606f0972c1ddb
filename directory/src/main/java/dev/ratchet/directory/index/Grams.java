package dev.ratchet.directory.index;

import dev.ratchet.directory.storage.Ids;
import dev.ratchet.directory.storage.Keys;
import dev.ratchet.model.Invariant;
import dev.ratchet.schema.Filter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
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

  private static final int ENTRY_BITS = 24;

  /** Words of (index, piece, position in {@link #entries}). Sorting them gathers each list. */
  private final Ids pieces = new Ids();

  private final Ids entries = new Ids();

  /** Notes each piece of a normalised value. A zero byte stands for its end. */
  public void add(IndexedValue indexed) {
    if (entries.size() == 0 || entries.get(entries.size() - 1) != indexed.id()) {
      Invariant.check(entries.size() < 1 << ENTRY_BITS, "pieces are drained in time");
      entries.add(indexed.id());
    }
    byte[] value = indexed.value();
    long gram = 0;
    for (int i = 0; i <= value.length; i++) {
      gram = (gram << 8 | (i < value.length ? value[i] & 0xFF : 0)) & GRAM_MASK;
      if (i >= GRAM_BYTES - 1) {
        pieces.add(((long) indexed.index() << 24 | gram) << ENTRY_BITS | (entries.size() - 1));
      }
    }
  }

  /** Gives each key with the bytes to append to it. */
  public void drain(BiConsumer<byte[], byte[]> append) {
    long[] words = pieces.sorted();
    for (int i = 0; i < words.length; ) {
      long list = words[i] >>> ENTRY_BITS;
      Ids ids = new Ids();
      for (; i < words.length && words[i] >>> ENTRY_BITS == list; i++) {
        ids.add(entries.get((int) words[i] & ((1 << ENTRY_BITS) - 1)));
      }
      drain(prefix((int) (list >>> 24), (int) list), ids.sorted(), append);
    }
  }

  private static void drain(byte[] prefix, long[] ids, BiConsumer<byte[], byte[]> append) {
    for (int from = 0, to = 0; from < ids.length; from = to) {
      while (to < ids.length && ids[to] >>> RANGE_BITS == ids[from] >>> RANGE_BITS) {
        to++;
      }
      append.accept(
          Keys.posting(prefix, ids[from] >>> RANGE_BITS),
          Ids.encode(Arrays.copyOfRange(ids, from, to)));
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
