package dev.ratchet.history;

import dev.ratchet.model.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;

/**
 * The postings by entry that are in no list yet. They wait in memory until each list gets a few
 * dozen, and are logged meanwhile in the order of their arrival. For one thread at a time.
 */
final class RecentPostings {
  /** It lies after every other key. */
  static final byte[] LOG = {(byte) 0xFE};

  static final int MOST = 1 << 17;

  private static final byte[] END_OF_LOG = {(byte) 0xFF};
  private static final int SHARD_BITS = 12;
  static final int SHARDS = 1 << SHARD_BITS;

  private final List<List<Posting>> shards =
      Stream.<List<Posting>>generate(ArrayList::new)
          .limit(SHARDS)
          .collect(Collectors.toCollection(ArrayList::new));
  private int count;

  RecentPostings(HistoryFiles files) {
    var _ =
        files.scan(
            LOG,
            END_OF_LOG,
            false,
            (_, value) -> {
              Posting.decode(value, this::hold);
              return true;
            });
  }

  /** The ID of the lists that have an entry's postings. It is part of the format. */
  static int shard(long entry) {
    return (int) ((entry * 0x9E3779B97F4A7C15L) >>> (Long.SIZE - SHARD_BITS));
  }

  List<Posting> of(Query query) {
    if (query.isOfAll()) {
      return shards.stream().flatMap(List::stream).toList();
    }
    long entry = query.entry();
    return shards.get(shard(entry)).stream().filter(each -> each.entry() == entry).toList();
  }

  void add(List<Posting> postings, long keptFromMillis, WriteBatch batch) throws RocksDBException {
    postings.forEach(this::hold);
    if (count >= MOST) {
      for (int shard = 0; shard < shards.size(); shard++) {
        List<Posting> due = shards.set(shard, new ArrayList<>());
        due.removeIf(each -> each.millis() < keptFromMillis);
        Index.OF_ENTRY.write(shard, due, batch);
      }
      batch.deleteRange(LOG, END_OF_LOG);
      count = 0;
    } else if (!postings.isEmpty()) {
      batch.put(new ByteWriter().raw(LOG).fixed64(count).toArray(), Posting.encode(postings));
    }
  }

  private void hold(Posting posting) {
    shards.get(shard(posting.entry())).add(posting);
    count++;
  }
}
