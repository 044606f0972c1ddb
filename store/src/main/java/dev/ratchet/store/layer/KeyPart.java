package dev.ratchet.store.layer;

import dev.ratchet.model.ByteReader;

/** One range of a section's keys, as the footer lists it. */
record KeyPart(byte[] firstKey, CachedBlock<KeyDirectory> directory, CachedBlock<byte[]> filter) {
  static KeyPart read(BlockInput file, ByteReader footer) {
    return new KeyPart(
        footer.bytes(),
        new CachedBlock<>(file, footer, KeyDirectory::new),
        new CachedBlock<>(file, footer, ByteReader::array));
  }
}
