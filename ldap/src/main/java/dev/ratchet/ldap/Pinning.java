package dev.ratchet.ldap;

import java.io.IOException;
import java.util.BitSet;
import java.util.List;

/**
 * Gives each network thread a core of its own while they are busy. A connection stays on its
 * thread, and Linux often wakes two of them on one core and leaves them there for tens of
 * milliseconds. At half load that core cannot keep up, though another is free.
 *
 * <p>Threads with little to do stay free, so that they can avoid a core that something else is
 * using. So do all of them unless there is exactly one for each core that the process may use.
 */
final class Pinning {
  static final long ROUND_MILLIS = 200;

  /** Two threads that each use less than this much of a core can share one. */
  private static final double BUSY_SHARE = 0.3;

  private final List<Integer> threads;
  private long ticks;
  private long nanos;
  private boolean pinned;

  /** {@code threads} are the kernel's IDs. */
  Pinning(List<Integer> threads) {
    this.threads = threads;
  }

  /**
   * To be called once a round, by one thread. A backlog is drained by one thread, which needs a
   * core that the network threads can leave to it.
   */
  void arrange(boolean draining) {
    try {
      double share = shareSinceLastRound();
      arrange(draining ? 0 : share);
    } catch (IOException | RuntimeException e) {
      System.getLogger(Pinning.class.getName())
          .log(System.Logger.Level.DEBUG, "cannot place the network threads", e);
    }
  }

  /** The cores are asked for each time, since an operator may move the process. */
  void arrange(double share) {
    boolean busy = share > (pinned ? BUSY_SHARE / 2 : BUSY_SHARE);
    if (!busy && !pinned) {
      return;
    }
    BitSet allowed = Scheduler.cores((int) ProcessHandle.current().pid());
    int[] cores = allowed.stream().toArray();
    boolean pin = busy && cores.length == threads.size();
    if (pin || pinned) {
      // All of them, because a thread that a pinned one starts inherits its single core.
      for (int thread : Scheduler.threads()) {
        int place = pin ? threads.indexOf(thread) : -1;
        Scheduler.confine(thread, place < 0 ? allowed : only(cores[place]));
      }
    }
    pinned = pin;
  }

  private double shareSinceLastRound() throws IOException {
    long ticksBefore = ticks;
    long nanosBefore = nanos;
    long sum = 0;
    for (int thread : threads) {
      sum += Scheduler.state(thread).ticks();
    }
    ticks = sum;
    nanos = System.nanoTime();
    return nanosBefore == 0
        ? 0
        : (ticks - ticksBefore) * Scheduler.TICK_NANOS / (nanos - nanosBefore) / threads.size();
  }

  private static BitSet only(int core) {
    BitSet set = new BitSet();
    set.set(core);
    return set;
  }
}
