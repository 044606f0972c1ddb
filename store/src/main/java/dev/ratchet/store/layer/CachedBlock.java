package dev.ratchet.store.layer;

import dev.ratchet.model.ByteReader;
import java.lang.ref.SoftReference;
import java.util.function.Function;

/** What a block decodes to. It is read on first use, and given up when the heap runs short. */
final class CachedBlock<T> {
  private final BlockInput file;
  private final Extent extent;
  private final Function<ByteReader, T> decode;
  private volatile SoftReference<T> cached = new SoftReference<>(null);

  /** Takes the block's place from the footer. */
  CachedBlock(BlockInput file, ByteReader footer, Function<ByteReader, T> decode) {
    this.file = file;
    this.decode = decode;
    extent = Extent.read(footer);
  }

  T get() {
    return get(true);
  }

  /** A scan does not {@code keep} what it passes. */
  T get(boolean keep) {
    T value = cached.get();
    if (value == null) {
      value = decode.apply(new ByteReader(file.readCompressed(extent)));
      if (keep) {
        cached = new SoftReference<>(value);
      }
    }
    return value;
  }
}
