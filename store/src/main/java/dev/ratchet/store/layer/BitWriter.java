package dev.ratchet.store.layer;

import dev.ratchet.model.ByteWriter;

/** Packs numbers of any width, the highest bit first. */
final class BitWriter {
  private final ByteWriter out = new ByteWriter(1024);
  private long pending;
  private int used;

  /** The value must fit in that many bits. */
  void write(long value, int bits) {
    int free = Long.SIZE - used;
    if (bits < free) {
      used += bits;
      pending |= value << (free - bits);
    } else {
      used = bits - free;
      int at = out.extend(Long.BYTES);
      Hashes.LONGS.set(out.array(), at, pending | value >>> used);
      pending = used == 0 ? 0 : value << (Long.SIZE - used);
    }
  }

  /** Writes the bits so far as a block, and starts anew. */
  Extent moveTo(BlockOutput file) {
    for (; used > 0; used = Math.max(0, used - Byte.SIZE)) {
      out.unsignedByte((int) (pending >>> (Long.SIZE - Byte.SIZE)));
      pending <<= Byte.SIZE;
    }
    Extent block = file.write(out);
    out.clear();
    return block;
  }

  /** The bits that an unsigned number needs. */
  static int width(long value) {
    return Long.SIZE - Long.numberOfLeadingZeros(value);
  }
}
