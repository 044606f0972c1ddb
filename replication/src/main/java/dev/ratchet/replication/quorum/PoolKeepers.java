package dev.ratchet.replication.quorum;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Predicate;

/**
 * Keeps the draws of two majorities apart if they share only one voter, which a revert that nothing
 * detects may have made forget its grants. Each pool has two voters as its keepers, and is drawn
 * only while both are in reach. So one of them remembers an earlier claim.
 */
final class PoolKeepers {
  private static final int KEEPERS = 2;

  /** Among fewer, servers that claim at once would keep meeting. */
  private static final int LEAST_CHOICE = 256;

  private PoolKeepers() {}

  /** The part of a window to draw from: all of it, if too little has its keepers in reach. */
  static int[] choice(int[] window, List<String> voters, Predicate<String> inReach) {
    List<String> absent = voters.stream().filter(inReach.negate()).toList();
    if (absent.isEmpty() || 2 * absent.size() >= voters.size()) {
      return window;
    }
    int[] kept =
        Arrays.stream(window)
            .filter(pool ->
                voters.stream()
                    .sorted(Comparator.comparingLong(voter -> rank(voter, pool)))
                    .limit(KEEPERS)
                    .noneMatch(absent::contains))
            .toArray();
    return kept.length < LEAST_CHOICE ? window : kept;
  }

  /** A change of voters leaves the ranks of those that stay as they were. */
  private static long rank(String voter, int pool) {
    return new SplittableRandom(((long) voter.hashCode() << Integer.SIZE) + pool).nextLong();
  }
}
