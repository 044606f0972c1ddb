package dev.ratchet.replication.site;

/** Follows the median of some times. Each moves it by one step, so that no stall sways it. */
final class UsualTime {
  private static final double STEP = 1.125;

  private double millis = 1;

  void took(long sampleMillis) {
    millis = Math.max(1, sampleMillis > millis ? millis * STEP : millis / STEP);
  }

  long millis() {
    return (long) millis;
  }
}
