package dev.ratchet.store;

import org.jspecify.annotations.Nullable;

/**
 * What the store may do for the calling thread. A read that would take more throws {@link
 * Exceeded}, so the work must be such that another thread can begin it again.
 */
public enum ReadLimit {
  /** For a thread that many clients share: nothing that could wait for the disk. */
  MEMORY_ONLY,
  /** For one of many threads: no record that could fill the heap if each of them had one. */
  SMALL_RECORDS,
  NONE;

  static final int SMALL_RECORD_BYTES = 256 << 10;

  private static final ScopedValue<ReadLimit> CURRENT = ScopedValue.newInstance();

  /** It has no stack trace, as it is thrown for each entry that is not in the cache. */
  public static final class Exceeded extends RuntimeException {
    private static final long serialVersionUID = 1;

    /** The read has only met the writer, which says nothing of the disk or of later reads. */
    public final boolean byWaiting;

    Exceeded() {
      this(false);
    }

    private Exceeded(boolean byWaiting) {
      super(null, null, false, false);
      this.byWaiting = byWaiting;
    }
  }

  public <T extends @Nullable Object, X extends Throwable> T call(
      ScopedValue.CallableOp<T, X> reads) throws X {
    return ScopedValue.where(CURRENT, this).call(reads);
  }

  /** For a read that has just missed the cache, and would hardly ever find its blocks in memory. */
  static void requireDisk() {
    if (current() == MEMORY_ONLY) {
      throw new Exceeded();
    }
  }

  static void requireRoomFor(long recordBytes) {
    if (recordBytes > SMALL_RECORD_BYTES && current() != NONE) {
      throw new Exceeded();
    }
  }

  /** For a read that has to wait for the writer, which may take long. */
  public static void requireWaiting() {
    if (current() != NONE) {
      throw new Exceeded(true);
    }
  }

  static ReadLimit current() {
    return CURRENT.orElse(NONE);
  }
}
