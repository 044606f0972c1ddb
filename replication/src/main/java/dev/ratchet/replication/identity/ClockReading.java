package dev.ratchet.replication.identity;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The bounds of a clock's time less this host's uptime, as of the uptime {@code at}. */
record ClockReading(long least, long most, long at) {
  /** Two sound clocks take longer than this to drift apart by a millisecond. */
  private static final long DRIFT_MILLIS = 5000;

  /**
   * The clock showed a time within those bounds at some moment between the two uptimes. Rounding
   * can put steady uptimes out of order.
   */
  static ClockReading between(long leastMillis, long mostMillis, long askedAt, long now) {
    return new ClockReading(leastMillis - now, mostMillis - Math.min(askedAt, now), now);
  }

  /**
   * Where the median of a group's clocks lies, or null if that is not known to within a tolerance.
   * It is known if most of the group were read, and those that were not cannot move it far.
   */
  static @Nullable ClockReading median(List<ClockReading> read, int group, long toleranceMillis) {
    int majority = group / 2 + 1;
    if (read.size() < majority) {
      return null;
    }
    long[] least = read.stream().mapToLong(ClockReading::least).sorted().toArray();
    long[] most = read.stream().mapToLong(ClockReading::most).sorted().toArray();
    int low = read.size() - majority;
    int high = majority - 1;
    return least[high] - most[low] > toleranceMillis
        ? null
        : new ClockReading(least[low], most[high], read.getFirst().at);
  }

  ClockReading asOf(long now) {
    long drift = (now - at) / DRIFT_MILLIS;
    return drift == 0
        ? this
        : new ClockReading(least - drift, most + drift, at + drift * DRIFT_MILLIS);
  }

  /** How far all of this lies before all of the other; not positive if they overlap. */
  long lagBehind(ClockReading other) {
    return other.least - most;
  }

  boolean isWithin(long millis, ClockReading other) {
    return lagBehind(other) <= millis && other.lagBehind(this) <= millis;
  }

  /** These bounds, moved no further than it takes to have them within the other's on one side. */
  ClockReading movedInto(ClockReading other) {
    long by =
        lagBehind(other) > 0
            ? other.least - least
            : other.lagBehind(this) > 0 ? other.most - most : 0;
    return new ClockReading(least + by, most + by, at);
  }

  /** A slow answer says little, so an earlier one stands unless the clock has been set. */
  ClockReading narrowedBy(@Nullable ClockReading earlier) {
    ClockReading old = earlier == null ? null : earlier.asOf(at);
    return old == null || !isWithin(0, old)
        ? this
        : new ClockReading(Math.max(least, old.least), Math.min(most, old.most), old.at);
  }
}
