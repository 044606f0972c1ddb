package dev.ratchet.store.layer;

import java.util.Arrays;

/** A Bloom filter in which each hash's bits share a cache line. It errs for about 1 hash in 40. */
final class BloomFilter {
  private static final int LINE_BYTES = 64;
  private static final int PLACE_BITS = 9;
  private static final int PROBES = 5;

  private long[] hashes = new long[8];
  private int count;

  /** Repeats must be neighbours. */
  void add(long hash) {
    if (count == 0 || hashes[count - 1] != hash) {
      if (count == hashes.length) {
        hashes = Arrays.copyOf(hashes, 4 * count);
      }
      hashes[count++] = hash;
    }
  }

  /** A byte for each hash. */
  byte[] toBytes() {
    byte[] filter = new byte[Math.ceilDiv(count, LINE_BYTES) * LINE_BYTES];
    for (int i = 0; i < count; i++) {
      for (int probe = 0; probe < PROBES; probe++) {
        int bit = bit(filter, hashes[i], probe);
        filter[bit >>> 3] = (byte) (filter[bit >>> 3] | 1 << (bit & 7));
      }
    }
    return filter;
  }

  static boolean mayHold(byte[] filter, long hash) {
    for (int probe = 0; probe < PROBES && filter.length > 0; probe++) {
      int bit = bit(filter, hash, probe);
      if ((filter[bit >>> 3] & (1 << (bit & 7))) == 0) {
        return false;
      }
    }
    return filter.length > 0;
  }

  private static int bit(byte[] filter, long hash, int probe) {
    int line = (int) Math.unsignedMultiplyHigh(hash, filter.length / LINE_BYTES);
    return line << PLACE_BITS | ((int) (hash >>> (PLACE_BITS * probe)) & ((1 << PLACE_BITS) - 1));
  }
}
