package dev.ratchet.store.layer;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.zip.CRC32C;

/** The hash functions of the file format. */
final class Hashes {
  static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  private static final long GOLDEN = 0x9E3779B97F4A7C15L;
  private static final long EACH_BYTE = 0x0101010101010101L;

  private Hashes() {}

  /** A block's checksum covers its place, so that a misplaced block fails too. */
  static int ofBlock(byte[] bytes, int from, int length, long offset) {
    CRC32C crc = new CRC32C();
    crc.update(bytes, from, length);
    return (int) (crc.getValue() ^ mix(offset + 1));
  }

  static long of(byte[] bytes, int from, int to) {
    return hash(bytes, from, to, 0);
  }

  /** Equal for texts that differ only in their digits. */
  static long ignoringDigits(byte[] bytes, int from, int to) {
    return hash(bytes, from, to, EACH_BYTE);
  }

  private static long hash(byte[] bytes, int from, int to, long digitMask) {
    long hash = (long) to - from;
    int at = from;
    for (; at + Long.BYTES <= to; at += Long.BYTES) {
      hash = add(hash, (long) LONGS.get(bytes, at), digitMask);
    }
    long rest = 0;
    for (; at < to; at++) {
      rest = rest << 8 | (bytes[at] & 0xFF);
    }
    return mix(add(hash, rest, digitMask));
  }

  /** A digit is a byte whose upper half is 0011. */
  private static long add(long hash, long word, long digitMask) {
    long digits = (word >>> 4) & (word >>> 5) & ~(word >>> 6) & ~(word >>> 7) & digitMask;
    return Long.rotateLeft((hash ^ (word & ~(digits * 0x0F))) * GOLDEN, 29);
  }

  static long mix(long value) {
    long mixed = (value ^ (value >>> 32)) * GOLDEN;
    mixed = (mixed ^ (mixed >>> 29)) * GOLDEN;
    return mixed ^ (mixed >>> 32);
  }
}
