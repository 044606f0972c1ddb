package dev.ratchet.directory.index;

import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;

/** A normalised value whose pieces belong in the substring index with this number. */
public record IndexedValue(int index, byte[] value, long id) {
  public static IndexedValue read(ByteReader in) {
    return new IndexedValue(in.varInt(), in.bytes(), in.varLong());
  }

  public void write(ByteWriter out) {
    out.varLong(index).bytes(value).varLong(id);
  }
}
