package dev.ratchet.replication.site;

/** Follows a quantile of some times. Each moves it by one step, so that no stall sways it. */
final class UsualTime {
  private static final double STEP = 1.125;

  private final double stepDown;
  private double millis = 1;

  /** It settles where one time in so many is shorter. */
  UsualTime(int oneIn) {
    stepDown = Math.pow(STEP, oneIn - 1);
  }

  void took(long sampleMillis) {
    millis = Math.max(1, sampleMillis > millis ? millis * STEP : millis / stepDown);
  }

  long millis() {
    return (long) millis;
  }
}
