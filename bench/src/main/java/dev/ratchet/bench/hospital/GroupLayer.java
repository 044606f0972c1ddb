package dev.ratchet.bench.hospital;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * Groups with Pareto-distributed sizes that hold every user exactly once: the shuffled users, cut
 * into ranges. Group 0 is the largest.
 */
final class GroupLayer {
  private final Shuffle shuffle;
  private final int[] starts;

  GroupLayer(int users, long seed, int smallest, int largest, double tailIndex) {
    shuffle = new Shuffle(users, seed);
    SplittableRandom random = new SplittableRandom(seed);
    IntStream.Builder cuts = IntStream.builder().add(0);
    for (int cut = largest; cut < users; ) {
      cuts.add(cut);
      double size = smallest / StrictMath.pow(1 - random.nextDouble(), 1 / tailIndex);
      cut += (int) Math.min(size, largest);
    }
    starts = cuts.add(users).build().toArray();
  }

  int count() {
    return starts.length - 1;
  }

  int groupOf(int user) {
    int found = Arrays.binarySearch(starts, shuffle.forward(user));
    return found >= 0 ? found : -found - 2;
  }

  IntStream members(int group) {
    return IntStream.range(starts[group], starts[group + 1]).map(shuffle::backward);
  }
}
