package dev.ratchet.admin;

import java.time.Duration;

/** The run of {@code ratchet maintain} that this server has heard from lately. Any thread. */
final class MaintenanceClaim {
  /** A run that was killed cannot give its claim back. */
  private static final Duration LIFE = Duration.ofSeconds(30);

  private String holder = "";
  private long heardNanos;

  /** Returns the run that has the claim now. */
  synchronized String take(String run, long nowNanos) {
    if (holder.isEmpty() || holder.equals(run) || nowNanos - heardNanos > LIFE.toNanos()) {
      holder = run;
      heardNanos = nowNanos;
    }
    return holder;
  }

  synchronized String giveBack(String run) {
    holder = holder.equals(run) ? "" : holder;
    return holder;
  }
}
