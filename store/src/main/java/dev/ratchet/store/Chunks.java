package dev.ratchet.store;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Memory that is only ever added to, in a few large arrays, so that the collector has little to
 * trace. One thread writes. An address that is stored with {@link #publish} leads readers to all
 * that was written before it.
 */
final class Chunks {
  /** No item has this address. */
  static final int NOWHERE = 0;

  private static final int OFFSET_BITS = 16;
  private static final int CHUNK_BYTES = 1 << OFFSET_BITS;
  private static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.nativeOrder());

  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  private volatile byte[][] chunks = {new byte[CHUNK_BYTES]};
  private int count = 1;
  private int open;
  private int used = Integer.BYTES;
  private volatile long bytes;

  /** Zeroed, and aligned for ints. */
  int allocate(int length) {
    int size = aligned(length);
    if (size > CHUNK_BYTES / 8) {
      return add(size) << OFFSET_BITS;
    } else if (used + size > CHUNK_BYTES) {
      open = add(CHUNK_BYTES);
      used = 0;
    }
    used += size;
    return open << OFFSET_BITS | (used - size);
  }

  @SuppressWarnings("NonAtomicVolatileUpdate") // One thread writes.
  private int add(int size) {
    byte[][] all = count == chunks.length ? Arrays.copyOf(chunks, 2 * count) : chunks;
    all[count] = new byte[size];
    chunks = all;
    bytes += size;
    return count++;
  }

  static int aligned(int length) {
    return (length + Integer.BYTES - 1) & -Integer.BYTES;
  }

  long bytes() {
    return bytes;
  }

  int read(int address, int offset) {
    int value = (int) INTS.get(chunk(address), start(address) + offset);
    VarHandle.acquireFence();
    return value;
  }

  void publish(int address, int offset, int value) {
    VarHandle.releaseFence();
    INTS.set(chunk(address), start(address) + offset, value);
  }

  void write(int address, int offset, byte[] value) {
    System.arraycopy(value, 0, chunk(address), start(address) + offset, value.length);
  }

  byte[] copy(int address, int offset, int length) {
    int from = start(address) + offset;
    return Arrays.copyOfRange(chunk(address), from, from + length);
  }

  int compare(int address, int offset, int length, byte[] other) {
    byte[] chunk = chunk(address);
    int from = start(address) + offset;
    if (length >= Long.BYTES && other.length >= Long.BYTES) {
      int order = Long.compareUnsigned((long) LONGS.get(chunk, from), (long) LONGS.get(other, 0));
      if (order != 0) {
        return order;
      }
    }
    return Arrays.compareUnsigned(chunk, from, from + length, other, 0, other.length);
  }

  private byte[] chunk(int address) {
    return chunks[address >>> OFFSET_BITS];
  }

  private static int start(int address) {
    return address & (CHUNK_BYTES - 1);
  }
}
