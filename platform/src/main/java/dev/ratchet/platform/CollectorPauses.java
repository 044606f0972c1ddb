package dev.ratchet.platform;

import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * When the garbage collector has stopped the process lately. A pause is taken to end at the first
 * {@link #look} after it. Safe for any thread.
 */
public final class CollectorPauses {
  private static final long NANOS_IN_MILLI = 1_000_000;
  private static final int KEPT = 256;

  private record Pause(long endNanos, long nanos) {}

  private final LongSupplier pausedMillis;
  private final Deque<Pause> recent = new ArrayDeque<>();
  private volatile long seenMillis;
  private volatile long lookedNanos;

  /** {@code pausedMillis} adds up all pauses so far. */
  public CollectorPauses(LongSupplier pausedMillis) {
    this.pausedMillis = pausedMillis;
    seenMillis = pausedMillis.getAsLong();
  }

  /** It loads the management classes, so a start should not wait for it. */
  public static CollectorPauses ofThisProcess() {
    List<GarbageCollectorMXBean> collectors = ManagementFactory.getGarbageCollectorMXBeans();
    return new CollectorPauses(() -> {
      long millis = 0;
      for (GarbageCollectorMXBean collector : collectors) {
        millis += collector.getCollectionTime();
      }
      return millis;
    });
  }

  /** Does nothing within a millisecond of the last look. */
  public void look(long now) {
    if (Math.abs(now - lookedNanos) >= NANOS_IN_MILLI) {
      lookedNanos = now;
      long millis = pausedMillis.getAsLong();
      if (millis != seenMillis) {
        note(millis, now);
      }
    }
  }

  private synchronized void note(long millis, long now) {
    if (millis > seenMillis) {
      recent.add(new Pause(now, (millis - seenMillis) * NANOS_IN_MILLI));
      seenMillis = millis;
    }
    if (recent.size() > KEPT) {
      recent.remove();
    }
  }

  /** How much of the last {@code spanNanos} was paused. */
  public synchronized long nanosWithin(long spanNanos, long now) {
    look(now);
    long paused = 0;
    for (Pause pause : recent.reversed()) {
      long beforeItsEnd = spanNanos - (now - pause.endNanos);
      if (beforeItsEnd <= 0) {
        break;
      }
      paused += Math.min(beforeItsEnd, pause.nanos);
    }
    return Math.min(paused, spanNanos);
  }
}
