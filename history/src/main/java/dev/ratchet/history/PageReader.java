package dev.ratchet.history;

import dev.ratchet.model.ByteWriter;
import dev.ratchet.state.change.EntryId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Reads one page of the answer to a {@link Query}. */
final class PageReader {
  private static final int MAX_CHANGES = 1000;
  private static final int MAX_BYTES = 1 << 20;

  /** Later than any change, and safe to add to. */
  private static final long LAST_MILLIS = Long.MAX_VALUE / 2;

  private final HistoryFiles files;
  private final Query query;
  private final List<Event> events = new ArrayList<>();

  /** The newest of the postings that the query asks for. */
  private final TreeSet<Posting> newest = new TreeSet<>(Posting.OLDEST_FIRST);

  private @Nullable Posting cursor;
  private long bytes;

  PageReader(HistoryFiles files, Query query) {
    this.files = files;
    this.query = query;
    Posting.decode(HexFormat.of().parseHex(query.cursor()), last -> cursor = last);
  }

  /**
   * {@code recent} must have been taken first, since its postings may move to the files meanwhile.
   */
  Page read(List<Posting> recent, NavigableSet<Integer> periods, List<Gap> gaps) {
    recent.forEach(this::consider);
    searchLists(periods);
    for (Posting posting : newest.descendingSet()) {
      readChange(posting);
      if (bytes >= MAX_BYTES || (isFull() && posting.equals(newest.first()))) {
        return new Page(events, HexFormat.of().formatHex(Posting.encode(List.of(posting))), gaps);
      }
    }
    return new Page(events, "", gaps);
  }

  private void searchLists(NavigableSet<Integer> periods) {
    if (query.entry() != EntryId.NONE) {
      searchLists(periods, Index.OF_ENTRY, RecentPostings.shard(query.entry()));
    } else if (query.author() instanceof AuthorFilter author) {
      searchLists(periods, Index.OF_AUTHOR, author.account());
    } else {
      for (int shard = 0; shard < RecentPostings.SHARDS; shard++) {
        searchLists(periods, Index.OF_ENTRY, shard);
      }
    }
  }

  private void searchLists(NavigableSet<Integer> periods, Index index, long id) {
    long end =
        index.endOfSpan(
            Math.min(query.untilMillis(), cursor == null ? LAST_MILLIS : cursor.millis()));
    for (int period :
        periods.tailSet(EventKeys.period(query.sinceMillis()), true).descendingSet()) {
      if (!files.scan(
          EventKeys.listing(period, index.code, id, query.sinceMillis()),
          EventKeys.listing(period, index.code, id, end),
          true,
          (key, list) -> {
            Posting.decode(list, this::consider);
            return !isFull()
                || Arrays.compareUnsigned(
                        key, EventKeys.listing(period, index.code, id, newest.first().millis()))
                    >= 0;
          })) {
        return;
      }
    }
  }

  private void consider(Posting posting) {
    if ((query.isOfAll() || posting.entry() == query.entry())
        && posting.millis() >= query.sinceMillis()
        && posting.millis() <= query.untilMillis()
        && (cursor == null || Posting.OLDEST_FIRST.compare(posting, cursor) < 0)
        && newest.add(posting)
        && newest.size() > MAX_CHANGES) {
      newest.pollFirst();
    }
  }

  private boolean isFull() {
    return newest.size() == MAX_CHANGES;
  }

  private void readChange(Posting posting) {
    EventBlocks.read(
        files,
        EventKeys.period(posting.millis()),
        posting.origin(),
        posting.usn(),
        query.entry(),
        event -> {
          if (event.stamp().originUsn() != posting.usn()) {
            return false;
          }
          if (query.matches(event)) {
            events.add(event);
          }
          bytes += event.writeBody(new ByteWriter()).size();
          return query.entry() == EntryId.NONE;
        });
  }
}
