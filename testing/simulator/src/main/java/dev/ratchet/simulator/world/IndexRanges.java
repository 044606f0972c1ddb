package dev.ratchet.simulator.world;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/** The indexes of some facts. Most lie side by side, so they are kept and checked as ranges. */
public final class IndexRanges {

  /** The first index of each range, and the one after its last. */
  private final int[] bounds;

  IndexRanges(List<Fact> facts) {
    int[] found = new int[2 * facts.size()];
    int count = 0;
    for (int index : facts.stream().mapToInt(Fact::index).sorted().toArray()) {
      if (count == 0 || found[count - 1] != index) {
        found[count] = index;
        count += 2;
      }
      found[count - 1] = index + 1;
    }
    bounds = Arrays.copyOf(found, count);
  }

  /** The lowest of them that a set lacks, or -1. */
  public int firstNotIn(BitSet held) {
    for (int i = 0; i < bounds.length; i += 2) {
      int missing = bounds[i] + held.get(bounds[i], bounds[i + 1]).nextClearBit(0);
      if (missing < bounds[i + 1]) {
        return missing;
      }
    }
    return -1;
  }
}
