package dev.ratchet.directory;

import dev.ratchet.directory.apply.Shown;
import dev.ratchet.directory.change.EntryId;
import dev.ratchet.directory.index.IdStream;
import dev.ratchet.directory.storage.Family;
import dev.ratchet.directory.storage.Ids;
import dev.ratchet.directory.storage.Keys;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Where a search's candidates come from. Each gives an entry once, in pages of bounded work. */
interface Candidates {
  /** {@code records}, unless empty, are the entries' records as of {@code usn}. */
  record Page(long[] ids, List<byte[]> records, long usn) {
    Page(long[] ids) {
      this(ids, List.of(), 0);
    }
  }

  /** Null at the end. */
  @Nullable Page next();

  /** What the indexes give, in ID order. */
  final class Indexed implements Candidates {
    private final IdStream stream;
    private long from;

    Indexed(IdStream stream) {
      this.stream = stream;
    }

    @Override
    public @Nullable Page next() {
      if (from == IdStream.END) {
        return null;
      }
      IdStream.Chunk chunk = stream.read(from);
      from = chunk.end();
      return new Page(chunk.ids());
    }
  }

  /** Every stored entry, in ID order, past the caches. */
  final class Scan implements Candidates {
    private static final int MAX_PAGE_ENTRIES = 512;
    private static final int MAX_PAGE_BYTES = 1 << 20;

    private final Shown shown;
    private long from;
    private int pageEntries = 32;
    private int pageBytes;

    Scan(Shown shown) {
      this.shown = shown;
    }

    @Override
    public @Nullable Page next() {
      if (from == EntryId.NONE) {
        from = EntryId.LOST_AND_FOUND + 1;
        return new Page(new long[] {EntryId.BASE, EntryId.LOST_AND_FOUND});
      }
      long usn = shown.appliedUsn();
      Ids ids = new Ids();
      List<byte[]> records = new ArrayList<>();
      byte[] key = new byte[Long.BYTES];
      pageBytes = 0;
      shown
          .store()
          .database()
          .sweep(
              Family.ENTRIES,
              Keys.number(from),
              Keys.number(Long.MAX_VALUE),
              at -> {
                at.key(key);
                records.add(at.value());
                pageBytes += records.getLast().length;
                return ids.add(Keys.lastNumber(key)).size() < pageEntries
                    && pageBytes < MAX_PAGE_BYTES;
              });
      if (records.isEmpty()) {
        return null;
      }
      from = ids.get(ids.size() - 1) + 1;
      pageEntries = Math.min(2 * pageEntries, MAX_PAGE_ENTRIES);
      return new Page(ids.toArray(), records, usn);
    }
  }
}
