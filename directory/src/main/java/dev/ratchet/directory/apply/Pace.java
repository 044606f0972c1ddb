package dev.ratchet.directory.apply;

import java.util.concurrent.locks.LockSupport;
import java.util.function.IntSupplier;

/** Keeps background work to a share of one core, by resting in proportion to the work just done. */
public final class Pace {
  /** Anything longer was a pause of the process, and not work. */
  private static final long MAX_WORK_NANOS = 50_000_000;

  private final IntSupplier restPerWork;
  private long startNanos = System.nanoTime();

  public Pace(int restPerWork) {
    this(() -> restPerWork);
  }

  /** For a share that is chosen anew at each rest. */
  Pace(IntSupplier restPerWork) {
    this.restPerWork = restPerWork;
  }

  public void rest() {
    LockSupport.parkNanos(
        Math.min(System.nanoTime() - startNanos, MAX_WORK_NANOS) * restPerWork.getAsInt());
    skipRest();
  }

  void skipRest() {
    startNanos = System.nanoTime();
  }
}
