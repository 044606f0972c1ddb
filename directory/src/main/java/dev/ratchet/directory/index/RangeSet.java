package dev.ratchet.directory.index;

import dev.ratchet.model.ByteReader;
import dev.ratchet.store.Ids;
import java.util.Arrays;

/** Some IDs of one range of a substring list, as bits. Lists are matched without being decoded. */
final class RangeSet {
  private static final int MASK = (1 << Grams.RANGE_BITS) - 1;
  private static final int WORDS = (MASK + 1) / Long.SIZE;

  private long[] bits = new long[WORDS];
  private long[] spare = new long[WORDS];
  private int size;

  int size() {
    return size;
  }

  /** Becomes the IDs in {@code runs}, which {@link Ids#write} wrote. */
  void fill(byte[] runs) {
    Arrays.fill(bits, -1);
    retain(runs);
  }

  void retain(byte[] runs) {
    long[] old = bits;
    long[] kept = spare;
    Arrays.fill(kept, 0);
    int count = 0;
    for (ByteReader in = new ByteReader(runs); in.hasMore(); ) {
      int offset = 0;
      for (int i = in.count(); i > 0; i--) {
        offset = (offset + (int) in.varLong()) & MASK;
        long bit = old[offset >>> 6] & 1L << offset;
        if (bit != 0 && (kept[offset >>> 6] & bit) == 0) {
          kept[offset >>> 6] |= bit;
          count++;
        }
      }
    }
    bits = kept;
    spare = old;
    size = count;
  }

  void addTo(Ids ids, long range) {
    for (int word = 0, left = size; left > 0; word++) {
      for (long rest = bits[word]; rest != 0; rest &= rest - 1, left--) {
        ids.add(range << Grams.RANGE_BITS | (long) word << 6 | Long.numberOfTrailingZeros(rest));
      }
    }
  }
}
