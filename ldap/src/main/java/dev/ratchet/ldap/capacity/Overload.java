package dev.ratchet.ldap.capacity;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.ratchet.platform.ThreadPriorities;
import java.util.concurrent.atomic.LongAdder;

/**
 * Decides which reads a server turns away when more come than it can answer. The server is
 * overloaded while its queue of reads has stayed long although it kept taking reads from it. It
 * then refuses those that have waited longest. Safe for any thread.
 *
 * <p>Long waits alone prove nothing, since a pause or a busy host causes them too. A pause ends all
 * its waits in one window, and on a busy host few reads wait.
 */
public final class Overload {
  public static final String REFUSAL =
      "this server has more requests than it can answer; try another, or again later";

  private static final System.Logger LOG = System.getLogger(Overload.class.getName());
  private static final long WINDOW_NANOS = MILLISECONDS.toNanos(250);
  private static final int WINDOWS_TO_OVERLOAD = 4;

  /** Several times what one connection can queue, so that no lone batch job is turned away. */
  private static final int LONG_QUEUE = 2_048;

  /** It also paces a client that tries again at once, whose refusals would use up the cores. */
  private static final long LONGEST_WAIT_NANOS = MILLISECONDS.toNanos(250);

  /** A few reads that waited very long must not pass for many. */
  private static final long LONGEST_COUNTED_NANOS = SECONDS.toNanos(10);

  private static final long WARN_EVERY_NANOS = MINUTES.toNanos(1);

  private final LongAdder waitedInWindow = new LongAdder();
  private volatile long windowStart;
  private volatile boolean overloaded;
  private int longWindows;
  private long warnAt;

  public Overload(long now) {
    windowStart = now;
    warnAt = now;
  }

  /** Takes note of a read that leaves a queue, and says whether to refuse it. */
  public boolean refuses(long queuedAt, long now) {
    long waited = now - queuedAt;
    if (waited <= 0) {
      return false;
    }
    if (now - windowStart >= WINDOW_NANOS) {
      endWindow(now);
    }
    waitedInWindow.add(Math.min(waited, LONGEST_COUNTED_NANOS));
    return overloaded && waited > LONGEST_WAIT_NANOS;
  }

  private synchronized void endWindow(long now) {
    long length = now - windowStart;
    if (length < WINDOW_NANOS) {
      return;
    }
    // Little's law: the waits, divided by the time, are the queue's mean length.
    boolean queueWasLong = waitedInWindow.sumThenReset() / length >= LONG_QUEUE;
    longWindows = queueWasLong ? Math.min(longWindows + 1, WINDOWS_TO_OVERLOAD) : 0;
    overloaded = longWindows == WINDOWS_TO_OVERLOAD;
    windowStart = now;
    if (overloaded) {
      ThreadPriorities.overloaded();
    }
    if (overloaded && now - warnAt >= 0) {
      warnAt = now + WARN_EVERY_NANOS;
      LOG.log(
          System.Logger.Level.WARNING,
          "more searches come than this server can answer; those that wait longest get busy (51)");
    }
  }
}
