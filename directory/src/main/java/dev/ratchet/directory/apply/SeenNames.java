package dev.ratchet.directory.apply;

import dev.ratchet.store.Keys;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * A Bloom filter of the names in a mount's layers. A name's bits share one word, so of two threads
 * that add it at once, one is told of the other.
 */
final class SeenNames {
  private static final int LAYER_BYTES_A_WORD = 512;

  /** A sixty-fourth of the heap. More names than fit cost only time. */
  private static final long MAX_WORDS = Runtime.getRuntime().maxMemory() / 64 / Long.BYTES;

  private final AtomicLongArray words;

  SeenNames(long layerBytes) {
    words = new AtomicLongArray(1 + (int) Math.min(layerBytes / LAYER_BYTES_A_WORD, MAX_WORDS));
  }

  /** True only if the name is new. */
  boolean add(byte[] name) {
    long hash = Keys.hash(name);
    long bits = 1L << hash | 1L << (hash >>> 6) | 1L << (hash >>> 12) | 1L << (hash >>> 18);
    int word = (int) Math.unsignedMultiplyHigh(hash, words.length());
    return (words.getAndAccumulate(word, bits, (old, more) -> old | more) & bits) != bits;
  }
}
