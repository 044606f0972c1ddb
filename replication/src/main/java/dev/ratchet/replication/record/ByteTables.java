package dev.ratchet.replication.record;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Turns tables of bytes on their side, in squares of eight by eight. */
final class ByteTables {
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final int SIDE = Long.BYTES;
  private static final long EVEN_BYTES = 0x00FF00FF00FF00FFL;
  private static final long EVEN_PAIRS = 0x0000FFFF0000FFFFL;
  private static final long LOW_HALF = 0xFFFFFFFFL;

  private ByteTables() {}

  /** Reads rows from {@code first} on, and writes their columns from {@code start} on. */
  static void turn(byte[] from, int first, int rows, int width, byte[] to, int start) {
    if (rows < SIDE || width < SIDE) {
      for (int i = 0; i < rows * width; i++) {
        to[start + i % width * rows + i / width] = from[first + i];
      }
      return;
    }
    // The last square in each direction overlaps the one before it.
    for (int x = 0; x < width; x += SIDE) {
      int left = Math.min(x, width - SIDE);
      for (int y = 0; y < rows; y += SIDE) {
        int top = Math.min(y, rows - SIDE);
        turnSquare(from, first + top * width + left, width, to, start + left * rows + top, rows);
      }
    }
  }

  private static void turnSquare(byte[] from, int in, int inStep, byte[] to, int out, int outStep) {
    long a = (long) LONGS.get(from, in);
    long b = (long) LONGS.get(from, in + inStep);
    long c = (long) LONGS.get(from, in + 2 * inStep);
    long d = (long) LONGS.get(from, in + 3 * inStep);
    long e = (long) LONGS.get(from, in + 4 * inStep);
    long f = (long) LONGS.get(from, in + 5 * inStep);
    long g = (long) LONGS.get(from, in + 6 * inStep);
    long h = (long) LONGS.get(from, in + 7 * inStep);
    long ab = (a >>> 8 ^ b) & EVEN_BYTES;
    long cd = (c >>> 8 ^ d) & EVEN_BYTES;
    long ef = (e >>> 8 ^ f) & EVEN_BYTES;
    long gh = (g >>> 8 ^ h) & EVEN_BYTES;
    finishColumns(a ^ ab << 8, c ^ cd << 8, e ^ ef << 8, g ^ gh << 8, to, out, 2 * outStep);
    finishColumns(b ^ ab, d ^ cd, f ^ ef, h ^ gh, to, out + outStep, 2 * outStep);
  }

  /** Turns four rows of four pairs of bytes. */
  private static void finishColumns(long a, long b, long c, long d, byte[] to, int out, int step) {
    long ab = (a >>> 16 ^ b) & EVEN_PAIRS;
    long cd = (c >>> 16 ^ d) & EVEN_PAIRS;
    long first = a ^ ab << 16;
    long second = b ^ ab;
    long third = c ^ cd << 16;
    long fourth = d ^ cd;
    LONGS.set(to, out, (first & LOW_HALF) | third << 32);
    LONGS.set(to, out + step, (second & LOW_HALF) | fourth << 32);
    LONGS.set(to, out + 2 * step, first >>> 32 | (third & ~LOW_HALF));
    LONGS.set(to, out + 3 * step, second >>> 32 | (fourth & ~LOW_HALF));
  }
}
