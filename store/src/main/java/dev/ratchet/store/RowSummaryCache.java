package dev.ratchet.store;

import dev.ratchet.model.Invariant;
import dev.ratchet.state.Row;
import dev.ratchet.state.RowSummaries;
import dev.ratchet.state.StateCodec;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Keeps pages of {@link RowSummaries} in the cache, where they are as current as its records. */
public final class RowSummaryCache {
  /** One page alone costs a block from every level of files, so neighbours are read with it. */
  private static final int RUN_PAGES = 16;

  private final Database database;
  private final ByteCache cache;
  private final RecordPacker packer;
  private volatile boolean kept;

  RowSummaryCache(Database database, ByteCache cache, RecordPacker packer) {
    this.packer = packer;
    this.database = database;
    this.cache = cache;
  }

  /** Allows {@link #page}, at a cost to every later write. For the thread that writes. */
  public void keep() {
    kept = true;
  }

  public boolean areKept() {
    return kept;
  }

  void outdate(long id, ByteCache.Writes writes) {
    if (kept) {
      writes.begin(CachedStore.BRIEFS, Keys.number(RowSummaries.firstOfPage(id)));
    }
  }

  /** The page if it is cached. Asking does not keep it there. */
  public byte @Nullable [] cachedPage(long firstId) {
    return kept && cache.peek(CachedStore.BRIEFS, Keys.number(firstId)) instanceof byte[] cached
        ? packer.unpack(cached)
        : null;
  }

  public byte[] page(long firstId) {
    Invariant.check(kept, "writes drop the summaries that they outdate");
    return packer.unpack(cache.get(CachedStore.BRIEFS, Keys.number(firstId), _ -> load(firstId)));
  }

  /** With its neighbour at hand, the page was dropped by a write and the rest are likely there. */
  private byte[] load(long firstId) {
    boolean alone =
        cache.peek(CachedStore.BRIEFS, Keys.number(firstId ^ RowSummaries.PAGE_IDS)) != null;
    RowSummaries[] pages = new RowSummaries[alone ? 1 : RUN_PAGES];
    Arrays.setAll(pages, _ -> new RowSummaries());
    long span = (long) pages.length * RowSummaries.PAGE_IDS;
    long start = firstId - firstId % span;
    long ticket = cache.ticket();
    byte[] key = new byte[Long.BYTES];
    database.sweep(
        Family.ENTRIES,
        Keys.number(start),
        Keys.number(start + span),
        at -> {
          at.key(key);
          if (Row.live(Keys.lastNumber(key), StateCodec.fold(at.value())) instanceof Row row) {
            pages[(int) (row.id() - start) / RowSummaries.PAGE_IDS].add(row);
          }
          return true;
        });
    for (int i = 0; i < pages.length; i++) {
      long first = start + (long) i * RowSummaries.PAGE_IDS;
      cache.offer(CachedStore.BRIEFS, Keys.number(first), packer.pack(pages[i].toPage()), ticket);
    }
    return packer.pack(pages[(int) (firstId - start) / RowSummaries.PAGE_IDS].toPage());
  }
}
