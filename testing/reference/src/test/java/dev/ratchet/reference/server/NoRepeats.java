package dev.ratchet.reference.server;

import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * A timer that never starts repeated work. That would write by the machine's clock, at any point of
 * a history, so {@link Server#finishChores} does it instead.
 */
final class NoRepeats extends ScheduledThreadPoolExecutor {
  NoRepeats() {
    super(1, Thread.ofPlatform().daemon().factory());
  }

  @Override
  public ScheduledFuture<?> scheduleWithFixedDelay(
      Runnable work, long first, long pause, TimeUnit unit) {
    return schedule(() -> {}, 0, unit);
  }
}
