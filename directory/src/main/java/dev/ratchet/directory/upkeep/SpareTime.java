package dev.ratchet.directory.upkeep;

import dev.ratchet.platform.IdleCores;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.DoubleSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Shares out the processor time that clients and the machine's other programs leave over. Upkeep
 * rests, and does not lower its priority, so no request waits for a thread that has lost its core.
 *
 * <p>Rewrites leave one core idle, since many layers make every request dearer. Merged ones cost
 * little, so the fold leaves half of the cores, and requests seldom queue behind it.
 */
final class SpareTime {
  /** Of a core, on a machine that has nothing to spare. */
  static final double LEAST_SHARE = 0.1;

  private static final long REVIEW_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** One review makes up for this part of the difference, since single readings vary much. */
  private static final double GAIN = 0.25;

  private final DoubleSupplier idleCores;

  // The cores that stay idle.
  private final double reserve;
  private final double foldReserve;

  /** When each rewrite last asked for its rest. One that has not for a while is asleep or over. */
  private final Map<Object, Long> rewrites = new HashMap<>();

  private double allowedCores = 1;
  private double foldCores = 1;
  private long reviewedNanos;

  SpareTime() {
    this(new Meter(), Runtime.getRuntime().availableProcessors(), System.nanoTime());
  }

  /** {@code idleCores} gives their mean since its last call. */
  SpareTime(DoubleSupplier idleCores, int cores, long nowNanos) {
    this.idleCores = idleCores;
    reserve = Math.min(1, cores / 4.0);
    foldReserve = cores / 2.0;
    reviewedNanos = nowNanos;
  }

  /**
   * Rest for each unit of work. A rewrite asks after each spell.
   *
   * @param leastCores what all rewrites get together, whatever clients leave
   */
  synchronized double restOf(Object rewrite, double leastCores, long nowNanos) {
    rewrites.put(rewrite, nowNanos);
    return restAt(Math.max(cores(nowNanos), leastCores) / rewrites.size());
  }

  synchronized double restOfFold(long nowNanos) {
    review(nowNanos);
    return restAt(foldCores);
  }

  private static double restAt(double share) {
    return 1 / Math.clamp(share, LEAST_SHARE, 1) - 1;
  }

  /** What rewrites may take now. It is at most one more than those under way can use. */
  synchronized double cores(long nowNanos) {
    review(nowNanos);
    return allowedCores;
  }

  private void review(long nowNanos) {
    if (nowNanos - reviewedNanos >= REVIEW_NANOS) {
      reviewedNanos = nowNanos;
      rewrites.values().removeIf(asked -> nowNanos - asked >= 4 * REVIEW_NANOS);
      double idle = idleCores.getAsDouble();
      allowedCores = Math.clamp(allowedCores + GAIN * (idle - reserve), 0, rewrites.size() + 1);
      foldCores = Math.clamp(foldCores + GAIN * (idle - foldReserve), 0, 1);
    }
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
