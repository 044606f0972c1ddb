package dev.ratchet.model;

import org.jspecify.annotations.Nullable;

/**
 * Chooses every write's place in the one order of writes. A write's arrival is when the first
 * server on its way could have read it.
 */
public final class Versions {
  /** In less time than this, no client gives a write up and saves another in a different site. */
  public static final long GIVING_UP_MILLIS = 120;

  /** Each write of a value adds one to a version that counts milliseconds, so it can run ahead. */
  private static final long MOST_LEAD_MILLIS = 50;

  /** A greater lead comes from a wrong clock, and is not worth waiting for. */
  private static final long OTHER_CLOCKS_LEAD_MILLIS = 500;

  private Versions() {}

  /** Whether a write must wait for the clock before it takes that version. */
  public static boolean isTooSoon(long version, long nowMillis) {
    long lead = version - nowMillis;
    return lead > MOST_LEAD_MILLIS && lead <= OTHER_CLOCKS_LEAD_MILLIS;
  }

  /** The {@link Write#leadMillis} of one that has taken it. */
  public static long awaitedLead(long version, long nowMillis) {
    long lead = version - nowMillis;
    return lead > 0 && lead <= MOST_LEAD_MILLIS ? lead : 0;
  }

  /**
   * The time by which a write is ordered, and by which others tell whether it is newer. A plain
   * write that has hardly waited counts as arriving now.
   */
  public static long date(long arrivedMillis, long nowMillis, boolean byOwner) {
    return byOwner || isLate(arrivedMillis, nowMillis) ? arrivedMillis : nowMillis;
  }

  public static boolean isLate(long arrivedMillis, long nowMillis) {
    return nowMillis - arrivedMillis >= GIVING_UP_MILLIS;
  }

  /**
   * Whether a write must be refused, since it would beat a rival that its client may have sent
   * after giving it up.
   */
  public static boolean isOvertaken(long dateMillis, long nowMillis, long rivalsDateMillis) {
    return isLate(dateMillis, nowMillis) && rivalsDateMillis > dateMillis + GIVING_UP_MILLIS;
  }

  /**
   * A change's version.
   *
   * @param seen the highest version on anything that it overwrites
   * @param noticedMillis the latest date of an open notice for that, or 0
   */
  public static long ofChange(long dateMillis, long seen, long noticedMillis) {
    // Safety rule: above-notices.
    return Math.max(dateMillis, Math.max(seen, noticedMillis) + 1);
  }

  /**
   * The place of an edit of something that its condition has read. Null stands for the change's own
   * stamp.
   *
   * @param least the first place above what it has read
   * @param shownMillis the latest date of a notice for it that every site has shown, or 0
   */
  public static @Nullable Step ofConditional(
      long changeVersion, long dateMillis, Step least, long shownMillis) {
    // Safety rule: lift-or-step.
    long lifted = Math.min(dateMillis, shownMillis);
    if (lifted <= least.after().version()) {
      return least;
    }
    return lifted == changeVersion ? null : Step.startOf(lifted);
  }
}
