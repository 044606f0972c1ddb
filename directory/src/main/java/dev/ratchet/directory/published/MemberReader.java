package dev.ratchet.directory.published;

import dev.ratchet.directory.tree.Place;
import dev.ratchet.directory.tree.Tree;
import dev.ratchet.state.Row;
import dev.ratchet.state.RowSummaries;
import dev.ratchet.state.change.MemberKind;
import dev.ratchet.store.CachedStore;
import dev.ratchet.store.Database;
import dev.ratchet.store.Ids;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Finds which candidates are members of a group, and their names. Where the cache cannot hold the
 * records, each is a read of the files, so a client that lists group after group is served from
 * {@link RowSummaries}. Making those takes a pass over all entries, which an odd listing would not
 * win back.
 */
final class MemberReader {
  private static final int TYPICAL_NAME_BYTES = 72;
  private static final int TYPICAL_RECORD_BYTES = 700;
  private static final long WINDOW_NANOS = TimeUnit.SECONDS.toNanos(30);

  /** Listing is heavy when two windows have had a candidate for every so many entries. */
  private static final int ENTRIES_A_CANDIDATE = 128;

  private final PublishedState published;
  private long windowStartNanos = System.nanoTime();
  private long inThisWindow;
  private long inLastWindow;

  MemberReader(PublishedState published) {
    this.published = published;
  }

  /** One large group is no sign of more to come, so the caller counts only the start of each. */
  void noteListing(int candidates) {
    var _ = lately(candidates);
  }

  /** Those of the candidates, which are in order, that are members now. */
  MemberList read(long[] candidates, long group, MemberKind kind) {
    return read(candidates, group, kind, published.store()::row);
  }

  /** The same for part of a large group, whose records would push others out of the cache. */
  MemberList readInPassing(long[] candidates, long group, MemberKind kind) {
    CachedStore store = published.store();
    return read(
        candidates,
        group,
        kind,
        id ->
            store.cachedRecord(id) instanceof byte[] record
                ? Row.live(id, record)
                : store.uncachedRow(id));
  }

  private MemberList read(
      long[] candidates, long group, MemberKind kind, LongFunction<@Nullable Row> rows) {
    MemberList.Builder members =
        new MemberList.Builder(candidates.length, candidates.length * TYPICAL_NAME_BYTES);
    boolean summarized = useSummaries();
    byte[] page = Database.NONE;
    long pageStart = -1;
    for (long id : candidates) {
      if (summarized && pageStart != RowSummaries.firstOfPage(id)) {
        pageStart = RowSummaries.firstOfPage(id);
        page = published.store().summaries().page(pageStart);
      }
      Row row = summarized ? RowSummaries.find(page, id) : rows.apply(id);
      if (row != null
          && Ids.contains(row.groups(kind), group)
          && (summarized ? placeOfSummary(row) : published.tree().place(row)) instanceof Place place
          && !place.hidden()) {
        members.add(id, place.dnBytes());
      }
    }
    return members.build(kind.attribute());
  }

  /** Cycles and marked names take stamps or the entryUUID, which only the whole record has. */
  private @Nullable Place placeOfSummary(Row summary) {
    Tree tree = published.tree();
    if (tree.underKnownParent(summary) instanceof Place place && !place.conflicted()) {
      return place;
    }
    return tree.find(summary.id()) instanceof Tree.Found found ? found.place() : null;
  }

  private boolean useSummaries() {
    CachedStore store = published.store();
    long entries = published.entries();
    if (entries * TYPICAL_RECORD_BYTES < store.cacheBytes()
        || entries * RowSummaries.TYPICAL_BYTES > store.cacheBytes()
        || lately(0) < entries / ENTRIES_A_CANDIDATE) {
      return false;
    }
    if (!store.summaries().areKept()) {
      try {
        published.writer.execute(store.summaries()::keep);
      } catch (RejectedExecutionException closed) {
        // The next read of the store says so.
      }
    }
    return store.summaries().areKept();
  }

  private synchronized long lately(int candidates) {
    long age = System.nanoTime() - windowStartNanos;
    if (age > WINDOW_NANOS) {
      inLastWindow = age > 2 * WINDOW_NANOS ? 0 : inThisWindow;
      inThisWindow = 0;
      windowStartNanos += age;
    }
    inThisWindow += candidates;
    return inLastWindow + inThisWindow;
  }
}
