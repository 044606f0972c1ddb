package dev.ratchet.replication.link;

/**
 * How much of a backlog may be in flight to another site. It grows until credit comes back later
 * than an empty link would bring it, so that the link is busy and its queue stays short.
 */
public final class WanWindow {
  private static final int SMALLEST = 256 << 10;

  /** Fills 1 Gbit/s at a round trip of 130 ms. */
  private static final int LARGEST = 16 << 20;

  /** A shorter delay is lost among those of threads and disks. */
  private static final long LEAST_QUEUE_MILLIS = 5;

  private final int patience;
  private final int largest;
  private long size = SMALLEST;
  private long leastMillis = Long.MAX_VALUE;

  private int lateTimings;
  private long leastLateMillis;

  public WanWindow() {
    this(1, LARGEST);
  }

  /**
   * @param patience it stops growing at the first late timing, and shrinks once so many in a row
   *     are late. A line's queue lasts, and the stall of a busy server does not.
   */
  public WanWindow(int patience, int largest) {
    this.patience = patience;
    this.largest = largest;
  }

  public long size() {
    return size;
  }

  /**
   * Takes one timed round trip.
   *
   * @param inFlight as it was when the timing began; a window that is not used proves nothing
   */
  public void timed(long millis, long inFlight) {
    leastMillis = Math.min(leastMillis, millis);
    long aim = leastMillis + Math.max(LEAST_QUEUE_MILLIS, leastMillis / 4);
    lateTimings = millis > aim ? lateTimings + 1 : 0;
    leastLateMillis = lateTimings > 1 ? Math.min(leastLateMillis, millis) : millis;
    if (millis > aim && lateTimings < patience) {
      return;
    }
    lateTimings = 0;
    if (millis > aim && size == SMALLEST) {
      // The queue is as short as it gets, so the route has become longer.
      leastMillis = leastLateMillis;
    } else if (millis > aim) {
      size = Math.max(SMALLEST, size * aim / leastLateMillis);
    } else if (2 * inFlight >= size) {
      size = Math.min(largest, size + size / 4);
    }
  }
}
