package dev.ratchet.replication.join;

import dev.ratchet.model.Change;
import dev.ratchet.model.ChangeBlock;
import dev.ratchet.model.RunId;
import dev.ratchet.replication.identity.LocalRun;
import dev.ratchet.replication.identity.Suspicion;
import dev.ratchet.replication.ledger.Ledger;
import dev.ratchet.replication.port.Disk;
import dev.ratchet.replication.port.Journal;
import dev.ratchet.replication.port.Remains;
import dev.ratchet.replication.record.Batch;
import dev.ratchet.replication.record.Identity;
import dev.ratchet.replication.record.Mount;
import dev.ratchet.replication.record.PlainChanges;
import dev.ratchet.replication.record.Position;
import dev.ratchet.replication.record.Sighting;
import dev.ratchet.replication.record.Trust;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Turns a copy of another server's files into a disk that holds everything this one holds. */
final class Graft {
  private static final int BATCH_WEIGHT = 1 << 20;

  private final Disk staged;
  private final LocalRun self;
  private final Ledger theirs;
  private boolean keptAll;
  private boolean lacksMount;

  Graft(Disk staged, Ledger theirs, LocalRun self) {
    this.staged = staged;
    this.self = self;
    this.theirs = theirs;
    // The source's run must end here, or later batches would count as part of its journal.
    append(List.of(), List.of(), List.of(), self.newRun());
  }

  /**
   * Appends what only this server holds, and its vector, so that nothing it has confirmed is lost.
   * Returns false if the copy lacks changes that this server has trimmed or mounted, or is of
   * another epoch.
   */
  boolean add(Ledger mine) {
    // Safety rule: copy-covers-disk.
    if (!theirs.vector().holds(mine.trimmedHeads())
        || (!self.isEmpty() && theirs.epoch() != mine.epoch())) {
      return false;
    }
    Journal journal = self.disk().journal();
    long cursor = journal.skip(mine.trimmedUsn(), theirs.vector()::head);
    while (cursor < mine.lastUsn()) {
      Mount.Placed placed = journal.mountHolding(cursor + 1);
      ChangeBlock block =
          placed != null
              ? placed.mount()
              : new PlainChanges(journal.read(cursor, mine.lastUsn(), BATCH_WEIGHT));
      appendLacking(block);
      if (lacksMount) {
        return false;
      }
      cursor =
          journal.skip(
              placed != null ? placed.lastUsn() : cursor + block.count(), theirs.vector()::head);
    }
    List<Position> positions = mine.vector().positionsSince(0);
    positions.removeIf(position -> position.usn() <= theirs.vector().position(position.run()));
    append(List.of(), positions, mine.sightings(), null);
    return true;
  }

  /**
   * Appends what only a damaged disk's journal holds, unless the copy may lack changes that came
   * before those, or a reopen may have given them up. Returns false if the result may lack anything
   * that the disk has shown, or if the copy is of another epoch.
   */
  boolean add(Salvage salvage, RepairWitnesses witnesses) {
    // Safety rules: repair-covers-shown, one-epoch.
    if (salvage.isApartFrom(theirs.epoch())) {
      return false;
    }
    boolean continued = salvage.epoch() == theirs.epoch() && salvage.isContinuedFrom(theirs);
    boolean leavesOut = mayBeGivenUp(salvage) && salvage.hasMoreThan(theirs.vector());
    if (continued && !leavesOut) {
      Remains remains = salvage.remains();
      remains.replay(theirs.vector()::head, batch -> appendLacking(batch.block()));
      if (lacksMount && salvage.reachesTheEnd() && mountLayersOf(remains)) {
        lacksMount = false;
        remains.replay(theirs.vector()::head, batch -> appendLacking(batch.block()));
        if (lacksMount) {
          // A layer may leave out what later changes beat, so it is good only with all of those.
          return false;
        }
      }
    }
    boolean whole = continued && !lacksMount && !leavesOut;
    keptAll = whole && salvage.reachesTheEnd();
    return salvage.isCoveredBy(theirs)
        && (whole
            || (salvage.canSpareTheRest(theirs, continued)
                && witnesses.holdWhatTheyConfirmed(theirs)));
  }

  private boolean mayBeGivenUp(Salvage salvage) {
    // Safety rule: given-up-stays-out.
    return !theirs.roster().marks().reopenings().areFollowedBy(salvage.reopenings())
        && !Suspicion.afterRepair(self, salvage.remains(), true).mayBeWhole();
  }

  /**
   * The identity for the finished copy. A sound disk loses nothing here, so it keeps its trust. Any
   * other is no more current than its source.
   */
  Identity identity(boolean fromReverted) {
    // Safety rule: someone-was-not-reverted.
    Trust trust =
        self.disk()
            .remains()
            .map(remains -> Suspicion.afterRepair(self, remains, keptAll))
            .orElse(self.identity().trust());
    return self.identity().withTrust(fromReverted && !trust.mayBeWhole() ? Trust.REVERTED : trust);
  }

  private boolean mountLayersOf(Remains remains) {
    if (remains.layers().orElse(null) instanceof Remains.StoredLayers stored
        && SalvagedMount.of(theirs.vector(), stored.beyond(theirs.vector()::head), remains)
            instanceof Mount mount
        && stored.giveTo(staged, mount.layers())) {
      append(
          new Batch(
              theirs.lastUsn(), self.clock().millis(), mount, List.of(), List.of(), null, null));
      return true;
    }
    return false;
  }

  /** Mounted changes cannot be appended, and nothing can without those that came before it. */
  private void appendLacking(ChangeBlock block) {
    lacksMount |= block instanceof Mount mount && !mount.isCoveredBy(theirs.vector()::head);
    if (lacksMount || block instanceof Mount) {
      return;
    }
    List<Change> lacking = new ArrayList<>(block.changes());
    lacking.removeIf(change -> change.originUsn() <= theirs.vector().head(change.origin()));
    if (!lacking.isEmpty()) {
      append(lacking, List.of(), List.of(), null);
    }
  }

  private void append(
      List<Change> changes,
      List<Position> positions,
      List<Sighting> sightings,
      @Nullable RunId began) {
    append(
        new Batch(theirs.lastUsn(), self.clock().millis(), changes, positions, sightings, began));
  }

  private void append(Batch batch) {
    theirs.replay(batch);
    staged.journal().append(batch);
  }
}
