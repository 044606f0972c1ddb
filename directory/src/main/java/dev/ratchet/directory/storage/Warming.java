package dev.ratchet.directory.storage;

import dev.ratchet.directory.state.StateCodec;
import java.util.Arrays;

/**
 * Fills the cache by sweeping the files in order, which costs a tenth of what the same entries cost
 * as misses. Each call stops early once the cache is mostly full.
 */
public final class Warming {
  private static final int SLICE_KEYS = 512;

  private final Database database;
  private final ByteCache cache;
  private final Runnable rest;
  private byte[] next = Database.NONE;
  private int read;

  /** {@code rest} is called after each slice. */
  public Warming(CachedStore store, Runnable rest) {
    database = store.database();
    cache = store.cache();
    this.rest = rest;
  }

  /** Those with IDs in [fromId, toId). */
  public void entries(long fromId, long toId) {
    sweep(Family.ENTRIES, CachedStore.ENTRY, fromId, toId);
  }

  public void names() {
    sweep(Family.NAMES, CachedStore.NAME, 0, Long.MAX_VALUE);
  }

  private void sweep(Family family, int space, long from, long to) {
    next = Keys.number(from);
    do {
      long ticket = startSlice();
      database.sweep(
          family,
          next,
          Keys.number(to),
          at -> {
            next = at.key();
            cache.offer(
                space,
                next,
                space == CachedStore.ENTRY ? StateCodec.fold(at.value()) : at.value(),
                ticket);
            return ++read < SLICE_KEYS;
          });
    } while (more(space));
  }

  /** An index's terms. Each slice reads its last term again, as it may not have seen all of it. */
  public void terms(int index) {
    next = Keys.index(index);
    do {
      long ticket = startSlice();
      Ids[] ids = {new Ids()};
      database.sweep(
          Family.INDEX,
          next,
          Keys.index(index + 1),
          at -> {
            byte[] key = at.key();
            byte[] term = Keys.termOf(key);
            if (term.length > next.length
                && Arrays.mismatch(term, next) == next.length
                && ids[0].size() > 0) {
              // A value with a zero where another ends: their keys may interleave, so give up on
              // this index.
              read = 0;
              return false;
            }
            if (!Arrays.equals(term, next)) {
              offerTerm(ids[0], ticket);
              ids[0] = new Ids();
              next = term;
              read++;
            }
            if (ids[0].size() < CachedStore.TERM_HEAD_IDS) {
              ids[0].add(Keys.lastNumber(key));
            }
            return read < SLICE_KEYS;
          });
    } while (more(CachedStore.TERM));
  }

  private void offerTerm(Ids ids, long ticket) {
    if (ids.size() > 0) {
      cache.offer(CachedStore.TERM, next, Ids.encode(ids.toArray()), ticket);
    }
  }

  private long startSlice() {
    read = 0;
    return cache.ticket();
  }

  private boolean more(int space) {
    rest.run();
    return read == SLICE_KEYS && cache.hasRoom(space);
  }
}
