package dev.ratchet.directory.search;

import dev.ratchet.store.CachedStore;
import dev.ratchet.store.Ids;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The candidates that a search knows before it plans at length. They are all of a quick search's.
 * For another they are an index range's first keys or a parent's first children, taken while enough
 * of them match, so that a client that wants the first few of many never pays for a plan.
 */
final class FirstCandidates {
  /** A little over the usual page. */
  private static final int MAX_KEYS = 1280;

  private static final int GROWTH = 5;
  private static final int MISSES_FORGIVEN = 24;

  private final boolean whole;
  private final Planner.@Nullable Span span;
  private long[] ids;
  private @Nullable Supplier<long[]> fallback;
  private int position;
  private int misses;

  private FirstCandidates(long[] ids, boolean whole, Planner.@Nullable Span span) {
    this.ids = ids;
    this.whole = whole;
    this.span = span;
  }

  /** Every candidate, each once. */
  static FirstCandidates whole(long[] ids) {
    return new FirstCandidates(ids, true, null);
  }

  static FirstCandidates partial(long... ids) {
    return new FirstCandidates(ids, false, null);
  }

  /** It turns to the others if the first stop paying. */
  static FirstCandidates either(long[] first, Supplier<long[]> others) {
    FirstCandidates candidates = partial(first);
    candidates.fallback = others;
    return candidates;
  }

  static FirstCandidates of(Planner.Span span) {
    return new FirstCandidates(span.firstIds(), false, span);
  }

  boolean isWhole() {
    return whole;
  }

  boolean hasNext() {
    return position < ids.length && pays();
  }

  long peek() {
    return ids[position];
  }

  void advance(boolean matched) {
    position++;
    misses += matched ? 0 : 1;
  }

  /** Reads further into the range or turns to the fallback, and says whether that gave more. */
  boolean extend(CachedStore store) {
    if (span != null && pays() && ids.length < MAX_KEYS) {
      Ids more = new Ids();
      store.collect(span.from(), span.to(), more, Math.min(GROWTH * ids.length, MAX_KEYS));
      ids = more.toArray();
    } else if (fallback != null && !pays()) {
      ids = fallback.get();
      fallback = null;
      position = 0;
      misses = 0;
    }
    return hasNext();
  }

  private boolean pays() {
    return whole || misses <= MISSES_FORGIVEN + position / 2;
  }
}
