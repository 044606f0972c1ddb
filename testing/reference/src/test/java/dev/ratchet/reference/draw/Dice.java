package dev.ratchet.reference.draw;

import java.util.List;
import java.util.SplittableRandom;

/** All the choices of one seed. */
public final class Dice {
  private final SplittableRandom random;

  public Dice(long seed) {
    random = new SplittableRandom(seed);
  }

  public int below(int bound) {
    return random.nextInt(bound);
  }

  public boolean oneIn(int times) {
    return below(times) == 0;
  }

  public <T> T pick(List<T> among) {
    return among.get(below(among.size()));
  }

  /** About one in so many, and at least one. */
  public <T> List<T> some(List<T> among, int oneIn) {
    T sure = pick(among);
    return among.stream().filter(it -> it.equals(sure) || oneIn(oneIn)).toList();
  }
}
