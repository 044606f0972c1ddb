package dev.ratchet.store;

import dev.ratchet.state.StateCodec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;

/**
 * Fills the cache by sweeping the files in order, which costs a tenth of what the same entries cost
 * as misses. Each call stops early once the cache is mostly full.
 */
public final class Warming {
  private static final int SLICE_KEYS = 512;
  private static final int SAMPLED_PLACES = 128;
  private static final int SAMPLES_A_PLACE = 8;
  private static final int LONGEST_SAMPLE_BYTES = RecordPacker.MAX_RECORD_BYTES + 1;

  private final CachedStore store;
  private final Database database;
  private final ByteCache cache;
  private final Executor publisher;
  private final List<ByteCache.Copy> slice = new ArrayList<>();
  private long ticket;
  private byte[] next = Database.NONE;
  private int read;

  /**
   * The caller may lose its core for long, so it takes no lock of the cache's that a write needs.
   * {@code publisher} does that for each slice, and the caller waits for it.
   */
  public Warming(CachedStore store, Executor publisher) {
    this.store = store;
    database = store.database();
    cache = store.cache();
    this.publisher = publisher;
  }

  /** Has the cache pack its records from now on, if so many would not fit it as they are. */
  public void packIfCrowded(long entries) {
    List<byte[]> sample = sample(entries);
    double meanBytes = sample.stream().mapToInt(record -> record.length).average().orElse(0);
    // Terms, names and the tables take about a third.
    if (entries * meanBytes > store.cacheBytes() * 2.0 / 3) {
      store.packer().learn(sample);
    }
  }

  /** From places all over an import's IDs, and then the next ones. A long record is cut short. */
  private List<byte[]> sample(long entries) {
    List<byte[]> records = new ArrayList<>();
    long[] passed = {0};
    for (int place = 0;
        place < SAMPLED_PLACES && records.size() == place * SAMPLES_A_PLACE;
        place++) {
      database.sweep(
          Family.ENTRIES,
          Keys.number(Math.max(passed[0] + 1, entries * place / SAMPLED_PLACES)),
          Keys.number(Long.MAX_VALUE),
          at -> {
            passed[0] = Keys.lastNumber(at.key());
            byte[] record = StateCodec.fold(at.value());
            records.add(Arrays.copyOf(record, Math.min(record.length, LONGEST_SAMPLE_BYTES)));
            return records.size() % SAMPLES_A_PLACE != 0;
          });
    }
    return records;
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
      startSlice();
      database.sweep(
          family,
          next,
          Keys.number(to),
          at -> {
            next = at.key();
            copy(
                space,
                space == CachedStore.ENTRY
                    ? store.packer().pack(StateCodec.fold(at.value()))
                    : at.value());
            return ++read < SLICE_KEYS;
          });
    } while (more(space));
  }

  /** An index's terms. Each slice reads its last term again, as it may not have seen all of it. */
  public void terms(int index) {
    next = Keys.index(index);
    do {
      startSlice();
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
              offerTerm(ids[0]);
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

  private void offerTerm(Ids ids) {
    if (ids.size() > 0) {
      copy(CachedStore.TERM, Ids.encode(ids.toArray()));
    }
  }

  private void copy(int space, byte[] value) {
    if (cache.copy(space, next, value) instanceof ByteCache.Copy copy) {
      slice.add(copy);
    }
  }

  private void startSlice() {
    read = 0;
    slice.clear();
    ticket = cache.ticket();
  }

  private boolean more(int space) {
    try {
      CompletableFuture.runAsync(() -> slice.forEach(it -> cache.publish(it, ticket)), publisher)
          .join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof StoreClosedException closed ? closed : e;
    }
    return read == SLICE_KEYS && cache.hasRoom(space);
  }
}
