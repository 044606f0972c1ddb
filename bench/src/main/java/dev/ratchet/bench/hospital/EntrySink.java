package dev.ratchet.bench.hospital;

/** Receives an entry value by value, its DN first and each attribute's values together. */
public interface EntrySink {
  /** The bytes are valid only during the call. */
  void value(Field field, byte[] bytes, int length);

  /** Lets the generator skip the work for a value that would be ignored. */
  default boolean wants(Field field) {
    return true;
  }
}
