package dev.ratchet.history;

import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;

/** The two ways to find events. */
enum Index {
  /** Entries share lists, since few of them change twice while a list is gathered. */
  OF_ENTRY(EventKeys.OF_ENTRY, EventKeys.PERIOD_MILLIS),
  OF_AUTHOR(EventKeys.OF_AUTHOR, 1000);

  final byte code;

  /** Time is cut into spans of this length, and a list's postings all lie in one. */
  private final long spanMillis;

  Index(byte code, long spanMillis) {
    this.code = code;
    this.spanMillis = spanMillis;
  }

  /** No list with a posting of that time or before is newer than this. */
  long endOfSpan(long millis) {
    return (millis / spanMillis + 1) * spanMillis;
  }

  /** No change may be given twice for one ID, since a list's key names its newest. */
  void write(long id, List<Posting> postings, WriteBatch batch) throws RocksDBException {
    for (List<Posting> list :
        postings.stream()
            .collect(Collectors.groupingBy(each -> each.millis() / spanMillis))
            .values()) {
      batch.put(
          EventKeys.list(code, id, Collections.max(list, Posting.OLDEST_FIRST)),
          Posting.encode(list));
    }
  }
}
