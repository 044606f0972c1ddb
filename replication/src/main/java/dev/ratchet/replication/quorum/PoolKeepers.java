package dev.ratchet.replication.quorum;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Two majorities may share only one voter, and a revert that nothing detects may have made that one
 * forget its grants. So each pool has two voters as its keepers, and both must hold a claim to it.
 * One of them then remembers any earlier claim.
 */
final class PoolKeepers {
  private static final int KEEPERS = 2;

  private PoolKeepers() {}

  /** The pool's keepers in each of the voter sets. */
  static List<String> of(int pool, List<List<String>> voterSets) {
    // Safety rule: two-keepers.
    List<String> keepers = new ArrayList<>();
    for (List<String> voters : voterSets) {
      List<String> ranked = new ArrayList<>(voters);
      ranked.sort((one, other) -> Long.compare(rank(one, pool), rank(other, pool)));
      keepers.addAll(ranked.subList(0, Math.min(KEEPERS, ranked.size())));
    }
    return keepers;
  }

  /** A change of voters leaves the ranks of those that stay as they were. */
  private static long rank(String voter, int pool) {
    return new SplittableRandom(((long) voter.hashCode() << Integer.SIZE) + pool).nextLong();
  }
}
