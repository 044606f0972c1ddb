package dev.ratchet.directory.storage;

import dev.ratchet.directory.state.Briefs;
import dev.ratchet.directory.state.Row;
import dev.ratchet.directory.state.StateCodec;
import dev.ratchet.model.Invariant;
import java.util.Arrays;

/** Keeps pages of {@link Briefs} in the cache, where they are as current as its records. */
public final class BriefPages {
  /** One page alone costs a block from every level of files, so neighbours are read with it. */
  private static final int RUN_PAGES = 16;

  private final Database database;
  private final ByteCache cache;
  private volatile boolean kept;

  BriefPages(Database database, ByteCache cache) {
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
      writes.begin(Store.BRIEFS, Keys.number(Briefs.firstOfPage(id)));
    }
  }

  public byte[] page(long firstId) {
    Invariant.check(kept, "writes drop the briefs that they outdate");
    return cache.get(Store.BRIEFS, Keys.number(firstId), _ -> load(firstId));
  }

  /** With its neighbour at hand, the page was dropped by a write and the rest are likely there. */
  private byte[] load(long firstId) {
    boolean alone = cache.peek(Store.BRIEFS, Keys.number(firstId ^ Briefs.PAGE_IDS)) != null;
    Briefs[] pages = new Briefs[alone ? 1 : RUN_PAGES];
    Arrays.setAll(pages, _ -> new Briefs());
    long span = (long) pages.length * Briefs.PAGE_IDS;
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
            pages[(int) (row.id() - start) / Briefs.PAGE_IDS].add(row);
          }
          return true;
        });
    for (int i = 0; i < pages.length; i++) {
      long first = start + (long) i * Briefs.PAGE_IDS;
      cache.offer(Store.BRIEFS, Keys.number(first), pages[i].toPage(), ticket);
    }
    return pages[(int) (firstId - start) / Briefs.PAGE_IDS].toPage();
  }
}
