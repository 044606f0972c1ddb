package dev.ratchet.archive.restore;

import dev.ratchet.archive.folder.PieceReader;
import dev.ratchet.archive.folder.Start;
import dev.ratchet.archive.folder.StoredPiece;
import dev.ratchet.disk.DataDirectory;
import dev.ratchet.disk.DiskLimits;
import dev.ratchet.disk.FileDisk;
import dev.ratchet.disk.JournalListener;
import dev.ratchet.model.ByteReader;
import dev.ratchet.model.Change;
import dev.ratchet.replication.record.PackedChanges;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The directory of one moment: one of an archive's backups, and the changes to add to it. */
public final class Moment {
  /** Opens a piece's encrypted changes. */
  public interface Key {
    byte[] decrypt(byte[] message) throws IOException;
  }

  private final Plan plan;
  private final List<String> warnings = new ArrayList<>();

  /** Without a time, it is the archive's end. Throws if it cannot be restored exactly. */
  public Moment(Path folder, @Nullable Instant until) throws IOException {
    plan = new Plan(folder, until == null ? Plan.END : until.toEpochMilli());
    if (!plan.hasEverySite()) {
      warnings.add(
          "A site was out of the archive's reach, and its writes since %s may be missing."
              .formatted(Plan.time(Math.max(plan.allSitesMillis, 0))));
    }
  }

  public Path backup() {
    return plan.listing.folder().resolve(plan.base.name());
  }

  public Instant time() {
    return Plan.time(
        plan.untilMillis == Plan.END
            ? Math.max(plan.oneSiteMillis, plan.base.millis())
            : plan.untilMillis);
  }

  public List<String> warnings() {
    return warnings;
  }

  /**
   * Adds the changes to the journal of the unpacked backup, and claims every ID pool that the
   * archive has seen. The result is good only for reading, or for a new epoch.
   *
   * @param undone if given, it hears of every later change
   */
  public void addTo(Path data, Key key, @Nullable Undone undone) throws IOException {
    try (DataDirectory directory =
            DataDirectory.ofAnyCluster(data, DiskLimits.of(Long.MAX_VALUE, 0));
        FileDisk disk = directory.open(directory.current(), JournalListener.NONE);
        PieceReader pieces = new PieceReader(plan.listing, plan.base.start())) {
      Continuation journal = new Continuation(disk);
      Start start = Objects.requireNonNull(plan.first().start());
      if (!journal.begins(start.timeline(), plan.first().heads())) {
        throw new IOException(backup() + " is not the backup that the archive took");
      }
      Cut cut = new Cut(plan.untilMillis);
      for (long number = plan.base.start(); number <= plan.lastNeeded; number++) {
        StoredPiece stored = pieces.next();
        for (PackedChanges block : changes(stored, pieces.body(), key)) {
          journal.add(
              number <= plan.lastWhole
                  ? block
                  : kept(block, stored.piece().millis(), journal, cut, undone));
        }
      }
      if (cut.metWrongDates()) {
        warnings.add(
            "The cluster's clock had been ahead, so writes of the last second before that time may be missing.");
      }
      journal.finish(plan.pools);
      if (undone != null) {
        listTheRest(pieces, key, journal, undone);
      }
    }
  }

  private static @Nullable PackedChanges kept(
      PackedChanges block,
      long savedMillis,
      Continuation journal,
      Cut cut,
      @Nullable Undone undone) {
    List<Change> kept = new ArrayList<>();
    for (Change change : block.changes()) {
      if (journal.holds(change) || cut.keeps(change, savedMillis)) {
        kept.add(change);
      } else if (undone != null) {
        undone.add(change);
      }
    }
    return kept.size() == block.count() ? block : kept.isEmpty() ? null : PackedChanges.of(kept);
  }

  private void listTheRest(PieceReader pieces, Key key, Continuation journal, Undone undone)
      throws IOException {
    boolean whole = !plan.hasLaterGap;
    while (pieces.hasNext()) {
      try {
        for (PackedChanges block : changes(pieces.next(), pieces.body(), key)) {
          block.changes().stream().filter(change -> !journal.holds(change)).forEach(undone::add);
        }
      } catch (PieceReader.Flaw e) {
        warnings.add(e.getMessage() + ", but this moment does not need it.");
        whole = false;
      }
    }
    if (!whole) {
      warnings.add(
          "The archive has a gap after that time, so the list of what is undone may lack some.");
    }
  }

  private static List<PackedChanges> changes(StoredPiece stored, byte[] body, Key key)
      throws IOException {
    return body.length == 0
        ? List.of()
        : new ByteReader(stored.encrypted() ? key.decrypt(body) : body).list(PackedChanges::read);
  }
}
