package dev.ratchet.replication.record;

/**
 * Where a restore of the whole directory stands among others. The greater is taken for the later.
 *
 * @param date the number, or less if its servers' clocks have shown that to lie in the future
 * @param number names the epoch: its time, and then some random bits
 */
public record EpochRank(long date, long number) {
  public static final int RANDOM_BITS = 20;

  /** Before the first restore. */
  public static final EpochRank NONE = new EpochRank(0, 0);

  /** Two servers of one epoch may know different dates for it. */
  public boolean isAfter(EpochRank other) {
    return number != other.number
        && (date != other.date ? date > other.date : number > other.number);
  }
}
