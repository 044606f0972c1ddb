package dev.ratchet.archive.restore;

import static java.util.stream.Collectors.joining;

import dev.ratchet.archive.folder.Base;
import dev.ratchet.archive.folder.Listing;
import dev.ratchet.archive.folder.Piece;
import dev.ratchet.archive.folder.PieceReader;
import dev.ratchet.archive.folder.Start;
import dev.ratchet.archive.folder.StoredPiece;
import dev.ratchet.platform.Wording;
import dev.ratchet.replication.identity.ClusterClock;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Which backup a moment begins with, and whether the pieces reach it. It reads only their heads.
 */
final class Plan {
  /** In place of a time: all that the archive has. */
  static final long END = Long.MAX_VALUE;

  final Listing listing;
  final Base base;
  final long untilMillis;

  final Course course;

  /** All that the archive has seen, also after the moment. */
  final BitSet pools = new BitSet();

  /** With this piece, the archive has all that the listed sites had saved before the moment. */
  long lastNeeded;

  /** The last piece that follows the backup without a gap. */
  long lastFollowing;

  /** How far the needed pieces have some site's writes, and every site's. */
  long oneSiteMillis;

  private long allSitesMillis;
  private List<String> unheard = List.of();
  private @Nullable Piece first;
  private @Nullable Start breaksWith;
  private String flaw = "";
  private boolean named;

  /** Throws if the moment cannot be restored exactly. */
  Plan(Path folder, long untilMillis) throws IOException {
    this.untilMillis = untilMillis;
    listing = Listing.of(folder);
    if (listing.bases().isEmpty()) {
      throw new IOException(folder + " is no archive, or has no backup yet");
    }
    base =
        listing.bases().reversed().stream()
            .filter(each -> each.millis() < untilMillis && !isUnfinished(each))
            .findFirst()
            .orElseThrow(() ->
                new IOException(
                    "the archive begins at " + time(listing.bases().getFirst().millis() + 1)));
    course = new Course(untilMillis);
    try (PieceReader pieces = new PieceReader(listing, listing.first())) {
      while (pieces.wanted() < base.start()) {
        try {
          var _ = course.take(pieces.next());
        } catch (PieceReader.Flaw beforeTheBackup) {
          // The moment needs none of its changes.
        }
      }
    }
    try (PieceReader pieces = new PieceReader(listing, base.start())) {
      while (pieces.hasNext()) {
        try {
          take(pieces.next());
        } catch (PieceReader.Flaw e) {
          flaw = goesOn() ? String.valueOf(e.getMessage()) : flaw;
        }
      }
    }
    requireExact();
  }

  private boolean isUnfinished(Base backup) {
    try {
      return listing.bases().size() > 1
          && backup.equals(listing.bases().getLast())
          && !listing.isFinished(backup);
    } catch (IOException unreadable) {
      // The backup before it may need none of the files that cannot be read.
      return true;
    }
  }

  private boolean goesOn() {
    return breaksWith == null && flaw.isEmpty();
  }

  private void take(StoredPiece stored) {
    Piece piece = stored.piece();
    boolean wentBack = course.take(stored);
    pools.or(piece.pools());
    named |= base.equals(piece.base());
    if (stored.number() == base.start()) {
      first = piece;
    } else if (piece.breaks() && goesOn()) {
      breaksWith = piece.start();
    }
    if (!goesOn()) {
      return;
    }
    lastFollowing = stored.number();
    if (!isComplete()) {
      lastNeeded = stored.number();
      oneSiteMillis = Math.max(wentBack ? 0 : oneSiteMillis, piece.oneSiteMillis());
      allSitesMillis = Math.max(wentBack ? 0 : allSitesMillis, piece.allSitesMillis());
      unheard = piece.oneSiteMillis() > 0 ? piece.unheard() : unheard;
    }
  }

  private boolean isComplete() {
    return allSitesMillis >= untilMillis;
  }

  private void requireExact() throws IOException {
    for (Course.Step step : course.steps) {
      if (step.number() > base.start() && step.fromMillis() >= untilMillis) {
        throw Repeat.refusal(step.fromMillis(), step.toMillis());
      }
    }
    List<Long> losses =
        course.lossMillis().stream()
            .filter(at -> at > listing.bases().getFirst().millis())
            .toList();
    if (!flaw.isEmpty() && (!isComplete() || !named)) {
      throw new IOException(
          flaw
              + "; "
              + (named
                  ? before(allSitesMillis)
                  : "the backup " + base.name() + " cannot be used without it"));
    } else if (!named || first == null || first.start() == null) {
      throw new IOException(
          listing.folder().resolve(base.name())
              + " is damaged or unfinished; move it away to restore from an earlier backup");
    } else if (isComplete() || (breaksWith != null && losses.contains(untilMillis))) {
      // No earlier time is sure to have the lost writes.
      return;
    }
    boolean lacksSome = breaksWith != null && breaksWith.cause() == Start.Cause.GAP;
    if (lacksSome || (untilMillis == END ? breaksWith != null : oneSiteMillis < untilMillis)) {
      String later =
          listing.bases().stream()
              .filter(each -> each.start() > lastNeeded)
              .findFirst()
              .map(next -> ", and so can one from " + time(next.millis() + 1) + " on")
              .orElse("");
      throw new IOException(
          (breaksWith == null
                  ? "the archive ends before that time; leave out --until for all that it has, or else "
                  : "the archive has a gap there; ")
              + before(lacksSome ? allSitesMillis : oneSiteMillis)
              + later);
    } else if (untilMillis == END && !losses.isEmpty()) {
      throw new IOException(
          "the cluster lost saved writes and went on, so choose: --until %s has those writes, and %s"
              .formatted(
                  losses.stream().map(at -> time(at).toString()).collect(joining(" or ")),
                  oneSiteMillis > base.millis()
                      ? "--until " + time(oneSiteMillis) + " has what came since"
                      : "the backup " + base.name() + " has what came since"));
    }
  }

  private String before(long millis) {
    return millis > base.millis()
        ? "a moment up to --until " + time(millis) + " can be restored"
        : "no moment since the backup " + base.name() + " can be restored";
  }

  /** Whether the pieces lack writes of a site that the cluster lists. */
  List<String> warnings() {
    return isComplete()
            || (untilMillis == END
                && oneSiteMillis - allSitesMillis <= ClusterClock.TOLERANCE_MILLIS)
        ? List.of()
        : List.of(
            "A site%s was out of the archive's reach, and its writes%s may be missing."
                .formatted(
                    unheard.isEmpty() ? "" : " (" + Wording.some(unheard) + ")",
                    since(allSitesMillis)));
  }

  /** The piece of the backup's start. */
  Piece first() {
    return Objects.requireNonNull(first);
  }

  static String since(long millis) {
    return millis > 0 ? " since " + time(millis) : "";
  }

  static Instant time(long millis) {
    return Instant.ofEpochMilli(millis);
  }
}
