package dev.ratchet.state;

import dev.ratchet.model.ByteReader;

/** Reads the stamps of one encoded state without taking its values apart. */
final class PlainStamps {
  private PlainStamps() {}

  /** False also if anything has been removed or stamps have runs, since those need decoding. */
  static boolean areAllOf(Row row) {
    ByteReader in = row.afterAttributes();
    int links = in.count();
    for (int i = 0; i < links; i++) {
      in.varLong();
      in.skip(1);
    }
    int stamps =
        links + (row.has(StateCodec.NAMED) ? 1 : 0) + (row.has(StateCodec.MARK_STAMP) ? 1 : 0);
    byte[] bytes = row.bytes();
    for (int at = row.attributesOffset(); at < row.attributesEnd(); at = Ber.end(bytes, at)) {
      stamps += StampReader.countWithoutRuns(bytes, at);
    }
    StampReader reader = new StampReader(bytes, in);
    for (int i = 0; i < stamps; i++) {
      if (reader.atRuns()) {
        return false;
      }
      var _ = reader.read();
    }
    return !in.hasMore();
  }
}
