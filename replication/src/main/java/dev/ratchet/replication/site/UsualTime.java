package dev.ratchet.replication.site;

/** Follows the median of some times. Each moves it by one step, so that no stall sways it. */
final class UsualTime {
  private static final double STEP = 1.125;

  private final double stepDown;
  private double millis = 1;

  UsualTime(int down) {
    stepDown = Math.pow(STEP, down);
  }

  void took(long sampleMillis) {
    millis = Math.max(1, sampleMillis > millis ? millis * STEP : millis / stepDown);
  }

  long millis() {
    return (long) millis;
  }
}
