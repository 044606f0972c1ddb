package dev.ratchet.state;

import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * A page of neighbouring IDs, with what a listing of members needs of each live entry: its name and
 * its links. A summary has the layout of a {@link Row} at a fifteenth of the size, and lacks all
 * else. An ID without one takes a zero.
 */
public final class RowSummaries {
  public static final int PAGE_IDS = 16;

  /** With a short name and two links. Packing halves that, and terms take up to half of a cache. */
  public static final int TYPICAL_BYTES = 48;

  private final ByteWriter page = new ByteWriter(PAGE_IDS * TYPICAL_BYTES);
  private final ByteWriter summary = new ByteWriter();
  private int slots;

  public static long firstOfPage(long id) {
    return id & -PAGE_IDS;
  }

  /** Takes one page's entries in ID order. */
  public void add(Row row) {
    for (int slot = slot(row.id()); slots++ < slot; ) {
      page.varLong(0);
    }
    summary.clear().unsignedByte(row.flags & (StateCodec.NAMED | StateCodec.MARKED));
    row.name().write(summary.unsignedByte(0).varLong(0).varLong(0).varLong(0));
    ByteReader links = row.afterAttributes();
    int count = links.count();
    summary.varLong(0).varLong(count);
    for (int i = 0; i < count; i++) {
      summary.varLong(links.varLong()).unsignedByte(links.unsignedByte());
    }
    page.varLong(summary.size()).raw(summary.array(), 0, summary.size());
  }

  public byte[] toPage() {
    return page.toArray();
  }

  /** Null if the entry is not live. */
  public static @Nullable Row find(byte[] page, long id) {
    ByteReader in = new ByteReader(page);
    for (int skipped = 0; skipped < slot(id) && in.hasMore(); skipped++) {
      in.skip(in.varInt());
    }
    return in.hasMore() && page[in.position()] != 0 ? new Row(id, page, in.position()) : null;
  }

  private static int slot(long id) {
    return (int) (id - firstOfPage(id));
  }
}
