package dev.ratchet.directory.index;

import dev.ratchet.store.Ids;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/** A set of entry IDs. They come in dense runs, so all of 40M entries take about 6 MB. */
public final class IdSet {
  private static final int BLOCK_BITS = 12;
  private static final int BLOCK_MASK = (1 << BLOCK_BITS) - 1;
  private static final int BLOCK_BYTES = (1 << BLOCK_BITS) / Byte.SIZE + 96;

  private final Map<Long, BitSet> blocks = new HashMap<>();
  private long[] blocksInOrder = {};
  private long size;

  /** Returns whether the ID is new. */
  public boolean add(long id) {
    BitSet block = blocks.computeIfAbsent(id >>> BLOCK_BITS, _ -> new BitSet());
    boolean held = block.get((int) id & BLOCK_MASK);
    block.set((int) id & BLOCK_MASK);
    size += held ? 0 : 1;
    return !held;
  }

  /** Returns whether the ID was there. */
  public boolean remove(long id) {
    if (!contains(id)) {
      return false;
    }
    Objects.requireNonNull(blocks.get(id >>> BLOCK_BITS)).clear((int) id & BLOCK_MASK);
    size--;
    return true;
  }

  public long size() {
    return size;
  }

  /** About the most memory that it takes. */
  public long heldBytes() {
    return (long) blocks.size() * BLOCK_BYTES;
  }

  /** Up to {@code max} of the IDs from {@code first} on, in order. */
  public long[] from(long first, int max) {
    if (blocksInOrder.length != blocks.size()) {
      blocksInOrder = blocks.keySet().stream().mapToLong(Long::longValue).sorted().toArray();
    }
    Ids ids = new Ids();
    int found = Arrays.binarySearch(blocksInOrder, first >>> BLOCK_BITS);
    for (int i = found < 0 ? -found - 1 : found;
        i < blocksInOrder.length && ids.size() < max;
        i++) {
      long start = blocksInOrder[i] << BLOCK_BITS;
      BitSet block = Objects.requireNonNull(blocks.get(blocksInOrder[i]));
      for (int bit = block.nextSetBit((int) Math.max(0, first - start));
          bit >= 0 && ids.size() < max;
          bit = block.nextSetBit(bit + 1)) {
        ids.add(start + bit);
      }
    }
    return ids.toArray();
  }

  public boolean contains(long id) {
    BitSet block = blocks.get(id >>> BLOCK_BITS);
    return block != null && block.get((int) id & BLOCK_MASK);
  }
}
