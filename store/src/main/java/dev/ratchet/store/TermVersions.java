package dev.ratchet.store;

import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * For each index term, a number that changes whenever one of its keys is written. Terms share the
 * slots. What is cached under a version needs no removal, so a write pays two stores for a key.
 */
final class TermVersions {
  static final long BEING_WRITTEN = -1;

  private static final int SLOT_BITS = 16;

  private final AtomicLongArray versions = new AtomicLongArray(1 << SLOT_BITS);
  private Ids begun = new Ids();
  private long writes;
  private volatile long versionOfAll;

  long of(byte[] term) {
    long all = versionOfAll;
    long own = versions.get(slot(term));
    return all == BEING_WRITTEN || own == BEING_WRITTEN ? BEING_WRITTEN : Math.max(all, own);
  }

  /** For the one writer, around a write that may touch any term. */
  void changeAll(Runnable write) {
    versionOfAll = BEING_WRITTEN;
    write.run();
    versionOfAll = ++writes;
  }

  /** For the one writer, before it writes. */
  void begin(byte[] term) {
    int slot = slot(term);
    begun.add(slot);
    versions.set(slot, BEING_WRITTEN);
  }

  void end() {
    writes++;
    for (int i = 0; i < begun.size(); i++) {
      versions.setRelease((int) begun.get(i), writes);
    }
    begun = new Ids();
  }

  private static int slot(byte[] term) {
    return (Arrays.hashCode(term) * 0x9E3779B9) >>> (Integer.SIZE - SLOT_BITS);
  }
}
