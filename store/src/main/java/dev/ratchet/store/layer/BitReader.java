package dev.ratchet.store.layer;

/** Reads what a {@link BitWriter} wrote. */
final class BitReader {
  /** The array must go on for so many bytes after the last bit. */
  static final int SLACK_BYTES = Long.BYTES;

  private static final int PEEKED_BITS = 57;

  private final byte[] bytes;
  private int position;

  BitReader(byte[] bytes, int from) {
    this.bytes = bytes;
    position = from * Byte.SIZE;
  }

  BitReader copy() {
    BitReader copy = new BitReader(bytes, 0);
    copy.skip(position);
    return copy;
  }

  /** At least the next 57 bits, at the top of the result. */
  long peek() {
    return (long) Hashes.LONGS.get(bytes, position >>> 3) << (position & 7);
  }

  void skip(int bits) {
    position += bits;
  }

  long read(int bits) {
    return bits <= PEEKED_BITS
        ? take(bits)
        : take(bits - Integer.SIZE) << Integer.SIZE | take(Integer.SIZE);
  }

  private long take(int bits) {
    // In two steps, since a shift by 64 would shift by nothing.
    long value = (peek() >>> 1) >>> (Long.SIZE - 1 - bits);
    position += bits;
    return value;
  }
}
