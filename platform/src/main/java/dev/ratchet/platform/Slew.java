package dev.ratchet.platform;

import java.util.function.LongSupplier;

/**
 * Measures what a time service does to {@link System#nanoTime}. To set the wall clock right, Linux
 * runs both by up to a tenth fast or slow, and leaves only its raw clock alone. For one thread.
 */
public final class Slew {
  private static final long CLOCK_MONOTONIC_RAW = 4;
  private static final long MILLISECOND = 1_000_000;

  private final LongSupplier slewed;
  private final LongSupplier raw;
  private boolean measured;
  private long measuredAt;
  private long lead;
  private long gained;

  public Slew() {
    this(System::nanoTime, new KernelClock(CLOCK_MONOTONIC_RAW));
  }

  Slew(LongSupplier slewed, LongSupplier raw) {
    this.slewed = slewed;
    this.raw = raw;
  }

  /** Since the first call. It is negative on a machine that has been slowed. */
  public long gainedMillis() {
    long now = raw.getAsLong();
    long newLead = slewed.getAsLong() - now;
    boolean interrupted = raw.getAsLong() - now > MILLISECOND / 4;
    if (!interrupted) {
      // No slewing moves a clock by more than the time that has passed.
      boolean jumped = Math.abs(newLead - lead) > now - measuredAt + MILLISECOND;
      gained += measured && !jumped ? newLead - lead : 0;
      measured = true;
      measuredAt = now;
      lead = newLead;
    }
    return gained / MILLISECOND;
  }
}
