package dev.ratchet.directory.apply;

import java.util.concurrent.locks.LockSupport;

/** Keeps background work to a share of one core, by resting in proportion to the work just done. */
public final class Pace {
  private final int restPerWork;
  private long startNanos = System.nanoTime();

  public Pace(int restPerWork) {
    this.restPerWork = restPerWork;
  }

  public void rest() {
    LockSupport.parkNanos((System.nanoTime() - startNanos) * restPerWork);
    startNanos = System.nanoTime();
  }
}
