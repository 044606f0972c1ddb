package dev.ratchet.directory;

import dev.ratchet.directory.change.EntryId;
import dev.ratchet.directory.index.IdStream;
import dev.ratchet.directory.storage.Ids;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Where a long search's candidates come from, in batches of bounded work. */
interface Candidates {
  /** Null at the end. */
  Sifter.@Nullable Batch next(Sifter sifter);

  /** False for a live entry that is offered out of turn, or again. Ask it about each of them. */
  default boolean admits(long id, long parent) {
    return true;
  }

  /** Candidates whose IDs are known before their entries are read. */
  abstract class Listed implements Candidates {
    private long[] ids = {};
    private int position;

    /** Null at the end. It may give more IDs than are wanted, or fewer. */
    abstract long @Nullable [] nextIds(int wanted);

    @Override
    public Sifter.@Nullable Batch next(Sifter sifter) {
      if (position == ids.length) {
        long[] more = nextIds(sifter.appetite());
        if (more == null) {
          return null;
        }
        ids = more;
        position = 0;
      }
      Sifter.Batch batch = sifter.read(ids, position);
      position += batch.glances().size();
      return batch;
    }
  }

  /** What the indexes give, in ID order. */
  final class Indexed extends Listed {
    /** An intersection's chunks may be too short to share among threads. */
    private static final long GATHERING_NANOS = 2_000_000;

    private final IdStream stream;
    private long from;

    Indexed(IdStream stream, long from) {
      this.stream = stream;
      this.from = from;
    }

    @Override
    long @Nullable [] nextIds(int wanted) {
      if (from == IdStream.END) {
        return null;
      }
      Ids ids = new Ids();
      long deadline = System.nanoTime() + GATHERING_NANOS;
      do {
        IdStream.Chunk chunk = stream.read(from);
        from = chunk.end();
        ids.addAll(chunk.ids());
      } while (from != IdStream.END && ids.size() < wanted && System.nanoTime() - deadline < 0);
      return ids.toArray();
    }
  }

  /**
   * Candidates in ID order, for a filter with terms that are dear to read. It plans again with a
   * higher limit each time that the candidates have wasted about as much as that may cost.
   */
  final class Hedged implements Candidates {
    private static final int FIRST_LIMIT = 32_768;
    private static final int STEP = 4;
    private static final long KEY_NANOS = 200;

    private final IntFunction<@Nullable IdStream> plan;
    private final int maxLimit;
    private Candidates source;
    private int limit;
    private long from;

    /** {@code plan} gives null if it has nothing narrower. */
    Hedged(Candidates broad, int maxLimit, IntFunction<@Nullable IdStream> plan) {
      source = broad;
      this.maxLimit = maxLimit;
      this.plan = plan;
    }

    @Override
    public Sifter.@Nullable Batch next(Sifter sifter) {
      int higher = Math.clamp((long) STEP * limit, FIRST_LIMIT, maxLimit);
      if (limit == 0 || (limit < higher && sifter.wastedNanos() >= higher * KEY_NANOS)) {
        limit = higher;
        source = plan.apply(limit) instanceof IdStream narrow ? new Indexed(narrow, from) : source;
      }
      Sifter.Batch batch = source.next(sifter);
      if (batch != null && !batch.glances().isEmpty()) {
        from = batch.glances().getLast().id() + 1;
      }
      return batch;
    }
  }

  /** Every entry, in ID order. */
  final class Scan implements Candidates {
    private long from = EntryId.BASE;

    @Override
    public Sifter.@Nullable Batch next(Sifter sifter) {
      // LostAndFound is stored nowhere, and a gap in the IDs would send the scan to the files.
      if (from == EntryId.BASE) {
        from = EntryId.FIRST_IMPORTED;
        return sifter.read(LongStream.range(EntryId.BASE, from).toArray(), 0);
      }
      Sifter.Batch batch = sifter.scan(from);
      List<Sifter.Glance> glances = batch.glances();
      if (glances.isEmpty()) {
        return null;
      }
      from = glances.getLast().id() + 1;
      return batch;
    }
  }
}
