package dev.ratchet.server;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/** The time between refusing new writes and closing the clients' connections. */
public final class WriteGrace {
  /** Time for a busy writer to be refused once: a write that meets a closed socket is in doubt. */
  private static final long SHORTEST_MILLIS = 250;

  private static final long LONGEST_MILLIS = 2_000;
  private static final long POLL_NANOS = 5_000_000;

  private WriteGrace() {}

  /** Waits while work is {@code unfinished}, unless the run is {@code ending} anyway. */
  public static void await(BooleanSupplier ending, BooleanSupplier unfinished) {
    await(() -> TimeUnit.NANOSECONDS.toMillis(System.nanoTime()), ending, unfinished);
  }

  static void await(LongSupplier millis, BooleanSupplier ending, BooleanSupplier unfinished) {
    long began = millis.getAsLong();
    while (!ending.getAsBoolean()
        && millis.getAsLong() < began + LONGEST_MILLIS
        && (millis.getAsLong() < began + SHORTEST_MILLIS || unfinished.getAsBoolean())) {
      LockSupport.parkNanos(POLL_NANOS);
    }
  }
}
