package dev.ratchet.store;

import java.util.Arrays;

/** The cache's keys that a mount will outdate, by their hashes. */
public final class OutdatedKeys {
  /** A mount of a million changes makes about 4% of all other keys seem to be among them. */
  private static final int FILTER_BITS = 25;

  /** Each takes up to 16 bytes of heap. With many more, the filter would bar the whole cache. */
  private static final long MAX_KEYS =
      Math.min(1 << (FILTER_BITS - 1), Runtime.getRuntime().maxMemory() / 256);

  private final long[] filter = new long[(1 << FILTER_BITS) / Long.SIZE];
  final Ids[] byShard;
  private long lastHash;
  private long count;

  OutdatedKeys(int shards) {
    byShard = new Ids[shards];
    Arrays.setAll(byShard, _ -> new Ids());
  }

  /** Says whether a scan should go on. */
  boolean add(int space, byte[] key) {
    long hash = ByteCache.hash(space, key);
    if (hash != lastHash || !mayHold(hash)) {
      lastHash = hash;
      count++;
      filter[word(hash)] |= 1L << hash;
      byShard[ByteCache.shardOf(hash, byShard.length)].add(hash);
    }
    return !isFull();
  }

  /** If so it may lack some, and is of no use. */
  boolean isFull() {
    return count >= MAX_KEYS;
  }

  boolean mayHold(long hash) {
    return (filter[word(hash)] & 1L << hash) != 0;
  }

  private static int word(long hash) {
    return ((int) hash & ((1 << FILTER_BITS) - 1)) / Long.SIZE;
  }
}
