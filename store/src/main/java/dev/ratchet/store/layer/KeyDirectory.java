package dev.ratchet.store.layer;

import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import java.util.Arrays;

/** The pages of a {@link KeyPart} with their first keys, and its model. */
final class KeyDirectory {
  final PageTable pages;
  final PartModel tokens;
  private final byte[] bytes;

  /** By page, where its first key lies. Its number of keys follows that. */
  private final int[] starts;

  private final int[] ends;

  KeyDirectory(ByteReader in) {
    pages = new PageTable(in);
    bytes = in.array();
    starts = new int[pages.count()];
    ends = new int[pages.count()];
    for (int page = 0; page < starts.length; page++) {
      starts[page] = in.skip(in.varInt());
      ends[page] = in.skip(1);
    }
    tokens = new PartModel(in);
  }

  /** The last page that begins before the key, or else the first. */
  int pageBefore(byte[] key) {
    return Bisection.last(
        starts.length,
        page -> Arrays.compareUnsigned(bytes, starts[page], ends[page], key, 0, key.length) < 0);
  }

  void firstKey(int page, ByteWriter out) {
    out.raw(bytes, starts[page], ends[page] - starts[page]);
  }

  int keys(int page) {
    return bytes[ends[page]] & 0xFF;
  }
}
