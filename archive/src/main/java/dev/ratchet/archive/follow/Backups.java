package dev.ratchet.archive.follow;

import dev.ratchet.archive.folder.ArchiveFolder;
import dev.ratchet.archive.folder.Base;
import dev.ratchet.archive.folder.Listing;
import dev.ratchet.archive.folder.PieceReader;
import dev.ratchet.archive.folder.Start;
import dev.ratchet.archive.wire.Source;
import dev.ratchet.archive.wire.Standing;
import dev.ratchet.platform.Wording;
import dev.ratchet.transfer.backup.CheckedCopy;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/** Takes the backup that each start needs, marks the next start, and drops what is too old. */
public final class Backups {
  /**
   * A byte of changes takes about as long to restore as so many of a backup. See
   * journal/archive.md.
   */
  private static final int BACKUP_BYTES_A_CHANGE_BYTE = 10;

  private static final long FEW_CHANGE_BYTES = 8 << 20;

  /**
   * Most restores are to a recent moment. Older ones only take longer without their extra backups.
   */
  private static final int NEWEST_KEPT = 3;

  private final Servers servers;
  private final ArchiveFolder folder;
  private final Recording recording;
  private final Archiver.Terms terms;

  public Backups(Servers servers, ArchiveFolder folder, Recording recording, Archiver.Terms terms) {
    this.servers = servers;
    this.folder = folder;
    this.recording = recording;
    this.terms = terms;
  }

  /** Returns the backup that it has taken, if one was due. */
  public Optional<Base> turn(List<Source> sources) throws IOException {
    if (recording.base() instanceof Base last) {
      if (recording.millis() - last.millis() >= terms.backupEvery().toMillis()
          || recording.timeWentBack()) {
        recording.startNextBackup(Start.Cause.NEXT_BACKUP);
      } else if (recording.changeBytes()
          > Math.max(FEW_CHANGE_BYTES, last.bytes() / BACKUP_BYTES_A_CHANGE_BYTE)) {
        recording.startNextBackup(Start.Cause.MANY_CHANGES);
      } else {
        return Optional.empty();
      }
    }
    Recording.Started started = Objects.requireNonNull(recording.started());
    // Also before the backup, which may need the room.
    dropOld(recording.millis());
    List<String> troubles = new ArrayList<>();
    for (Source server :
        sources.stream().sorted(Comparator.comparing(each -> !each.keepsHistory())).toList()) {
      Base taken;
      try {
        taken = take(server.url(), started);
      } catch (IOException e) {
        troubles.add(server.name() + ": " + e.getMessage());
        continue;
      }
      if (!recording.finish(taken)) {
        return Optional.empty();
      }
      dropOld(taken.millis());
      thinOut();
      return Optional.of(taken);
    }
    throw new IOException(Wording.some(troubles));
  }

  /** One wrong clock must not empty the folder. */
  private void dropOld(long clusterMillis) throws IOException {
    long hostMillis = System.currentTimeMillis();
    recording.dropBefore(
        Math.min(clusterMillis, hostMillis) - terms.keep().toMillis(),
        Math.max(clusterMillis, hostMillis));
  }

  private void thinOut() throws IOException {
    Listing listing = folder.list();
    List<Base> bases = listing.bases();
    Base kept = bases.getFirst();
    for (int i = 1; i < bases.size() - NEWEST_KEPT; i++) {
      if (bases.get(i + 1).millis() - kept.millis() <= terms.backupEvery().toMillis()
          && isExtra(bases.get(i), listing)) {
        folder.delete(bases.get(i));
      } else {
        kept = bases.get(i);
      }
    }
  }

  private static boolean isExtra(Base base, Listing listing) throws IOException {
    try (PieceReader pieces = new PieceReader(listing, base.start())) {
      return pieces.next().piece().start() instanceof Start start
          && start.cause() == Start.Cause.MANY_CHANGES;
    } catch (PieceReader.Flaw unknown) {
      return false;
    }
  }

  private Base take(String url, Recording.Started started) throws IOException {
    Standing before = servers.standing(url, Standing.Question.about(started.heads(), false));
    if (before.lacksSome() || !before.timeline().equals(started.start().timeline())) {
      throw new IOException("it lacks some of the archive's changes");
    }
    try (InputStream in = servers.backup(url)) {
      // A backup has its journal's end, which may never be saved if the run ends now.
      Standing after = servers.standing(url, Standing.Question.about(List.of(), false));
      if (!after.run().equals(before.run())) {
        throw new IOException("it has started again meanwhile");
      }
      return folder.addBackup(started.number(), after.millis(), out -> CheckedCopy.copy(in, out));
    }
  }
}
