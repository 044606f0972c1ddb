package dev.ratchet.server;

import java.lang.management.ManagementFactory;
import java.util.function.LongSupplier;

/**
 * Tells a thread that hangs, as on a dead disk, from one that is busy or starved, which still uses
 * some processor time. It counts looks and not time, so a pause of the whole process is no hang.
 */
final class HangWatch {
  private final Thread thread;
  private final LongSupplier turns;
  private final long patienceLooks;
  private long lastTurn;
  private long lastCpuNanos;
  private long stillLooks;

  HangWatch(Thread thread, LongSupplier turns, long patienceLooks) {
    this.thread = thread;
    this.turns = turns;
    this.patienceLooks = patienceLooks;
  }

  /** Whether it has not run since that many looks ago. For one thread at a time. */
  boolean look() {
    long turn = turns.getAsLong();
    if (turn != lastTurn) {
      lastTurn = turn;
      stillLooks = 0;
    } else if (++stillLooks >= patienceLooks / 4) {
      // Not sooner, since the first call loads many classes.
      long cpuNanos = ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.threadId());
      stillLooks = cpuNanos == lastCpuNanos ? stillLooks : patienceLooks / 4;
      lastCpuNanos = cpuNanos;
    }
    return stillLooks >= patienceLooks;
  }
}
