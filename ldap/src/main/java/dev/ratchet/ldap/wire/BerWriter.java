package dev.ratchet.ldap.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;

/** Writes BER elements, with the shortest lengths, into one growing array. */
public final class BerWriter {
  private static final int MAX_HEADER_BYTES = 6;

  private byte[] bytes;
  private int size;

  public BerWriter(int capacity) {
    bytes = new byte[capacity];
  }

  /** Opens a constructed element, and returns the mark that {@link #end} takes. */
  public int begin(int tag) {
    reserve(2);
    bytes[size] = (byte) tag;
    size += 2;
    return size;
  }

  public void end(int mark) {
    int length = size - mark;
    int extra = extraLengthBytes(length);
    if (extra > 0) {
      reserve(extra);
      System.arraycopy(bytes, mark, bytes, mark + extra, length);
      size += extra;
    }
    putLength(mark - 1, length, extra);
  }

  public void integer(int tag, int value) {
    int length = (Integer.SIZE - Integer.numberOfLeadingZeros(value ^ value >> 31)) / 8 + 1;
    header(tag, length);
    for (int shift = 8 * (length - 1); shift >= 0; shift -= 8) {
      bytes[size++] = (byte) (value >> shift);
    }
  }

  public void octets(int tag, byte[] value) {
    octets(tag, value, 0, value.length);
  }

  public void octets(int tag, byte[] value, int offset, int length) {
    header(tag, length);
    System.arraycopy(value, offset, bytes, size, length);
    size += length;
  }

  public void text(int tag, String value) {
    if (value.isEmpty()) {
      header(tag, 0);
    } else {
      octets(tag, value.getBytes(UTF_8));
    }
  }

  /** Bytes that are BER already. */
  public void raw(byte[] encoded, int offset, int length) {
    reserve(length);
    System.arraycopy(encoded, offset, bytes, size, length);
    size += length;
  }

  public int size() {
    return size;
  }

  /** Drops all that was written since {@link #size} had this value. */
  public void truncate(int earlierSize) {
    size = earlierSize;
  }

  /** The live array, valid up to {@link #size} until the next write. */
  public byte[] array() {
    return bytes;
  }

  public byte[] toArray() {
    return Arrays.copyOf(bytes, size);
  }

  /** Writes a tag and a length, and makes room for the content. */
  private void header(int tag, int length) {
    reserve(MAX_HEADER_BYTES + length);
    int extra = extraLengthBytes(length);
    bytes[size] = (byte) tag;
    putLength(size + 1, length, extra);
    size += 2 + extra;
  }

  private void putLength(int at, int length, int extra) {
    bytes[at] = (byte) (extra == 0 ? length : 0x80 | extra);
    for (int i = 1; i <= extra; i++) {
      bytes[at + i] = (byte) (length >> (8 * (extra - i)));
    }
  }

  private static int extraLengthBytes(int length) {
    return length < 0x80 ? 0 : (Integer.SIZE + 7 - Integer.numberOfLeadingZeros(length)) / 8;
  }

  private void reserve(int more) {
    if (bytes.length - size < more) {
      bytes = Arrays.copyOf(bytes, Math.max(bytes.length * 2, size + more));
    }
  }
}
