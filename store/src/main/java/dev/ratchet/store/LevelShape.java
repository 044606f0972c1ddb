package dev.ratchet.store;

import org.rocksdb.MutableColumnFamilyOptions;

/** How long new data gathers in one level of files before it is merged into the next. */
public enum LevelShape {
  USUAL(4, 256, 10),

  /**
   * For a store small enough that space does not matter. With the usual sizes it would have one
   * level, and every few flushes would rewrite all of it.
   */
  SMALL_STORE(4, 32, 2),

  /**
   * For many thousands of changes a second. Compaction costs half as much. In return the files are
   * up to a third larger, and a read that misses the cache looks into more of them.
   */
  FLOOD(16, 512, 3);

  private final int newFiles;
  private final long firstLevelMib;
  private final int growth;

  LevelShape(int newFiles, long firstLevelMib, int growth) {
    this.newFiles = newFiles;
    this.firstLevelMib = firstLevelMib;
    this.growth = growth;
  }

  MutableColumnFamilyOptions options() {
    // The binding's setter for the multiplier always throws.
    return MutableColumnFamilyOptions.parse("max_bytes_for_level_multiplier=" + growth)
        .setMaxBytesForLevelBase(firstLevelMib << 20)
        .setLevel0FileNumCompactionTrigger(newFiles)
        .build();
  }
}
