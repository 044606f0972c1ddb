package dev.ratchet.directory.upkeep;

/**
 * How long a fold rests. It does not rest while clients' changes arrive nearly as fast as it pays
 * old ones off, so each fold ends with less debt than it began with.
 */
final class FoldingPace {
  /** Changes paid off for each that arrives. New entries come last in a fold, and cost the most. */
  private static final int PAID_FOR_ONE = 2;

  /**
   * When it is ahead, a fold works a fifth of the time, and half above this debt in quiet hours.
   */
  private static final long LARGE_DEBT = 5_000_000;

  /** Hours are quiet if it pays off so many changes for each that arrives. */
  private static final int PAID_FOR_ONE_IF_QUIET = 100;

  /** 33 MB a second: a third of what flushes may write, and 70,000 ordinary entries. */
  private static final long NANOS_A_BYTE = 30;

  private FoldingPace() {}

  /** Large entries are quick to fold, and would fill the write buffers faster than they drain. */
  static long leastNanos(long bytes) {
    return NANOS_A_BYTE * bytes;
  }

  /**
   * Rest for each unit of work.
   *
   * @param debt the unfolded changes when the fold began
   * @param draining whether a backlog, which has a deadline, needs the same writing thread
   */
  static int rest(long debt, long paid, long arrived, boolean draining) {
    if (paid < PAID_FOR_ONE * arrived) {
      return 0;
    }
    boolean hurries = debt - paid > LARGE_DEBT && paid >= PAID_FOR_ONE_IF_QUIET * arrived;
    return draining ? 20 : hurries ? 1 : 4;
  }
}
