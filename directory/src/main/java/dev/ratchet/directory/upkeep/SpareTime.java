package dev.ratchet.directory.upkeep;

import dev.ratchet.platform.IdleCores;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.TimeUnit;
import java.util.function.DoubleSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Shares out the processor time that clients and the machine's other programs leave over. Upkeep
 * rests, and does not lower its priority, so no request waits for a thread that has lost its core.
 */
final class SpareTime {
  /** Other servers fetch less from merged layers, so those come first. */
  enum Job {
    REWRITE,
    FOLD
  }

  /** Of a core, on a machine that has nothing to spare. */
  static final double LEAST_SHARE = 0.1;

  private static final long REVIEW_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** One review makes up for this part of the difference, since single readings vary much. */
  private static final double GAIN = 0.25;

  private final DoubleSupplier idleCores;

  /** The cores that stay idle, so that a request finds one at once. */
  private final double reserve;

  private double allowedCores = 1;
  private long reviewedNanos;
  private long rewroteNanos;

  SpareTime() {
    this(new Meter(), Runtime.getRuntime().availableProcessors(), System.nanoTime());
  }

  /** {@code idleCores} gives their mean since its last call. */
  SpareTime(DoubleSupplier idleCores, int cores, long nowNanos) {
    this.idleCores = idleCores;
    reserve = Math.min(1, cores / 4.0);
    reviewedNanos = nowNanos;
    rewroteNanos = nowNanos - 4 * REVIEW_NANOS;
  }

  /** Rest for each unit of work. A job asks after each spell. */
  synchronized double rest(Job job, long nowNanos) {
    if (nowNanos - reviewedNanos >= REVIEW_NANOS) {
      reviewedNanos = nowNanos;
      double more = GAIN * (idleCores.getAsDouble() - reserve);
      allowedCores = Math.clamp(allowedCores + more, 0, Job.values().length);
    }
    rewroteNanos = job == Job.REWRITE ? nowNanos : rewroteNanos;
    boolean comesSecond = job == Job.FOLD && nowNanos - rewroteNanos < 4 * REVIEW_NANOS;
    return 1 / Math.clamp(allowedCores - (comesSecond ? 1 : 0), LEAST_SHARE, 1) - 1;
  }

  /** Begins at the first review, so that a start does not wait for it. */
  private static final class Meter implements DoubleSupplier {
    private @Nullable IdleCores idle;

    @Override
    public double getAsDouble() {
      try {
        if (idle != null) {
          return idle.sinceLastCall();
        }
        idle = new IdleCores();
        return 0;
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }
}
