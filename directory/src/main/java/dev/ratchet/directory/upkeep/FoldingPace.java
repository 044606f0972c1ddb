package dev.ratchet.directory.upkeep;

/**
 * How long a fold rests. It does not rest while clients' changes arrive nearly as fast as it pays
 * old ones off, so each fold ends with less debt than it began with.
 */
final class FoldingPace {
  /** Changes paid off for each that arrives. New entries come last in a fold, and cost the most. */
  private static final int PAID_FOR_ONE = 2;

  private static final int REST_WHILE_DRAINING = 20;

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
   * @param draining whether a backlog, which has a deadline, needs the same writing thread
   * @param spareRest what the {@link SpareTime} asks for
   */
  static double rest(long paid, long arrived, boolean draining, double spareRest) {
    return paid < PAID_FOR_ONE * arrived ? 0 : draining ? REST_WHILE_DRAINING : spareRest;
  }
}
