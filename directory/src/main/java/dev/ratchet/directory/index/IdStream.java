package dev.ratchet.directory.index;

import dev.ratchet.store.CachedStore;
import dev.ratchet.store.Ids;
import java.util.Arrays;
import java.util.List;

/** Candidate IDs in ascending order, read a chunk at a time with nothing held open in between. */
public interface IdStream {
  long END = Long.MAX_VALUE;

  /** Every ID from where the reader asked up to, and not including, {@code end}. */
  record Chunk(long[] ids, long end) {
    public boolean last() {
      return end == END;
    }

    Chunk from(long id) {
      return new Chunk(between(ids, id, END), end);
    }
  }

  /** Each call's {@code from} is at least the one before. */
  Chunk read(long from);

  static long[] between(long[] sorted, long from, long end) {
    int start = position(sorted, from);
    int stop = position(sorted, end);
    return start == 0 && stop == sorted.length ? sorted : Arrays.copyOfRange(sorted, start, stop);
  }

  private static int position(long[] sorted, long id) {
    int at = Arrays.binarySearch(sorted, id);
    return at < 0 ? -at - 1 : at;
  }

  /** A sorted list. */
  record Fixed(long[] ids) implements IdStream {
    private static final int CHUNK_IDS = 4096;

    @Override
    public Chunk read(long from) {
      int start = position(ids, from);
      long end = ids.length - start > CHUNK_IDS ? ids[start + CHUNK_IDS] : END;
      return new Chunk(between(ids, from, end), end);
    }
  }

  /** The postings of one term. */
  final class Term implements IdStream {
    static final int CHUNK_IDS = 1024;

    private final CachedStore store;
    private final byte[] term;
    private Chunk chunk;
    private long span = END;

    public Term(CachedStore store, byte[] term) {
      this.store = store;
      this.term = term;
      chunk = chunk(store.termHead(term), CachedStore.TERM_HEAD_IDS);
    }

    @Override
    public Chunk read(long from) {
      while (from >= chunk.end) {
        // Going on from the last chunk, where that is near, gives chunks that other searches share.
        long start = from - chunk.end < span ? chunk.end : from;
        byte[] ids =
            store.termPart(term, start, () -> Ids.encode(store.postings(term, start, CHUNK_IDS)));
        chunk = chunk(Ids.decode(ids), CHUNK_IDS);
        span = chunk.end - start;
      }
      return chunk.from(from);
    }

    private static Chunk chunk(long[] ids, int asked) {
      return new Chunk(ids, ids.length < asked ? END : ids[asked - 1] + 1);
    }
  }

  /** The IDs that are in any part. */
  record Union(List<IdStream> parts) implements IdStream {
    @Override
    public Chunk read(long from) {
      List<Chunk> chunks = parts.stream().map(part -> part.read(from)).toList();
      long end = chunks.stream().mapToLong(Chunk::end).min().orElse(END);
      Ids ids = new Ids();
      for (Chunk chunk : chunks) {
        ids.addAll(between(chunk.ids, from, end));
      }
      return new Chunk(ids.sorted(), end);
    }
  }

  /** A stream that can be looked into before it is read. */
  final class Replay implements IdStream {
    private final IdStream stream;
    private Chunk start = new Chunk(new long[0], 0);

    public Replay(IdStream stream) {
      this.stream = stream;
    }

    /** Whether the stream has at most {@code max} IDs, and they are quick to find. */
    public boolean endsWithin(int max) {
      Ids ids = new Ids();
      long from = 0;
      for (int reads = 0; from != END && ids.size() <= max && reads <= max / 512; reads++) {
        Chunk chunk = stream.read(from);
        ids.addAll(chunk.ids);
        from = chunk.end;
      }
      start = new Chunk(ids.toArray(), from);
      return from == END && ids.size() <= max;
    }

    @Override
    public Chunk read(long from) {
      return from < start.end ? start.from(from) : stream.read(from);
    }
  }
}
