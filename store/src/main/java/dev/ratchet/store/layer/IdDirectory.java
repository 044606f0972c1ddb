package dev.ratchet.store.layer;

import dev.ratchet.model.ByteReader;
import java.util.Arrays;

/** Exactly which IDs a part has, and on which pages. It keeps the gaps between them as varints. */
final class IdDirectory {
  private static final int MAX_BITS_A_ROW = 64;
  private static final int BITS_A_SPARSE_ROW = 32;

  final PageTable pages;
  private final byte[] bytes;
  private final long[] firstIds;

  /** By page, where the gaps after its first ID begin and end. */
  private final int[] starts;

  private final int[] ends;

  /**
   * A bit for each ID from the first on. If the rows are sparse, the IDs wrap round and share bits.
   * A lookup asks every layer, and this costs it one miss of the processor's cache where a search
   * costs a dozen.
   */
  private final long[] bitmap;

  private final long firstId;

  /** All ones unless the IDs wrap round. */
  private final long placeMask;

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
    firstId = firstIds[0];
    long span = id - firstId;
    boolean dense = span < MAX_BITS_A_ROW * rows;
    placeMask = dense ? -1 : Long.highestOneBit(BITS_A_SPARSE_ROW * rows) - 1;
    bitmap = bitmapOf(dense ? span : placeMask);
  }

  private long[] bitmapOf(long span) {
    long[] bits = new long[(int) (span / Long.SIZE) + 1];
    for (int page = 0; page < firstIds.length; page++) {
      ByteReader gaps = gaps(page);
      for (long at = firstIds[page] - firstId; ; at += gaps.varLong()) {
        bits[(int) ((at & placeMask) / Long.SIZE)] |= 1L << at;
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
    long at = id - firstId;
    return (bitmap[(int) ((at & placeMask) / Long.SIZE)] & 1L << at) != 0
        && (placeMask < 0 || lists(id));
  }

  private boolean lists(long id) {
    int page = pageOf(id);
    long at = firstIds[page];
    for (ByteReader gaps = gaps(page); at < id && gaps.hasMore(); ) {
      at += gaps.varLong();
    }
    return at == id;
  }
}
