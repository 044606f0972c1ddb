package dev.ratchet.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ratchet.model.BerHeader;
import dev.ratchet.model.ByteWriter;
import dev.ratchet.schema.ValueTest;
import dev.ratchet.state.change.NameCache;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Attributes as LDAP sends them (RFC 4511's PartialAttribute), which is also how they are stored.
 */
public final class Ber {
  static final byte OCTET_STRING = 0x04;
  static final byte SEQUENCE = 0x30;
  static final byte SET = 0x31;

  private Ber() {}

  public static byte[] attribute(String name, List<byte[]> values) {
    byte[] nameBytes = name.getBytes(UTF_8);
    byte[] out = new byte[length(nameBytes, values)];
    write(nameBytes, values, out, 0);
    return out;
  }

  /** How many bytes the attribute takes. */
  public static int length(byte[] name, List<byte[]> values) {
    return length(name, setLength(values));
  }

  /** Writes an attribute at {@code start}, and returns where it ends. */
  public static int write(byte[] name, List<byte[]> values, byte[] out, int start) {
    int at = beforeValues(name, setLength(values), out, start);
    for (int i = 0; i < values.size(); i++) {
      at = string(out, at, values.get(i));
    }
    return at;
  }

  /** An attribute from values that {@link #value} encoded. */
  public static byte[] attribute(String name, ByteWriter values) {
    byte[] nameBytes = name.getBytes(UTF_8);
    byte[] out = new byte[length(nameBytes, values.size())];
    System.arraycopy(
        values.array(), 0, out, beforeValues(nameBytes, values.size(), out, 0), values.size());
    return out;
  }

  /** Appends such an attribute. */
  public static void append(byte[] name, ByteWriter values, ByteWriter out) {
    int start = out.extend(length(name, values.size()) - values.size());
    beforeValues(name, values.size(), out.array(), start);
    out.raw(values.array(), 0, values.size());
  }

  public static byte[] value(byte[] value) {
    byte[] out = new byte[size(value.length)];
    string(out, 0, value);
    return out;
  }

  private static int setLength(List<byte[]> values) {
    int length = 0;
    for (int i = 0; i < values.size(); i++) {
      length += size(values.get(i).length);
    }
    return length;
  }

  private static int length(byte[] name, int setLength) {
    return size(size(name.length) + size(setLength));
  }

  private static int beforeValues(byte[] name, int setLength, byte[] out, int start) {
    int at = BerHeader.write(out, start, SEQUENCE, size(name.length) + size(setLength));
    return BerHeader.write(out, string(out, at, name), SET, setLength);
  }

  /** Where the content of the element at {@code at} starts. */
  public static int content(byte[] bytes, int at) {
    return at + BerHeader.size(bytes[at + 1]);
  }

  /** Where the element at {@code at} ends. */
  public static int end(byte[] bytes, int at) {
    // The short form is spelled out, so that a walk over an entry's attributes makes no calls.
    byte length = bytes[at + 1];
    return length >= 0 ? at + 2 + length : content(bytes, at) + (int) BerHeader.length(bytes, at);
  }

  public static String name(byte[] bytes, int attribute) {
    return name(bytes, attribute, NameCache.TEXTS);
  }

  public static <T> T name(byte[] bytes, int attribute, NameCache<T> meanings) {
    int name = content(bytes, attribute);
    return meanings.get(bytes, content(bytes, name), end(bytes, name));
  }

  public static boolean anyValue(byte[] bytes, int attribute, ValueTest test) {
    int set = end(bytes, content(bytes, attribute));
    int setEnd = end(bytes, set);
    for (int at = content(bytes, set); at < setEnd; ) {
      int start = content(bytes, at);
      at = end(bytes, at);
      if (test.test(bytes, start, at - start)) {
        return true;
      }
    }
    return false;
  }

  public static int count(byte[] bytes, int attribute) {
    int set = end(bytes, content(bytes, attribute));
    int count = 0;
    for (int at = content(bytes, set), setEnd = end(bytes, set); at < setEnd; at = end(bytes, at)) {
      count++;
    }
    return count;
  }

  public static List<byte[]> values(byte[] bytes, int attribute) {
    List<byte[]> values = new ArrayList<>(2);
    anyValue(
        bytes,
        attribute,
        (buffer, offset, length) ->
            !values.add(Arrays.copyOfRange(buffer, offset, offset + length)));
    return values;
  }

  private static int size(int length) {
    return BerHeader.sizeFor(length) + length;
  }

  private static int string(byte[] out, int start, byte[] value) {
    return string(out, start, value, 0, value.length);
  }

  private static int string(byte[] out, int start, byte[] source, int offset, int length) {
    int at = BerHeader.write(out, start, OCTET_STRING, length);
    System.arraycopy(source, offset, out, at, length);
    return at + length;
  }
}
