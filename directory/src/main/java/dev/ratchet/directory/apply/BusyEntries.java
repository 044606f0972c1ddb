package dev.ratchet.directory.apply;

import java.util.concurrent.ThreadLocalRandom;

/**
 * Finds the entries that change so often that they cannot wait for the janitor's round. It samples
 * the appends, and picks an entry that it draws twice. For the writer.
 */
final class BusyEntries {
  private static final int APPENDS_A_SAMPLE = 128;

  /** The samples of about eight million changes. */
  private final int[] drawn = new int[1 << 16];

  /** Whether to tidy the entry now, which is true about once in 256 appends to a busy one. */
  boolean isDueAfterAppend(long id) {
    if (ThreadLocalRandom.current().nextInt(APPENDS_A_SAMPLE) != 0) {
      return false;
    }
    int hash = Long.hashCode(id * 0x9E3779B97F4A7C15L);
    int slot = hash & (drawn.length - 1);
    boolean again = drawn[slot] == hash;
    drawn[slot] = again ? 0 : hash;
    return again;
  }
}
