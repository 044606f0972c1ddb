package dev.ratchet.directory.layer;

import dev.ratchet.model.ByteReader;
import java.util.Arrays;

/** Exactly which IDs a part has, and on which pages. It keeps the gaps between them as varints. */
final class IdDirectory {
  private static final int MAX_BITS_A_ROW = 64;

  final PageTable pages;
  private final byte[] bytes;
  private final long[] firstIds;

  /** By page, where the gaps after its first ID begin and end. */
  private final int[] starts;

  private final int[] ends;

  /**
   * A bit for each ID from the first on, or none if the rows are sparse. A lookup asks every layer,
   * and this costs it one miss of the processor's cache where a search costs a dozen.
   */
  private final long[] bitmap;

  IdDirectory(ByteReader in) {
    pages = new PageTable(in);
    bytes = in.array();
    firstIds = new long[pages.count()];
    starts = new int[pages.count()];
    ends = new int[pages.count()];
    long id = in.varLong();
    byte[] rowsByPage = in.bytes();
    long rows = 0;
    for (int page = 0; page < firstIds.length; page++) {
      rows += rowsByPage[page];
      id += in.varLong();
      firstIds[page] = id;
      starts[page] = in.position();
      for (int row = 1; row < rowsByPage[page]; row++) {
        id += in.varLong();
      }
      ends[page] = in.position();
    }
    long span = id - firstIds[0];
    bitmap = span < MAX_BITS_A_ROW * rows ? bitmapOf(span) : new long[0];
  }

  private long[] bitmapOf(long span) {
    long[] bits = new long[(int) (span / Long.SIZE) + 1];
    for (int page = 0; page < firstIds.length; page++) {
      ByteReader gaps = gaps(page);
      for (long at = firstIds[page] - firstIds[0]; ; at += gaps.varLong()) {
        bits[(int) (at / Long.SIZE)] |= 1L << at;
        if (!gaps.hasMore()) {
          break;
        }
      }
    }
    return bits;
  }

  /** The last page that begins at or before the ID, or else the first. */
  int pageOf(long id) {
    int found = Arrays.binarySearch(firstIds, id);
    return found >= 0 ? found : Math.max(0, -found - 2);
  }

  long firstId(int page) {
    return firstIds[page];
  }

  ByteReader gaps(int page) {
    return new ByteReader(bytes, starts[page], ends[page] - starts[page]);
  }

  /** For an ID from the part's first to its last. */
  boolean holds(long id) {
    if (bitmap.length > 0) {
      long at = id - firstIds[0];
      return (bitmap[(int) (at / Long.SIZE)] & 1L << at) != 0;
    }
    int page = pageOf(id);
    long at = firstIds[page];
    for (ByteReader gaps = gaps(page); at < id && gaps.hasMore(); ) {
      at += gaps.varLong();
    }
    return at == id;
  }
}
