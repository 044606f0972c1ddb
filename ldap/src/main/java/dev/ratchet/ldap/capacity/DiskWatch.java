package dev.ratchet.ldap.capacity;

import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.ratchet.platform.NativeFunction;
import dev.ratchet.store.ReadLimit;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides what a network thread may read. While the page cache has nearly all that requests need,
 * handing a read to another thread would cost more than making it. That ends as soon as more than a
 * small share of requests go to the disk, or one meets a large record.
 */
public final class DiskWatch {
  private static final long CALM_AFTER_NANOS = SECONDS.toNanos(5);
  private static final long LOOK_EVERY_NANOS = MILLISECONDS.toNanos(4);

  /** So few reads of the disk stay out of the 99th percentile. */
  private static final long READS_FOR_A_PAGE = 200;

  /** However long the calm was, a disk that is needed again is noticed after this many pages. */
  private static final long MOST_PAGES_AT_ONCE = 32;

  private static final long BLOCKS_IN_A_PAGE = 8;

  // From sys/resource.h.
  private static final long RUSAGE_THREAD = 1;
  private static final int RUSAGE_FIELDS = 18;
  private static final int BLOCKS_READ_FIELD = 11;

  private static final NativeFunction GETRUSAGE = NativeFunction.named("getrusage");

  /** What the kernel had read for one thread when it last looked. */
  private static final class Look {
    long pages;
    long nanos;
  }

  private static final ThreadLocal<Look> LAST_LOOK = ThreadLocal.withInitial(Look::new);

  private final LongSupplier clock;
  private final LongSupplier pagesRead;
  private final LongAdder newReads = new LongAdder();

  /** Reads that no page from the disk has been set against yet. Guarded by this. */
  private long spareReads;

  private volatile long slowNanos;
  private volatile ReadLimit forNetworkThreads = ReadLimit.MEMORY_ONLY;

  public DiskWatch(LongSupplier clock) {
    this(clock, DiskWatch::pagesReadByThread);
  }

  /** {@code pagesRead} counts what the calling thread has read from the disk. */
  public DiskWatch(LongSupplier clock, LongSupplier pagesRead) {
    this.clock = clock;
    this.pagesRead = pagesRead;
    // Until the disk is met, the pool would only take cores from a new process's compiler.
    slowNanos = clock.getAsLong() - 2 * CALM_AFTER_NANOS;
  }

  public ReadLimit forNetworkThreads() {
    return forNetworkThreads;
  }

  /** Throws {@link ReadLimit.Exceeded}. */
  public <T extends @Nullable Object> T read(
      ReadLimit limit, ScopedValue.CallableOp<T, RuntimeException> reads) {
    try {
      T result = limit.call(reads);
      newReads.increment();
      return result;
    } catch (ReadLimit.Exceeded exceeded) {
      if (limit == ReadLimit.SMALL_RECORDS && !exceeded.byWaiting) {
        slowNanos = clock.getAsLong();
        forNetworkThreads = ReadLimit.MEMORY_ONLY;
      }
      throw exceeded;
    }
  }

  /**
   * Learns whether the calling thread has been to the disk. Time alone would take a thread that
   * waits for a core for one that waits for the disk.
   */
  public void look() {
    Look last = LAST_LOOK.get();
    long now = clock.getAsLong();
    if (Math.abs(now - last.nanos) >= LOOK_EVERY_NANOS) {
      long pages = pagesRead.getAsLong();
      if (pages != last.pages && exceedsShare(pages - last.pages)) {
        slowNanos = now;
      }
      last.pages = pages;
      last.nanos = now;
      forNetworkThreads =
          now - slowNanos > CALM_AFTER_NANOS ? ReadLimit.SMALL_RECORDS : ReadLimit.MEMORY_ONLY;
    }
  }

  private synchronized boolean exceedsShare(long pages) {
    long left =
        Math.min(spareReads + newReads.sumThenReset(), MOST_PAGES_AT_ONCE * READS_FOR_A_PAGE)
            - pages * READS_FOR_A_PAGE;
    spareReads = Math.max(0, left);
    return left < 0;
  }

  private static long pagesReadByThread() {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment usage = arena.allocate(JAVA_LONG, RUSAGE_FIELDS);
      GETRUSAGE.call(RUSAGE_THREAD, usage.address());
      return usage.getAtIndex(JAVA_LONG, BLOCKS_READ_FIELD) / BLOCKS_IN_A_PAGE;
    }
  }
}
