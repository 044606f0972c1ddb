package dev.ratchet.directory.apply;

import dev.ratchet.store.Database;
import dev.ratchet.store.Family;
import dev.ratchet.store.HeldLayers;
import dev.ratchet.store.KeyValue;
import dev.ratchet.store.Keys;
import dev.ratchet.store.Levels;
import java.util.List;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * A Bloom filter of the names in a mount's layers, and in the store's own small levels as the mount
 * began. A name's bits share one word, so of two threads that add it at once, one is told of the
 * other.
 */
final class SeenNames implements AutoCloseable {
  private static final int LAYER_BYTES_A_WORD = 512;

  /** For a memory table's names. */
  private static final int LEAST_WORDS = 1 << 13;

  /** A sixty-fourth of the heap. More names than fit cost only time. */
  private static final long MAX_WORDS = Runtime.getRuntime().maxMemory() / 64 / Long.BYTES;

  /** Reading a layer's next name costs as much as asking it for so many that it lacks. */
  private static final int LOOKUPS_A_READ = 2;

  private final Database store;
  private final AtomicLongArray words;

  /** The store's layers that are quicker to ask than to read. */
  private final HeldLayers large;

  private final Levels unread;

  private SeenNames(Database store, Levels present, long incomingBytes) {
    this.store = store;
    large = present.holdLargerThan(incomingBytes / LOOKUPS_A_READ);
    unread = present.only(large.layers());
    long bytes = incomingBytes + present.layerBytes() - unread.layerBytes();
    words =
        new AtomicLongArray(LEAST_WORDS + (int) Math.min(bytes / LAYER_BYTES_A_WORD, MAX_WORDS));
  }

  /** For layers of so many bytes. It reads the store's small levels. */
  static SeenNames in(Database store, long incomingBytes) {
    return store.above(present -> {
      SeenNames seen = new SeenNames(store, present, incomingBytes);
      try {
        scan(
            present.without(seen.large.layers()),
            at -> {
              var _ = seen.add(at.key());
              return true;
            });
        return seen;
      } catch (RuntimeException e) {
        seen.close();
        throw e;
      }
    });
  }

  static void scan(Levels levels, KeyValue.Visitor visitor) {
    levels.forEach(
        level -> level.scan(Family.NAMES, Keys.number(0), Keys.number(Long.MAX_VALUE), visitor));
  }

  /** True only if the name is new. */
  boolean add(byte[] name) {
    long hash = Keys.hash(name);
    long bits = 1L << hash | 1L << (hash >>> 6) | 1L << (hash >>> 12) | 1L << (hash >>> 18);
    int word = (int) Math.unsignedMultiplyHigh(hash, words.length());
    return (words.getAndAccumulate(word, bits, (old, more) -> old | more) & bits) != bits;
  }

  /** At least the claims that the store had, as the mount began, to names that were new here. */
  List<byte[]> claimsToNew(List<byte[]> names) {
    return store.names(names, unread);
  }

  @Override
  public void close() {
    large.close();
  }
}
