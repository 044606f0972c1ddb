package dev.ratchet.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.Collection;
import java.util.function.BiConsumer;

/** Builds the varint-based records of the disk and wire formats. {@link ByteReader} reads them. */
public final class ByteWriter {
  private static final int MAX_VARINT_BYTES = 10;

  private byte[] buffer;
  private int size;

  public ByteWriter() {
    this(64);
  }

  public ByteWriter(int capacity) {
    buffer = new byte[capacity];
  }

  public ByteWriter unsignedByte(int value) {
    reserve(1);
    buffer[size++] = (byte) value;
    return this;
  }

  public ByteWriter flag(boolean value) {
    return unsignedByte(value ? 1 : 0);
  }

  public ByteWriter varLong(long value) {
    reserve(MAX_VARINT_BYTES);
    long rest = value;
    while ((rest & ~0x7FL) != 0) {
      buffer[size++] = (byte) (rest | 0x80);
      rest >>>= 7;
    }
    buffer[size++] = (byte) rest;
    return this;
  }

  /** A varint that is short for small negative values too. */
  public ByteWriter signedVarLong(long value) {
    return varLong((value << 1) ^ (value >> 63));
  }

  /** Big-endian, so that keys sort by value. */
  public ByteWriter fixed64(long value) {
    reserve(Long.BYTES);
    for (int shift = 56; shift >= 0; shift -= 8) {
      buffer[size++] = (byte) (value >>> shift);
    }
    return this;
  }

  /** The bytes alone, with no length before them. */
  public ByteWriter raw(byte[] bytes, int offset, int length) {
    reserve(length);
    System.arraycopy(bytes, offset, buffer, size, length);
    size += length;
    return this;
  }

  public ByteWriter raw(byte[] bytes) {
    return raw(bytes, 0, bytes.length);
  }

  public ByteWriter bytes(byte[] bytes) {
    return varLong(bytes.length).raw(bytes);
  }

  public ByteWriter bytes(ByteWriter other) {
    return varLong(other.size).raw(other.buffer, 0, other.size);
  }

  /** Adds bytes for the caller to fill in {@link #array}, and returns where they start. */
  public int extend(int length) {
    reserve(length);
    size += length;
    return size - length;
  }

  public ByteWriter text(String text) {
    return bytes(text.getBytes(UTF_8));
  }

  public <T> ByteWriter list(Collection<T> items, BiConsumer<T, ByteWriter> writeItem) {
    varLong(items.size());
    for (T item : items) {
      writeItem.accept(item, this);
    }
    return this;
  }

  public ByteWriter texts(Collection<String> texts) {
    return list(texts, (text, out) -> out.text(text));
  }

  public int size() {
    return size;
  }

  /** The live buffer, valid up to {@link #size} until the next write. */
  public byte[] array() {
    return buffer;
  }

  public byte[] toArray() {
    return Arrays.copyOf(buffer, size);
  }

  public ByteWriter clear() {
    size = 0;
    return this;
  }

  private void reserve(int bytes) {
    if (buffer.length - size < bytes) {
      grow(bytes);
    }
  }

  private void grow(int bytes) {
    // The few bytes that follow a huge value must not double it.
    buffer = Arrays.copyOf(buffer, Math.max(buffer.length * 2, size + bytes + bytes / 16));
  }
}
