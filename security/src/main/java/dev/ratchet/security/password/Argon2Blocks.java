package dev.ratchet.security.password;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static jdk.incubator.vector.LongVector.SPECIES_128;
import static jdk.incubator.vector.LongVector.SPECIES_256;
import static jdk.incubator.vector.LongVector.SPECIES_512;
import static jdk.incubator.vector.LongVector.SPECIES_PREFERRED;
import static jdk.incubator.vector.VectorOperators.ROR;
import static jdk.incubator.vector.VectorOperators.XOR;

import java.lang.foreign.MemorySegment;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorShuffle;
import jdk.incubator.vector.VectorSpecies;

/**
 * Argon2's compression function (RFC 9106, section 3.5) on vectors of eight or four words, for one
 * thread.
 *
 * <p>A block has eight rows of sixteen words. It is stored with each two rows interleaved, four
 * words at a time. Four octets of words then hold two whole rows, or two whole columns.
 */
final class Argon2Blocks {
  static final int BYTES = 1024;
  static final int WORDS = BYTES / Long.BYTES;

  private static final int OCTET = 8;
  private static final VectorSpecies<Long> SPECIES =
      SPECIES_PREFERRED.length() >= OCTET ? SPECIES_512 : SPECIES_256;
  private static final int LANES = SPECIES.length();
  private static final long LOW_HALF = 0xFFFFFFFFL;

  // Each turns the four words that belong to one row, or to one column, by so many places.
  private static final VectorShuffle<Long> ROW_1 =
      VectorShuffle.fromOp(SPECIES, lane -> (lane & 4) | ((lane + 1) & 3));
  private static final VectorShuffle<Long> ROW_2 = ROW_1.rearrange(ROW_1);
  private static final VectorShuffle<Long> ROW_3 = ROW_2.rearrange(ROW_1);
  private static final VectorShuffle<Long> COLUMN_1 =
      LANES == OCTET ? VectorShuffle.fromValues(SPECIES, 1, 4, 3, 6, 5, 0, 7, 2) : ROW_1;
  private static final VectorShuffle<Long> COLUMN_2 = COLUMN_1.rearrange(COLUMN_1);
  private static final VectorShuffle<Long> COLUMN_3 = COLUMN_2.rearrange(COLUMN_1);

  private final long[] input = new long[WORDS];
  private final long[] state = new long[WORDS];

  static boolean suitThisProcessor() {
    return SPECIES_PREFERRED.length() >= LANES;
  }

  /** Where in its block a word is stored. */
  static long offsetOf(int word) {
    return (long) Long.BYTES * ((word & 0b1100011) | (word & 0b1100) << 1 | (word & 0b10000) >> 2);
  }

  /** Compresses the blocks at two offsets, and stores the result at a third, or XORs it in. */
  void compress(MemorySegment memory, long left, long right, long target, boolean xor) {
    load(memory, left, right);
    if (xor) {
      addOld(memory, target);
    }
    mix(OCTET, ROW_1, ROW_2, ROW_3);
    mix(OCTET, ROW_3, ROW_2, ROW_1);
    swapRowsForColumns();
    mix(4 * OCTET, COLUMN_1, COLUMN_2, COLUMN_3);
    mix(4 * OCTET, COLUMN_3, COLUMN_2, COLUMN_1);
    swapRowsForColumns();
    store(memory, target);
  }

  /**
   * Where an octet is two vectors, each then has words of one column and not of one row, or back.
   */
  private void swapRowsForColumns() {
    for (int at = 0; LANES < OCTET && at < WORDS; at += OCTET) {
      LongVector second = LongVector.fromArray(SPECIES_128, state, at + 2);
      LongVector.fromArray(SPECIES_128, state, at + 4).intoArray(state, at + 2);
      second.intoArray(state, at + 4);
    }
  }

  private void load(MemorySegment memory, long left, long right) {
    for (int i = 0; i < WORDS; i += LANES) {
      long at = (long) Long.BYTES * i;
      LongVector both =
          LongVector.fromMemorySegment(SPECIES, memory, left + at, LITTLE_ENDIAN)
              .lanewise(
                  XOR, LongVector.fromMemorySegment(SPECIES, memory, right + at, LITTLE_ENDIAN));
      both.intoArray(state, i);
      both.intoArray(input, i);
    }
  }

  private void addOld(MemorySegment memory, long target) {
    for (int i = 0; i < WORDS; i += LANES) {
      LongVector.fromMemorySegment(SPECIES, memory, target + (long) Long.BYTES * i, LITTLE_ENDIAN)
          .lanewise(XOR, LongVector.fromArray(SPECIES, input, i))
          .intoArray(input, i);
    }
  }

  private void store(MemorySegment memory, long target) {
    for (int i = 0; i < WORDS; i += LANES) {
      LongVector.fromArray(SPECIES, state, i)
          .lanewise(XOR, LongVector.fromArray(SPECIES, input, i))
          .intoMemorySegment(memory, target + (long) Long.BYTES * i, LITTLE_ENDIAN);
    }
  }

  /**
   * The RFC's GB on each four vectors that lie {@code step} apart, and then a turn of the last
   * three. It calls no helper, because a vector that crosses a call which is not inlined becomes an
   * object.
   */
  private void mix(
      int step, VectorShuffle<Long> forB, VectorShuffle<Long> forC, VectorShuffle<Long> forD) {
    int octetsBetween = step == OCTET ? 3 : 0;
    for (int i = 0; i < 4 * OCTET; i += LANES) {
      int at = i + octetsBetween * (i & -OCTET);
      LongVector a = LongVector.fromArray(SPECIES, state, at);
      LongVector b = LongVector.fromArray(SPECIES, state, at + step);
      LongVector c = LongVector.fromArray(SPECIES, state, at + 2 * step);
      LongVector d = LongVector.fromArray(SPECIES, state, at + 3 * step);
      LongVector product = a.and(LOW_HALF).mul(b.and(LOW_HALF));
      a = a.add(b).add(product.add(product));
      d = d.lanewise(XOR, a).lanewise(ROR, 32);
      product = c.and(LOW_HALF).mul(d.and(LOW_HALF));
      c = c.add(d).add(product.add(product));
      b = b.lanewise(XOR, c).lanewise(ROR, 24);
      product = a.and(LOW_HALF).mul(b.and(LOW_HALF));
      a = a.add(b).add(product.add(product));
      d = d.lanewise(XOR, a).lanewise(ROR, 16);
      product = c.and(LOW_HALF).mul(d.and(LOW_HALF));
      c = c.add(d).add(product.add(product));
      b = b.lanewise(XOR, c).lanewise(ROR, 63);
      a.intoArray(state, at);
      b.rearrange(forB).intoArray(state, at + step);
      c.rearrange(forC).intoArray(state, at + 2 * step);
      d.rearrange(forD).intoArray(state, at + 3 * step);
    }
  }
}
