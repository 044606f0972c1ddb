package dev.ratchet.bench.probe;

import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.locks.LockSupport;

/** Wall-clock time, which is what processes on different machines can share. */
public final class Clock {
  private Clock() {}

  public static long micros() {
    return ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
  }

  public static double secondsSince(Instant start) {
    return Duration.between(start, Instant.now()).toNanos() / 1e9;
  }

  public static void sleepMillis(long millis) {
    sleepUntil(micros() + millis * 1_000);
  }

  public static void sleepUntil(Instant moment) {
    sleepUntil(ChronoUnit.MICROS.between(Instant.EPOCH, moment));
  }

  public static void sleepUntil(long epochMicros) {
    for (long left = epochMicros - micros(); left > 0; left = epochMicros - micros()) {
      LockSupport.parkNanos(left * 1_000);
    }
  }
}
