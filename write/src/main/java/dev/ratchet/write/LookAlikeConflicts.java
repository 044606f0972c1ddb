package dev.ratchet.write;

import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.index.LookAlikes;
import dev.ratchet.directory.published.PublishedState;
import dev.ratchet.directory.tree.FormerNames;
import dev.ratchet.directory.tree.FormerNames.Tenure;
import dev.ratchet.schema.Rdn;
import dev.ratchet.state.Row;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.state.change.Op;
import dev.ratchet.store.Ids;
import dev.ratchet.write.request.WriteOptions;
import java.util.List;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;

/**
 * Marks the loser where two servers gave out names that differ only by invisible characters. Such
 * names have different keys, so applying them finds no conflict. Look-alikes that were imported, or
 * added before the cluster had format 4, are no conflict: see {@link FormerNames#wereNamedApart}.
 */
final class LookAlikeConflicts {
  /**
   * The entries with invisible characters stay in the cache, while changed ones are often not in
   * it.
   */
  private static final int CACHED_READS_A_COLD_ONE = 16;

  private static final int MAX_CHANGED_ENTRIES = 1 << 16;

  private final Writer writer;
  private final Directory directory;
  private final PublishedState published;
  private final FormerNames formerNames;

  /** No change up to here has left a conflict. Negative before the first pass. */
  private long settledUsn = -1;

  LookAlikeConflicts(Writer writer, Directory directory) {
    this.writer = writer;
    this.directory = directory;
    published = directory.published();
    formerNames = new FormerNames(published.store());
  }

  /** For one thread at a time. */
  void markLosers() throws InterruptedException, ExecutionException {
    long usn = directory.appliedUsn();
    boolean settled = true;
    if (usn > settledUsn) {
      for (long id : suspects()) {
        settled &= !(published.store().row(id) instanceof Row row) || settle(row);
      }
    }
    settledUsn = settled ? usn : settledUsn;
  }

  /**
   * Every new conflict has a changed entry, and one with invisible characters. Either list will do.
   */
  private long[] suspects() {
    if (LookAlikes.all(published.store(), 1).length == 0) {
      return new long[0];
    }
    Ids changed = new Ids();
    if (settledUsn < 0 || !published.changedSince(settledUsn + 1, changed, MAX_CHANGED_ENTRIES)) {
      return LookAlikes.all(published.store(), Integer.MAX_VALUE);
    }
    int worthReading = CACHED_READS_A_COLD_ONE * changed.size();
    long[] invisible = LookAlikes.all(published.store(), worthReading + 1);
    return invisible.length > worthReading ? changed.sorted() : invisible;
  }

  private boolean settle(Row row) throws InterruptedException, ExecutionException {
    if (row.parent() == EntryId.NONE) {
      return true;
    }
    List<Row> alike = published.tree().names().lookAlikes(row.parent(), Rdn.of(row.name().rdn()));
    boolean settled = true;
    for (int later = 0; later < alike.size(); later++) {
      for (Row earlier : alike.subList(later + 1, alike.size())) {
        settled &= settle(alike.get(later), earlier);
      }
    }
    return settled;
  }

  /** As in any conflict, the later name wins. */
  private boolean settle(Row later, Row earlier) throws InterruptedException, ExecutionException {
    if (later.name().normalizedRdn().equals(earlier.name().normalizedRdn())
        || !formerNames.wereNamedApart(Tenure.of(later), Tenure.of(earlier))
        || !(stillNamed(later) instanceof Entry winner)
        || !(stillNamed(earlier) instanceof Entry loser)) {
      return true;
    }
    var mark = new OwnOperation(loser, List.of(new Op.Mark(loser.id(), loser.nameStamp())));
    return writer.writeOwn(mark, WriteOptions.NONE.unlessChanged(List.of(winner))).get().saved();
  }

  private @Nullable Entry stillNamed(Row row) {
    return directory.get(row.id()) instanceof Entry entry
            && entry.name().equals(row.name())
            && !entry.marked()
        ? entry
        : null;
  }
}
