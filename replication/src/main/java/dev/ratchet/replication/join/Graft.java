package dev.ratchet.replication.join;

import dev.ratchet.model.Change;
import dev.ratchet.replication.identity.Self;
import dev.ratchet.replication.ledger.Ledger;
import dev.ratchet.replication.port.Disk;
import dev.ratchet.replication.port.Journal;
import dev.ratchet.replication.record.Batch;
import dev.ratchet.replication.record.Position;
import java.util.ArrayList;
import java.util.List;

/** Turns a copy of another server's files into a disk that holds everything this one holds. */
final class Graft {
  private static final int BATCH_WEIGHT = 1 << 20;

  private Graft() {}

  /**
   * Appends what only this server holds, and its vector, so that nothing it has confirmed is lost.
   * Returns false, having written nothing, if the copy lacks changes that this server has trimmed.
   */
  static boolean onto(Disk staged, Self self, Ledger mine) {
    Ledger theirs = Ledger.open(staged);
    if (!theirs.vector().holds(mine.trimmedHeads())) {
      return false;
    }
    long time = self.host().timeMillis();
    // The source's run must end here, or these batches would count as part of its journal.
    append(
        staged,
        theirs,
        new Batch(theirs.lastUsn(), time, List.of(), List.of(), List.of(), self.newRun()));
    Journal journal = self.disk().journal();
    long cursor = journal.skip(mine.trimmedUsn(), theirs.vector()::head);
    while (cursor < mine.lastUsn()) {
      List<Change> changes = new ArrayList<>(journal.read(cursor, mine.lastUsn(), BATCH_WEIGHT));
      cursor += changes.size();
      changes.removeIf(change -> change.originUsn() <= theirs.vector().head(change.origin()));
      if (!changes.isEmpty()) {
        append(
            staged, theirs, new Batch(theirs.lastUsn(), time, changes, List.of(), List.of(), null));
      }
      cursor = journal.skip(cursor, theirs.vector()::head);
    }
    List<Position> positions = mine.vector().positionsSince(0);
    positions.removeIf(position -> position.usn() <= theirs.vector().position(position.run()));
    append(
        staged,
        theirs,
        new Batch(theirs.lastUsn(), time, List.of(), positions, mine.sightings(), null));
    staged.saveIdentity(self.identity());
    return true;
  }

  private static void append(Disk staged, Ledger ledger, Batch batch) {
    ledger.replay(batch);
    staged.journal().append(batch);
  }
}
