package dev.ratchet.directory.search;

import dev.ratchet.directory.index.Catalog;
import dev.ratchet.directory.index.IdStream;
import dev.ratchet.directory.published.PublishedState;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.store.Family;
import dev.ratchet.store.Ids;
import dev.ratchet.store.Keys;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A plan's candidates, kept complete for however long the search takes. A plan reads its terms at
 * different times, so an entry that always matches can gain a key that was read already and then
 * lose one that was not. Every entry that loses a key is therefore a candidate too.
 */
final class LastingPlan implements IdStream {
  private static final int SCANNED_IDS = 2048;

  private final PublishedState published;
  private final Supplier<@Nullable IdStream> planAgain;

  /** Null once no index helps. */
  private @Nullable IdStream stream;

  // As they were before the plan read anything.
  private long usn;
  private Catalog catalog;

  private LastingPlan(PublishedState published, Supplier<@Nullable IdStream> planAgain) {
    this.published = published;
    this.planAgain = planAgain;
    catalog = published.catalog();
  }

  /**
   * Null if {@code plan} gives null.
   *
   * @param planAgain for the rest of a search that has outlasted the history, or an index
   */
  static @Nullable IdStream of(
      PublishedState published,
      Supplier<@Nullable IdStream> plan,
      Supplier<@Nullable IdStream> planAgain) {
    LastingPlan lasting = new LastingPlan(published, planAgain);
    lasting.begin(plan);
    return lasting.stream == null ? null : lasting;
  }

  private void begin(Supplier<@Nullable IdStream> plan) {
    usn = published.appliedUsn();
    catalog = published.catalog();
    stream = plan.get();
  }

  @Override
  public Chunk read(long from) {
    Chunk chunk = readPlan(from);
    if (chunk == null && stream != null) {
      begin(planAgain);
      chunk = readPlan(from);
    }
    if (chunk == null) {
      stream = null;
      return everyEntry(from);
    }
    return chunk;
  }

  /** The history and the catalog change before keys go, so they are asked after the keys. */
  @SuppressWarnings("ReferenceEquality")
  private @Nullable Chunk readPlan(long from) {
    if (stream == null) {
      return null;
    }
    Chunk chunk = stream.read(from);
    long[] unindexed = published.history().unindexedSince(usn, from, chunk.end());
    if (unindexed == null || catalog != published.catalog()) {
      return null;
    }
    return unindexed.length == 0
        ? chunk
        : new Chunk(new Ids().addAll(chunk.ids()).addAll(unindexed).sorted(), chunk.end());
  }

  private Chunk everyEntry(long from) {
    Ids ids = new Ids();
    if (from <= EntryId.LOST_AND_FOUND) {
      ids.add(EntryId.LOST_AND_FOUND);
    }
    published
        .store()
        .database()
        .sweep(
            Family.ENTRIES,
            Keys.number(from),
            Keys.number(END),
            at -> ids.add(Keys.lastNumber(at.key())).size() < SCANNED_IDS);
    long end = ids.size() < SCANNED_IDS ? END : ids.get(SCANNED_IDS - 1) + 1;
    return new Chunk(ids.sorted(), end);
  }
}
