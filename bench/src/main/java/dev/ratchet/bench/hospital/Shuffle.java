package dev.ratchet.bench.hospital;

import java.math.BigInteger;

/** A seeded permutation of 0 to size - 1 that can be run both ways without a table. */
public final class Shuffle {
  private final long size;
  private final long step;
  private final long inverseStep;
  private final long offset;

  public Shuffle(int size, long seed) {
    BigInteger modulus = BigInteger.valueOf(size);
    long candidate = size / 4L + Math.floorMod(mix(seed), size / 2 + 1);
    while (!BigInteger.valueOf(candidate).gcd(modulus).equals(BigInteger.ONE)) {
      candidate++;
    }
    this.size = size;
    this.step = candidate;
    this.inverseStep = BigInteger.valueOf(candidate).modInverse(modulus).longValue();
    this.offset = Math.floorMod(mix(seed + 1), size);
  }

  /** SplitMix64's finaliser: nearby inputs give unrelated outputs. */
  public static long mix(long value) {
    long z = value + 0x9E3779B97F4A7C15L;
    z = (z ^ (z >>> 30)) * 0xBF58476D1CE4E5B9L;
    z = (z ^ (z >>> 27)) * 0x94D049BB133111EBL;
    return z ^ (z >>> 31);
  }

  /** Turns a draw from [0, 1) into a rank below {@code count}. Log-uniform is Zipf's law. */
  public static int rank(double draw, int count, boolean uneven) {
    return uneven
        ? Math.min(count, (int) StrictMath.exp(draw * StrictMath.log(count + 1.0))) - 1
        : (int) (draw * count);
  }

  public int forward(int index) {
    return (int) ((index * step + offset) % size);
  }

  public int backward(int position) {
    return (int) ((position - offset + size) % size * inverseStep % size);
  }
}
