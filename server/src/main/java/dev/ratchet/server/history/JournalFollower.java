package dev.ratchet.server.history;

import dev.ratchet.history.HistoryStore;
import dev.ratchet.model.ChangeBlock;
import dev.ratchet.model.RunId;
import dev.ratchet.replication.ledger.Vector;
import dev.ratchet.replication.port.Journal;
import dev.ratchet.replication.record.Mount;
import dev.ratchet.replication.record.PlainChanges;
import dev.ratchet.replication.record.Position;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Feeds a keeper's store with the changes that its server shows. For one thread at a time. */
final class JournalFollower {
  /** The replica's thread reads them, so they are few. */
  private static final int STEP_WEIGHT = 128 << 10;

  /** Each run's last change, when the journal ended at that USN. */
  private record Heads(Map<RunId, Long> ofRuns, long tick, long lastUsn, long millis) {}

  private record Step(long afterUsn, ChangeBlock block) {}

  private final HistoryService.Ports run;
  private final HistoryStore store;
  private long usn;
  private long tick;
  private @Nullable Heads awaited;

  /** The end of the last stretch that was not read from the journal. */
  private long passedOverUsn;

  private long comparedUsn;

  JournalFollower(HistoryService.Ports run, HistoryStore store) {
    this.run = run;
    this.store = store;
    HistoryStore.Bookmark mark = store.bookmark();
    // After a re-seed the journal is another server's, in which the bookmark means nothing.
    boolean same =
        mark.usn() > 0
            && mark.usn() <= run.directory().appliedUsn()
            && read(mark.usn() - 1, mark.usn()).block.changes().stream()
                .anyMatch(change -> change.stamp().equals(mark.stamp()));
    usn = same ? mark.usn() : 0;
    passedOverUsn = usn;
  }

  /** Records some of the changes up to a USN that is applied. False if none were left. */
  boolean advance(long untilUsn) {
    if (usn >= untilUsn) {
      return false;
    }
    Step step = read(usn, untilUsn);
    usn = step.afterUsn + step.block.count();
    if (step.block.count() > 0) {
      store.record(step.block.changes(), usn, run.directory().schema());
    } else {
      passedOverUsn = usn;
    }
    settleHeads();
    return true;
  }

  /** It passes over what the journal does not hold. A packed block is unpacked by the caller. */
  private Step read(long afterUsn, long untilUsn) {
    Journal journal = run.journal();
    return run.ask(replica -> {
      if (afterUsn < journal.trimmedUsn()) {
        return new Step(journal.trimmedUsn(), new PlainChanges(List.of()));
      }
      if (journal.mountHolding(afterUsn + 1) instanceof Mount.Placed placed) {
        return new Step(placed.lastUsn(), new PlainChanges(List.of()));
      }
      ChangeBlock packed = journal.packedAfter(afterUsn);
      return new Step(
          afterUsn,
          packed != null && afterUsn + packed.count() <= untilUsn
              ? packed
              : new PlainChanges(journal.read(afterUsn, untilUsn, STEP_WEIGHT)));
    });
  }

  /**
   * Has the store learn of the runs whose last changes the journal lacks, since no later change
   * would show those holes. That is done once all that the journal has now is recorded.
   */
  void compareHeads() {
    if (awaited == null) {
      awaited =
          run.ask(replica -> {
            Vector vector = replica.vector();
            return new Heads(
                vector.headsSince(tick).stream()
                    .collect(Collectors.toMap(Position::run, Position::usn)),
                vector.tick(),
                replica.status().lastUsn(),
                replica.timeMillis());
          });
      tick = awaited.tick;
      settleHeads();
    }
  }

  /** Whether the store knows of each change so far that it lacks. */
  boolean knowsItsHoles() {
    return comparedUsn >= passedOverUsn;
  }

  private void settleHeads() {
    if (awaited != null && usn >= awaited.lastUsn) {
      store.expect(awaited.ofRuns, awaited.millis);
      comparedUsn = awaited.lastUsn;
      awaited = null;
    }
  }
}
