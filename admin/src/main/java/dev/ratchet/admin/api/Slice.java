package dev.ratchet.admin.api;

import java.nio.ByteBuffer;
import java.util.BitSet;

/**
 * A digest of the entries in a range of IDs: their hashes, summed in buckets.
 *
 * @param to the last ID of the range, which is lower than was asked for if the limit was reached
 */
public record Slice(long to, long entries, long[] buckets) {
  public static final int BUCKETS = 4096;

  public static int bucket(long id) {
    return (int) ((id * 0x9E3779B97F4A7C15L) >>> 32) & (BUCKETS - 1);
  }

  public BitSet differingBuckets(Slice other) {
    BitSet differing = new BitSet();
    for (int i = 0; i < BUCKETS; i++) {
      differing.set(i, buckets[i] != other.buckets[i]);
    }
    return differing;
  }

  public byte[] encode() {
    ByteBuffer out = ByteBuffer.allocate((2 + BUCKETS) * Long.BYTES);
    out.asLongBuffer().put(to).put(entries).put(buckets);
    return out.array();
  }

  public static Slice decode(byte[] bytes) {
    var in = ByteBuffer.wrap(bytes).asLongBuffer();
    Slice slice = new Slice(in.get(), in.get(), new long[BUCKETS]);
    in.get(slice.buckets);
    return slice;
  }
}
