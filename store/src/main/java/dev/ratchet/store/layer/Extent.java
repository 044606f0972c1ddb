package dev.ratchet.store.layer;

import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;

/** Where a block lies in the file. The length includes its checksum. */
record Extent(long offset, int length) {
  static Extent read(ByteReader in) {
    return new Extent(in.varLong(), in.varInt());
  }

  void write(ByteWriter out) {
    out.varLong(offset).varLong(length);
  }
}
