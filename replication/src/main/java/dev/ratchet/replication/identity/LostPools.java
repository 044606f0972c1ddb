package dev.ratchet.replication.identity;

import dev.ratchet.replication.ledger.Claims;
import dev.ratchet.replication.ledger.Ledger;
import dev.ratchet.replication.ledger.PoolRange;
import dev.ratchet.replication.ledger.Roster;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;

/** The ID pools that a history may have used after the disk to which a cluster goes back. */
public final class LostPools {
  /** The disk's window, and three times as many pools for the window to have moved on to. */
  private static final double LEAST_SHARE = 4.0 * Claims.WINDOW_POOLS / 999_000;

  /** Twice what 320 servers use if each is restarted or reverted every week. */
  private static final double SHARE_A_YEAR = 0.11;

  private static final double YEAR_MILLIS = 365.0 * 86_400_000;

  private LostPools() {}

  /**
   * Those that are taken, a margin that grows with the disk's age, and those {@code noted}
   * elsewhere. The margin takes up to half of the ordinary pools, and leaves as many free.
   */
  public static BitSet after(Ledger disk, BitSet noted, int poolCount, long nowMillis) {
    // Safety rule: going-back-skips-pools.
    List<PoolRange> ranges = PoolRange.all(poolCount);
    double share = LEAST_SHARE + SHARE_A_YEAR * ageMillis(disk.roster(), nowMillis) / YEAR_MILLIS;
    int free = ranges.getLast().until() - disk.claims().takenAndNext(0, ranges).cardinality();
    int most = Math.clamp(free - poolCount / 2, 0, poolCount / 2);
    BitSet lost = disk.claims().takenAndNext((int) Math.min(most, share * poolCount), ranges);
    if (canSkip(disk.claims().lacking(noted, 0, poolCount).size(), poolCount)) {
      lost.or(noted);
    }
    return lost;
  }

  /**
   * Each restore of one backup adds to the noted pools, and dozens must not leave it without
   * numbers.
   */
  public static boolean canSkip(long notedPools, int poolCount) {
    return notedPools <= poolCount / 2;
  }

  /** A server writes its entry only past its gate, so starts on the old disk leave this alone. */
  private static long ageMillis(Roster roster, long nowMillis) {
    return roster.known().stream()
        .map(roster::stamp)
        .filter(Objects::nonNull)
        .mapToLong(stamp -> Math.max(0, nowMillis - stamp.timeMillis()))
        .min()
        .orElse(0);
  }
}
