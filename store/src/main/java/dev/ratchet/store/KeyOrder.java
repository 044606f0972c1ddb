package dev.ratchet.store;

import dev.ratchet.model.ByteWriter;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;

/**
 * Sorts keys that lie in one array. It sorts words of (a few key bytes, bytes left, key's number),
 * then each run of ties by its next bytes. Sorting primitives is several times faster than
 * comparing keys that lie apart in memory.
 */
public final class KeyOrder {
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
  private static final int LENGTH_BITS = 3;
  private static final int MAX_DIGIT_BYTES = 6;

  private final byte[] bytes;
  private final int[] starts;
  private final int[] ends;
  private final long[] words;
  private final int numberBits;
  private final int digitBytes;

  private KeyOrder(byte[] bytes, int[] starts, int[] ends, int count) {
    this.bytes = bytes;
    this.starts = starts;
    this.ends = ends;
    words = new long[count];
    Arrays.setAll(words, i -> i);
    numberBits = Integer.SIZE - Integer.numberOfLeadingZeros(count);
    digitBytes = Math.min((Long.SIZE - 1 - LENGTH_BITS - numberBits) / 8, MAX_DIGIT_BYTES);
  }

  /** The numbers of the first {@code count} keys in unsigned order; equal keys keep theirs. */
  public static int[] of(byte[] bytes, int[] starts, int[] ends, int count) {
    KeyOrder keys = new KeyOrder(bytes, starts, ends, count);
    if (count > 1) {
      keys.sort(0, count, 0);
    }
    int[] order = new int[count];
    Arrays.setAll(order, i -> keys.numberOf(keys.words[i]));
    return order;
  }

  /** Puts items in the unsigned order of their keys. */
  public static <T> void sort(List<T> items, Function<T, byte[]> keyOf) {
    List<T> given = new ArrayList<>(items);
    ByteWriter keys = new ByteWriter();
    int[] starts = new int[given.size()];
    int[] ends = new int[given.size()];
    for (int i = 0; i < starts.length; i++) {
      starts[i] = keys.size();
      ends[i] = keys.raw(keyOf.apply(given.get(i))).size();
    }
    int[] order = of(keys.array(), starts, ends, starts.length);
    for (int i = 0; i < order.length; i++) {
      items.set(i, given.get(order[i]));
    }
  }

  /** Up to eight bytes of a key as a number, with zeros beyond its end. */
  public static long digit(byte[] bytes, int at, int end) {
    int left = end - at;
    if (left <= 0) {
      return 0;
    }
    long digit =
        at + Long.BYTES <= bytes.length
            ? (long) LONGS.get(bytes, at)
            : (long) LONGS.get(Arrays.copyOfRange(bytes, at, at + Long.BYTES), 0);
    return left >= Long.BYTES ? digit : digit & ~(-1L >>> (8 * left));
  }

  private void sort(int from, int to, int start) {
    int depth = start;
    boolean ascending;
    do {
      ascending = fill(from, to, depth);
      depth += digitBytes;
    } while (ascending && tied(words[from], words[to - 1]));
    if (!ascending) {
      Arrays.sort(words, from, to);
    }
    for (int run = from, next = from + 1; run < to; run = next++) {
      while (next < to && tied(words[run], words[next])) {
        next++;
      }
      if (next - run > 1) {
        sort(run, next, depth);
      }
    }
  }

  /** Puts each key's digit at that depth into its word, and says whether they are in order. */
  private boolean fill(int from, int to, int depth) {
    boolean ascending = true;
    long previous = 0;
    for (int i = from; i < to; i++) {
      int key = numberOf(words[i]);
      int at = starts[key] + depth;
      long digit = digit(bytes, at, ends[key]) >>> (Long.SIZE - 8 * digitBytes);
      long word =
          (digit << LENGTH_BITS | Math.min(ends[key] - at, digitBytes + 1)) << numberBits | key;
      ascending &= word >= previous;
      words[i] = word;
      previous = word;
    }
    return ascending;
  }

  /** Whether the keys are equal so far, and go on. */
  private boolean tied(long a, long b) {
    return (a ^ b) >>> numberBits == 0
        && ((a >>> numberBits) & ((1 << LENGTH_BITS) - 1)) > digitBytes;
  }

  private int numberOf(long word) {
    return (int) (word & ((1L << numberBits) - 1));
  }
}
