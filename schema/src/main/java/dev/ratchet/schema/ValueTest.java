package dev.ratchet.schema;

/** A test of one stored value, as the client wrote it, that needs no copy of the value. */
public interface ValueTest {
  boolean test(byte[] buffer, int offset, int length);

  default boolean test(byte[] value) {
    return test(value, 0, value.length);
  }
}
