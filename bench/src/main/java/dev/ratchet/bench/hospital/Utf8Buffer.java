package dev.ratchet.bench.hospital;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;

/** A reusable run of UTF-8 bytes, so that making and checking entries allocates nothing. */
public final class Utf8Buffer {
  private byte[] bytes = new byte[128];
  private int length;

  public static byte[] utf8(String text) {
    return text.getBytes(UTF_8);
  }

  public static Utf8Buffer of(String text) {
    return new Utf8Buffer().add(utf8(text));
  }

  public Utf8Buffer clear() {
    length = 0;
    return this;
  }

  public Utf8Buffer add(byte[] more) {
    return add(more, 0, more.length);
  }

  public Utf8Buffer add(byte[] more, int offset, int count) {
    reserve(count);
    System.arraycopy(more, offset, bytes, length, count);
    length += count;
    return this;
  }

  public Utf8Buffer add(char ascii) {
    reserve(1);
    bytes[length++] = (byte) ascii;
    return this;
  }

  /** Adds a number that is not negative, in decimal. */
  public Utf8Buffer number(long value) {
    int digits = 1;
    for (long rest = value; rest >= 10; rest /= 10) {
      digits++;
    }
    reserve(digits);
    long rest = value;
    for (int i = length + digits - 1; i >= length; i--, rest /= 10) {
      bytes[i] = (byte) ('0' + rest % 10);
    }
    length += digits;
    return this;
  }

  /** The live buffer, valid up to {@link #length} until the next change. */
  public byte[] array() {
    return bytes;
  }

  public int length() {
    return length;
  }

  public boolean sameAs(byte[] other, int offset, int count) {
    return Arrays.equals(bytes, 0, length, other, offset, offset + count);
  }

  public byte[] toArray() {
    return Arrays.copyOf(bytes, length);
  }

  @Override
  public String toString() {
    return new String(bytes, 0, length, UTF_8);
  }

  private void reserve(int count) {
    if (bytes.length - length < count) {
      bytes = Arrays.copyOf(bytes, Math.max(bytes.length * 2, length + count));
    }
  }
}
