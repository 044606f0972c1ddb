package dev.ratchet.directory.index;

import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;

/** A set of entry IDs. They come in dense runs, so all of 40M entries take about 6 MB. */
public final class IdSet {
  private static final int BLOCK_BITS = 12;
  private static final int BLOCK_MASK = (1 << BLOCK_BITS) - 1;

  private final Map<Long, BitSet> blocks = new HashMap<>();

  /** Returns whether the ID is new. */
  public boolean add(long id) {
    BitSet block = blocks.computeIfAbsent(id >>> BLOCK_BITS, _ -> new BitSet());
    boolean held = block.get((int) id & BLOCK_MASK);
    block.set((int) id & BLOCK_MASK);
    return !held;
  }

  public boolean contains(long id) {
    BitSet block = blocks.get(id >>> BLOCK_BITS);
    return block != null && block.get((int) id & BLOCK_MASK);
  }
}
