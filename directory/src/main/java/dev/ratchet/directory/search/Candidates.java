package dev.ratchet.directory.search;

import dev.ratchet.directory.index.IdStream;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.store.Ids;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Where a long search's candidates come from, in batches of bounded work. */
interface Candidates {
  /** Null at the end. */
  CandidateFilter.@Nullable Batch next(CandidateFilter candidateFilter);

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
    public CandidateFilter.@Nullable Batch next(CandidateFilter candidateFilter) {
      if (position == ids.length) {
        long[] more = nextIds(candidateFilter.appetite());
        if (more == null) {
          return null;
        }
        ids = more;
        position = 0;
      }
      CandidateFilter.Batch batch = candidateFilter.read(ids, position);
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
   * What the cheap terms give, for a filter that has dear ones too. Those are read only once the
   * candidates have wasted some time, since they may narrow nothing.
   */
  final class Hedged implements Candidates {
    private static final long WASTE_ALLOWED_NANOS = 4_000_000;

    private @Nullable Supplier<@Nullable IdStream> dearPlan;
    private Candidates source;
    private long from;

    Hedged(IdStream cheap, Supplier<@Nullable IdStream> dearPlan) {
      source = new Indexed(cheap, 0);
      this.dearPlan = dearPlan;
    }

    @Override
    public CandidateFilter.@Nullable Batch next(CandidateFilter candidateFilter) {
      if (dearPlan != null && candidateFilter.wastedNanos() >= WASTE_ALLOWED_NANOS) {
        source = dearPlan.get() instanceof IdStream narrow ? new Indexed(narrow, from) : source;
        dearPlan = null;
      }
      CandidateFilter.Batch batch = source.next(candidateFilter);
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
    public CandidateFilter.@Nullable Batch next(CandidateFilter candidateFilter) {
      // LostAndFound is stored nowhere, and a gap in the IDs would send the scan to the files.
      if (from == EntryId.BASE) {
        from = EntryId.FIRST_IMPORTED;
        return candidateFilter.read(LongStream.range(EntryId.BASE, from).toArray(), 0);
      }
      CandidateFilter.Batch batch = candidateFilter.scan(from);
      List<CandidateFilter.Glance> glances = batch.glances();
      if (glances.isEmpty()) {
        return null;
      }
      from = glances.getLast().id() + 1;
      return batch;
    }
  }
}
