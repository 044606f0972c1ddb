package dev.ratchet.platform;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.function.LongSupplier;

/** One of Linux's clocks that Java does not offer, in nanoseconds. For one thread at a time. */
final class KernelClock implements LongSupplier {
  private static final NativeFunction CLOCK_GETTIME = NativeFunction.named("clock_gettime");
  private static final long SECOND = 1_000_000_000;

  private final long id;
  private final MemorySegment time = Arena.ofAuto().allocate(JAVA_LONG, 2);

  KernelClock(long id) {
    this.id = id;
  }

  @Override
  public long getAsLong() {
    return (int) CLOCK_GETTIME.call(id, time.address()) == 0
        ? time.getAtIndex(JAVA_LONG, 0) * SECOND + time.getAtIndex(JAVA_LONG, 1)
        : System.nanoTime();
  }
}
