package dev.ratchet.directory;

import dev.ratchet.directory.change.EntryId;
import dev.ratchet.directory.index.IdStream;
import java.util.List;
import java.util.function.Supplier;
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

    /** Null at the end. */
    abstract long @Nullable [] nextIds();

    @Override
    public Sifter.@Nullable Batch next(Sifter sifter) {
      if (position == ids.length) {
        long[] more = nextIds();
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
    private final IdStream stream;
    private long from;

    Indexed(IdStream stream, long from) {
      this.stream = stream;
      this.from = from;
    }

    @Override
    long @Nullable [] nextIds() {
      if (from == IdStream.END) {
        return null;
      }
      IdStream.Chunk chunk = stream.read(from);
      from = chunk.end();
      return chunk.ids();
    }
  }

  /**
   * Begins with broad candidates in ID order, and makes a dear plan for the rest only once they
   * have wasted about as much as it costs. A client that wants the first few of many never pays for
   * it.
   */
  final class Hedged implements Candidates {
    private final Supplier<@Nullable IdStream> plan;
    private Candidates source;
    private long missesAllowed;
    private long from;

    Hedged(Candidates broad, long missesAllowed, Supplier<@Nullable IdStream> plan) {
      source = broad;
      this.missesAllowed = missesAllowed;
      this.plan = plan;
    }

    @Override
    public Sifter.@Nullable Batch next(Sifter sifter) {
      if (sifter.misses() >= missesAllowed) {
        missesAllowed = Long.MAX_VALUE;
        source = plan.get() instanceof IdStream narrow ? new Indexed(narrow, from) : source;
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
      // LostAndFound is stored nowhere.
      if (from <= EntryId.LOST_AND_FOUND) {
        return sifter.read(new long[] {from++}, 0);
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
