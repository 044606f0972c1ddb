package dev.ratchet.store;

import dev.ratchet.model.ByteReader;

/** A normalised value whose pieces belong in the substring index with this number. */
public record IndexedValue(int index, byte[] value, long id) {
  public static IndexedValue read(ByteReader in) {
    return new IndexedValue(in.varInt(), in.bytes(), in.varLong());
  }
}
