package dev.ratchet.directory.upkeep;

import java.util.concurrent.locks.LockSupport;
import java.util.function.LongConsumer;

/** Keeps background work to a share of one core, by resting in proportion to the work just done. */
public final class Pace {
  /** Anything longer was a pause of the process, and not work. */
  private static final long MAX_WORK_NANOS = 50_000_000;

  private final int restPerWork;
  private final LongConsumer sleep;
  private long startNanos = System.nanoTime();

  public Pace(int restPerWork) {
    this(restPerWork, LockSupport::parkNanos);
  }

  Pace(int restPerWork, LongConsumer sleep) {
    this.restPerWork = restPerWork;
    this.sleep = sleep;
  }

  public void rest() {
    rest(restPerWork, 0);
  }

  /**
   * For a share that is chosen anew at each rest. Work and rest take {@code leastNanos} or more.
   */
  void rest(double timesWork, long leastNanos) {
    long workNanos = System.nanoTime() - startNanos;
    sleep.accept(
        Math.max((long) (Math.min(workNanos, MAX_WORK_NANOS) * timesWork), leastNanos - workNanos));
    skipRest();
  }

  void skipRest() {
    startNanos = System.nanoTime();
  }
}
