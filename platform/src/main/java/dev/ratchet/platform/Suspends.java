package dev.ratchet.platform;

import java.util.function.LongSupplier;

/**
 * The nanoseconds for which this machine has been suspended, which {@link System#nanoTime} leaves
 * out. A reading may be too low, but is never too high. For one thread at a time.
 */
public final class Suspends implements LongSupplier {
  private static final long CLOCK_BOOTTIME = 7;

  private final KernelClock sinceBoot = new KernelClock(CLOCK_BOOTTIME);

  @Override
  public long getAsLong() {
    return sinceBoot.getAsLong() - System.nanoTime();
  }
}
