package dev.ratchet.store.layer;

import dev.ratchet.model.ByteReader;

/** The rows of one range of IDs, as the footer lists them. */
record RowPart(
    long firstId,
    long lastId,
    CachedBlock<IdDirectory> directory,
    CachedBlock<RowDecoder.Tables> tables) {
  static RowPart read(BlockInput file, ByteReader footer) {
    return new RowPart(
        footer.varLong(),
        footer.varLong(),
        new CachedBlock<>(file, footer, IdDirectory::new),
        new CachedBlock<>(file, footer, RowDecoder.Tables::new));
  }
}
