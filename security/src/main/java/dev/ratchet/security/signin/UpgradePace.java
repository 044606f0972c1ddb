package dev.ratchet.security.signin;

import java.util.concurrent.TimeUnit;

/** Allows a short burst of hash upgrades, and then one a second. One thread at a time may count. */
final class UpgradePace {
  private static final long PACE_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final int BURST = 16;

  /** When the upgrades so far would have ended at the steady pace. */
  private volatile long paidNanos;

  UpgradePace(long nowNanos) {
    paidNanos = nowNanos;
  }

  boolean allows(long nowNanos) {
    return paidNanos - nowNanos < BURST * PACE_NANOS;
  }

  void count(long nowNanos) {
    long owed = Math.max(0, paidNanos - nowNanos);
    paidNanos = nowNanos + owed + PACE_NANOS;
  }
}
