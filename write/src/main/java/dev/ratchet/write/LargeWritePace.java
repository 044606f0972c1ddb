package dev.ratchet.write;

import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Spaces out large writes. Every server writes their bytes several times, and one that cannot keep
 * up stops all writes. Those of other servers count too, so the rate holds for the whole cluster.
 */
final class LargeWritePace {
  static final int LARGE_BYTES = 32 << 10;

  /** 20 MB a second. With their folding, that is under half of what flushes may write. */
  static final long NANOS_A_BYTE = 50;

  /** A backlog from other servers must not shut this one's clients out. */
  private static final long MAX_WAIT_FOR_OTHERS_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final LongSupplier clock;
  private long nextTurnNanos;

  LargeWritePace(LongSupplier clock) {
    this.clock = clock;
    nextTurnNanos = clock.getAsLong();
  }

  /** Gives a large write of this server's its turn, and returns the nanoseconds until then. */
  synchronized long takeTurn(long bytes) {
    long now = clock.getAsLong();
    long wait = Math.max(0, nextTurnNanos - now);
    nextTurnNanos = now + wait + NANOS_A_BYTE * bytes;
    return wait;
  }

  /** Counts a large change from another server. */
  synchronized void arrived(long bytes) {
    long now = clock.getAsLong();
    long wait = Math.max(0, nextTurnNanos - now);
    if (wait < MAX_WAIT_FOR_OTHERS_NANOS) {
      nextTurnNanos = now + wait + NANOS_A_BYTE * bytes;
    }
  }
}
