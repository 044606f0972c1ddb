package dev.ratchet.archive.restore;

import dev.ratchet.archive.folder.Piece;
import dev.ratchet.archive.folder.PieceReader;
import dev.ratchet.archive.folder.Start;
import dev.ratchet.archive.folder.StoredPiece;
import dev.ratchet.archive.wire.Heads;
import dev.ratchet.disk.DataDirectory;
import dev.ratchet.disk.DiskLimits;
import dev.ratchet.disk.FileDisk;
import dev.ratchet.disk.JournalListener;
import dev.ratchet.model.ByteReader;
import dev.ratchet.model.Change;
import dev.ratchet.replication.identity.ClusterClock;
import dev.ratchet.replication.record.PackedChanges;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The directory of one moment: one of an archive's backups, and the changes to add to it. */
public final class Moment {
  /** Opens a piece's encrypted changes. */
  public interface Key {
    byte[] decrypt(byte[] message) throws IOException;
  }

  private record Opened(Piece piece, List<PackedChanges> blocks) {}

  private final Plan plan;
  private final Set<String> unread = new LinkedHashSet<>();
  private final List<String> warnings = new ArrayList<>();

  /** Without a time, it is the archive's end. Throws if it cannot be restored exactly. */
  public Moment(Path folder, @Nullable Instant until) throws IOException {
    plan = new Plan(folder, until == null ? Plan.END : until.toEpochMilli());
    warnings.addAll(plan.warnings());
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
    for (Course.Step step : plan.course.steps) {
      requireOneMoment(step, key);
    }
    try (DataDirectory directory =
            DataDirectory.ofAnyCluster(data, DiskLimits.of(Long.MAX_VALUE, 0));
        FileDisk disk = directory.open(directory.current(), JournalListener.NONE);
        PieceReader pieces = new PieceReader(plan.listing, plan.base.start())) {
      Continuation journal = new Continuation(disk);
      Start start = Objects.requireNonNull(plan.first().start());
      if (!journal.begins(start.timeline(), plan.first().heads())) {
        throw new IOException(backup() + " is not the backup that the archive took");
      }
      addChanges(pieces, key, journal, undone == null ? _ -> {} : undone::add);
      journal.finish(plan.pools);
      if (undone != null) {
        listTheRest(pieces, key, journal, undone);
      }
    }
  }

  /** The archive may not have been running at every time that the clock showed, but writes tell. */
  private void requireOneMoment(Course.Step step, Key key) throws IOException {
    Repeat repeat = new Repeat(plan.untilMillis);
    repeat.shown(step.fromMillis(), step.toMillis());
    repeat.shown(step.belowMillis(), step.toMillis());
    try (PieceReader pieces = new PieceReader(plan.listing, step.passedAt())) {
      for (boolean inStep = false; !inStep && pieces.hasNext(); ) {
        boolean stepped = pieces.wanted() >= step.number();
        if (!(read(pieces, key, step.fromMillis() >= plan.untilMillis) instanceof Opened next)) {
          return;
        }
        long later =
            stepped ? next.piece.millis() + ClusterClock.TOLERANCE_MILLIS : step.toMillis();
        for (PackedChanges block : next.blocks) {
          for (Change change : block.changes()) {
            repeat.shown(change.control() ? 0 : change.stamp().timeMillis(), later);
          }
        }
        inStep = stepped && next.piece.allSitesMillis() >= step.toMillis();
      }
    }
  }

  /** It reads on after the moment is complete, since a site that was given up may come back. */
  private void addChanges(
      PieceReader pieces, Key key, Continuation journal, Consumer<Change> leftOut)
      throws IOException {
    Heads seen = new Heads(journal.ledger().vector().headsSince(0));
    Absences absences = new Absences(journal.ledger(), plan.untilMillis);
    Cut cut = new Cut(plan.untilMillis, leftOut);
    while (pieces.wanted() <= plan.lastFollowing) {
      boolean needed = pieces.wanted() <= plan.lastNeeded;
      if (!(read(pieces, key, needed) instanceof Opened next)) {
        break;
      }
      for (PackedChanges block : next.blocks) {
        if (seen.take(block) instanceof PackedChanges fresh) {
          absences.add(fresh);
          journal.add(cut.kept(fresh, next.piece.millis(), !needed && absences.isEmpty()));
        }
      }
      absences.passed(next.piece);
    }
    warnings.addAll(absences.warnings());
  }

  private void listTheRest(PieceReader pieces, Key key, Continuation journal, Undone undone)
      throws IOException {
    boolean whole = unread.isEmpty() && !pieces.hasNext();
    while (pieces.hasNext()) {
      if (read(pieces, key, false) instanceof Opened next) {
        for (PackedChanges block : next.blocks) {
          block.changes().stream().filter(change -> !journal.holds(change)).forEach(undone::add);
        }
      }
    }
    unread.forEach(why -> warnings.add(why + ", but this moment does not need it."));
    if (!whole) {
      warnings.add(
          "The archive has a gap after that time, so the list of what is undone may lack some.");
    }
  }

  /** Null if a piece that is not needed is damaged, or is for another key. */
  private @Nullable Opened read(PieceReader pieces, Key key, boolean needed) throws IOException {
    try {
      StoredPiece stored = pieces.next();
      byte[] body = pieces.body();
      return new Opened(
          stored.piece(),
          body.length == 0
              ? List.of()
              : new ByteReader(stored.encrypted() ? key.decrypt(body) : body)
                  .list(PackedChanges::read));
    } catch (IOException e) {
      if (needed) {
        throw e;
      }
      unread.add(String.valueOf(e.getMessage()));
      return null;
    }
  }
}
