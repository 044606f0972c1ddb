package dev.ratchet.directory.apply;

import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import java.util.Arrays;

/** Runs of bytes, each under an entry's ID, end to end in one array. */
final class EntryItems {
  private static final int DIGIT_BITS = 11;
  private static final int DIGIT_MASK = (1 << DIGIT_BITS) - 1;

  /** A search looks so far ahead first, since it seldom has far to go. */
  private static final int NEAR = 32;

  private final ByteWriter bytes;
  private long[] ids;
  private int[] starts;
  private int count;

  EntryItems(int items, int size) {
    bytes = new ByteWriter(size);
    ids = new long[Math.max(1, items)];
    starts = new int[ids.length];
  }

  /** The item is all that the caller writes before it adds the next. */
  ByteWriter add(long id) {
    reserve(1);
    ids[count] = id;
    starts[count++] = bytes.size();
    return bytes;
  }

  /** Adds the other's items in [from, to). */
  void addAll(EntryItems other, int from, int to) {
    reserve(to - from);
    System.arraycopy(other.ids, from, ids, count, to - from);
    int start = other.start(from);
    int shift = bytes.size() - start;
    for (int item = from; item < to; item++) {
      starts[count++] = other.starts[item] + shift;
    }
    bytes.raw(other.bytes.array(), start, other.start(to) - start);
  }

  private void reserve(int more) {
    if (count + more > ids.length) {
      ids = Arrays.copyOf(ids, Math.max(2 * count, count + more + more / 8));
      starts = Arrays.copyOf(starts, ids.length);
    }
  }

  EntryItems clear() {
    bytes.clear();
    count = 0;
    return this;
  }

  int count() {
    return count;
  }

  long id(int item) {
    return ids[item];
  }

  ByteReader read(int item) {
    return new ByteReader(bytes.array(), starts[item], start(item + 1) - starts[item]);
  }

  private int start(int item) {
    return item < count ? starts[item] : bytes.size();
  }

  /** Among sorted items, the first from {@code from} on whose ID is above this one. */
  int after(long id, int from) {
    int low = from;
    int reach = NEAR;
    while (reach < count - low && ids[low + reach] <= id) {
      low += reach;
      reach *= 2;
    }
    for (int high = Math.min(count, low + reach); low < high; ) {
      int middle = (low + high) >>> 1;
      if (ids[middle] <= id) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** Adds all to an empty list in {@link #order}, and returns that. */
  EntryItems sortInto(EntryItems sorted) {
    sorted.reserve(count);
    int[] places = new int[count];
    for (int item : order()) {
      places[item] = sorted.add(ids[item]).extend(start(item + 1) - starts[item]);
    }
    // Writing to scattered places stalls a core less than reading from them does.
    for (int item = 0; item < count; item++) {
      System.arraycopy(
          bytes.array(),
          starts[item],
          sorted.bytes.array(),
          places[item],
          start(item + 1) - starts[item]);
    }
    return sorted;
  }

  /** The items by ID, and otherwise as they were added. It is a radix sort. */
  int[] order() {
    int[] order = new int[count];
    int[] next = new int[count];
    long differing = 0;
    for (int item = 0; item < count; item++) {
      order[item] = item;
      differing |= ids[item] ^ ids[0];
    }
    while (differing != 0) {
      int shift = Long.numberOfTrailingZeros(differing);
      sortByDigit(shift, order, next);
      int[] spare = order;
      order = next;
      next = spare;
      differing &= ~((long) DIGIT_MASK << shift);
    }
    return order;
  }

  private void sortByDigit(int shift, int[] from, int[] to) {
    int[] places = new int[DIGIT_MASK + 2];
    for (int item = 0; item < count; item++) {
      places[((int) (ids[item] >>> shift) & DIGIT_MASK) + 1]++;
    }
    for (int digit = 0; digit < DIGIT_MASK; digit++) {
      places[digit + 1] += places[digit];
    }
    for (int item : from) {
      to[places[(int) (ids[item] >>> shift) & DIGIT_MASK]++] = item;
    }
  }
}
