package dev.ratchet.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;

/** Reads what {@link ByteWriter} wrote. Every fault is a {@link MalformedException}. */
public final class ByteReader {
  private final byte[] buffer;
  private final int end;
  private int position;

  public ByteReader(byte[] buffer) {
    this(buffer, 0, buffer.length);
  }

  public ByteReader(byte[] buffer, int offset, int length) {
    this.buffer = buffer;
    this.position = offset;
    this.end = offset + length;
  }

  public int unsignedByte() {
    return buffer[skip(1)] & 0xFF;
  }

  public boolean flag() {
    return unsignedByte() != 0;
  }

  public long varLong() {
    long value = 0;
    for (int shift = 0; shift < Long.SIZE; shift += 7) {
      if (position >= end) {
        throw endsEarly();
      }
      byte next = buffer[position++];
      value |= (long) (next & 0x7F) << shift;
      if (next >= 0) {
        return value;
      }
    }
    throw new MalformedException("a number is longer than 64 bits");
  }

  public int varInt() {
    return position < end && buffer[position] >= 0 ? buffer[position++] : longerInt();
  }

  private int longerInt() {
    long value = varLong();
    if (value < 0 || value > Integer.MAX_VALUE) {
      throw new MalformedException("a number is out of range");
    }
    return (int) value;
  }

  public long signedVarLong() {
    long value = varLong();
    return (value >>> 1) ^ -(value & 1);
  }

  public long fixed64() {
    int start = skip(Long.BYTES);
    long value = 0;
    for (int i = 0; i < Long.BYTES; i++) {
      value = (value << 8) | (buffer[start + i] & 0xFF);
    }
    return value;
  }

  public byte[] raw(int length) {
    int start = skip(length);
    return Arrays.copyOfRange(buffer, start, start + length);
  }

  public byte[] rest() {
    return raw(end - position);
  }

  public byte[] bytes() {
    return raw(varInt());
  }

  public String text() {
    int length = varInt();
    return new String(buffer, skip(length), length, UTF_8);
  }

  /** A count of items that each take at least one byte, so that it is safe to allocate for. */
  public int count() {
    int count = varInt();
    if (count > end - position) {
      throw new MalformedException("a list is longer than its record");
    }
    return count;
  }

  public <T> List<T> list(Function<ByteReader, T> readItem) {
    int count = count();
    List<T> items = new ArrayList<>(count);
    for (int i = 0; i < count; i++) {
      items.add(readItem.apply(this));
    }
    return items;
  }

  public List<String> texts() {
    return list(ByteReader::text);
  }

  /** Passes over {@code length} bytes and returns the offset at which they start. */
  public int skip(int length) {
    if (length < 0 || length > end - position) {
      throw endsEarly();
    }
    int start = position;
    position += length;
    return start;
  }

  /** The array that it reads, in which {@link #skip} and {@link #position} count. */
  public byte[] array() {
    return buffer;
  }

  /** Returns to an earlier {@link #position}. */
  public ByteReader backTo(int earlier) {
    position = earlier;
    return this;
  }

  public int position() {
    return position;
  }

  public boolean hasMore() {
    return position < end;
  }

  private static MalformedException endsEarly() {
    return new MalformedException("a record ends early");
  }
}
