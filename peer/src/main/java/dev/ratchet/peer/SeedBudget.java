package dev.ratchet.peer;

import java.util.concurrent.TimeUnit;

/** Bounds what all of a server's seed copies together take from its clients' disk and cores. */
final class SeedBudget {
  /** About a third of a core for reading and encrypting, and 40M entries in about a minute. */
  private static final long BYTES_PER_SECOND = 400L << 20;

  /** Lets a copy make up for a sleep that lasted too long. */
  private static final long BURST_NANOS = 10_000_000;

  private long spentUntilNanos = System.nanoTime();

  /** Waits until that many more bytes may be sent. */
  void take(int bytes) throws InterruptedException {
    TimeUnit.NANOSECONDS.sleep(reserve(bytes, System.nanoTime()));
  }

  /** Returns how long to wait, which may be negative. */
  synchronized long reserve(int bytes, long nowNanos) {
    long waitNanos = Math.max(spentUntilNanos - nowNanos, -BURST_NANOS);
    spentUntilNanos = nowNanos + waitNanos + TimeUnit.SECONDS.toNanos(bytes) / BYTES_PER_SECOND;
    return waitNanos;
  }
}
