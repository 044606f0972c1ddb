package dev.ratchet.directory.index;

import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import org.jspecify.annotations.Nullable;
import dev.ratchet.directory.storage.Ids;
import dev.ratchet.directory.storage.Keys;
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
@SuppressWarnings("BadInstanceof")
public final class Grams {
  private static final int GRAM_BYTES = 3;
  private static final int GRAM_MASK = 0xFFFFFF;

  /** A list covers IDs that differ in these bits only, which bounds its size. */
  static final int RANGE_BITS = 16;

  /** By hash of {@link Holders#piece}, at most half full. */
  private @Nullable Holders[] table = new Holders[16];

  private int size;

  /** The entries that hold one piece, as steps from each ID to the next. */
  private static final class Holders {
    /** The index's number, then the piece's bytes. */
    final long piece;

    final ByteWriter steps = new ByteWriter(16);
    long last = -1;
    int count;

    Holders(long piece) {
      this.piece = piece;
    }

    void add(long id) {
      if (id != last) {
        steps.varLong(id - last);
        last = id;
        count++;
      }
    }

    long[] sorted() {
      long[] ids = new long[count];
      ByteReader in = new ByteReader(steps.array());
      boolean ascending = true;
      long id = -1;
      for (int i = 0; i < count; i++) {
        long step = in.varLong();
        ascending &= step > 0;
        id += step;
        ids[i] = id;
      }
      return ascending ? ids : new Ids().addAll(ids).sorted();
    }
  }

  /** Notes each piece of a normalised value. A zero byte stands for its end. */
  public void add(IndexedValue indexed) {
    byte[] value = indexed.value();
    long gram = 0;
    for (int i = 0; i <= value.length; i++) {
      gram = (gram << 8 | (i < value.length ? value[i] & 0xFF : 0)) & GRAM_MASK;
      if (i >= GRAM_BYTES - 1) {
        long piece = (long) indexed.index() << 24 | gram;
        Holders holders = table[slot(piece)];
        (holders != null ? holders : insert(piece)).add(indexed.id());
      }
    }
  }

  /** Where the piece is, or else where it belongs. */
  private int slot(long piece) {
    int slot = (int) ((piece * 0x9E3779B97F4A7C15L) >>> 32) & (table.length - 1);
    while (table[slot] instanceof Holders other && other.piece != piece) {
      slot = (slot + 1) & (table.length - 1);
    }
    return slot;
  }

  private Holders insert(long piece) {
    if (2 * ++size > table.length) {
      List<Holders> all = all();
      table = new Holders[4 * table.length];
      all.forEach(each -> table[slot(each.piece)] = each);
    }
    Holders holders = new Holders(piece);
    table[slot(piece)] = holders;
    return holders;
  }

  private List<Holders> all() {
    List<Holders> all = new ArrayList<>(size);
    for (Holders holders : table) {
      if (holders != null) {
        all.add(holders);
      }
    }
    return all;
  }

  /** Gives each key with the bytes to append to it, in no particular order. */
  public void drain(BiConsumer<byte[], byte[]> append) {
    for (Holders holders : all()) {
      drain(prefix((int) (holders.piece >>> 24), (int) holders.piece), holders.sorted(), append);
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
