package dev.ratchet.directory;

import dev.ratchet.directory.apply.Shown;
import dev.ratchet.directory.change.EntryId;
import dev.ratchet.directory.index.IdStream;
import dev.ratchet.directory.storage.Database;
import dev.ratchet.directory.storage.Family;
import dev.ratchet.directory.storage.Ids;
import dev.ratchet.directory.storage.Keys;
import dev.ratchet.directory.tree.Tree;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Where a search's candidates come from. Each gives an entry once, in pages of bounded work. */
sealed interface Candidates {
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

  /** The base and what is shown below it, parents first. */
  final class Walk implements Candidates {
    private static final int PAGE_NAMES = 128;

    private final Shown shown;
    private final boolean deep;
    private final long base;
    private final Ids parents = new Ids();
    private int nextParent;
    private byte @Nullable [] resume;

    Walk(Shown shown, long base, boolean deep) {
      this.shown = shown;
      this.base = base;
      this.deep = deep;
    }

    @Override
    public @Nullable Page next() {
      Tree tree = shown.tree();
      Ids ids = new Ids();
      if (parents.size() == 0) {
        parents.add(base);
        return new Page(new long[] {base});
      } else if (resume != null) {
        resume =
            tree.names()
                .children(
                    resume,
                    PAGE_NAMES,
                    row -> !tree.shownUnderParent(row) || ids.add(row.id()).size() > 0);
      } else if (nextParent < parents.size()) {
        long parent = parents.get(nextParent++);
        ids.addAll(tree.derivedChildren(parent));
        resume = parent == EntryId.LOST_AND_FOUND ? null : Keys.number(parent);
      } else {
        return null;
      }
      long[] page = ids.toArray();
      if (deep && page.length > 0) {
        parents.addAll(
            page[0] == EntryId.LOST_AND_FOUND ? page : shown.store().database().parentsAmong(page));
      }
      return new Page(page);
    }

    /** Whether the parents met so far hold so much of the directory that a scan would be faster. */
    boolean vast() {
      Database database = shown.store().database();
      long bytes = 0;
      for (long parent : parents.toArray()) {
        bytes += database.bytesBetween(Family.NAMES, Keys.number(parent), Keys.number(parent + 1));
      }
      return 6 * bytes
          > database.bytesBetween(Family.NAMES, Keys.number(0), Keys.number(Long.MAX_VALUE));
    }
  }
}
