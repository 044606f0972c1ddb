package dev.ratchet.archive.restore;

import dev.ratchet.archive.folder.Base;
import dev.ratchet.archive.folder.Listing;
import dev.ratchet.archive.folder.Piece;
import dev.ratchet.archive.folder.PieceReader;
import dev.ratchet.archive.folder.Start;
import dev.ratchet.archive.folder.StoredPiece;
import dev.ratchet.replication.identity.ClusterClock;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.BitSet;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Which of an archive's pieces make up one moment. It reads only their heads. */
final class Plan {
  /** In place of a time: all that the archive has. */
  static final long END = Long.MAX_VALUE;

  final Listing listing;
  final Base base;
  final long untilMillis;

  /** All that the archive has seen, also after the moment. */
  final BitSet pools = new BitSet();

  /** The pieces up to here hold only writes that were saved before the moment. */
  long lastWhole;

  /** No piece after this one has a write that was. */
  long lastNeeded;

  /** How far those pieces have some site's writes, and every site's. */
  long oneSiteMillis;

  long allSitesMillis;

  /** Whether changes after the moment are missing. */
  boolean hasLaterGap;

  private @Nullable Piece first;
  private @Nullable Start breaksWith;
  private String flaw = "";
  private boolean named;
  private boolean complete;
  private long latestMillis;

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
    try (PieceReader pieces = new PieceReader(listing, base.start())) {
      while (pieces.hasNext()) {
        try {
          take(pieces.next());
        } catch (PieceReader.Flaw e) {
          flaw = goesOn() ? String.valueOf(e.getMessage()) : flaw;
          hasLaterGap = true;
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

  private void take(StoredPiece stored) throws IOException {
    Piece piece = stored.piece();
    pools.or(piece.pools());
    named |= base.equals(piece.base());
    if (stored.number() == base.start()) {
      first = piece;
    } else if (piece.breaks()) {
      breaksWith = goesOn() ? piece.start() : breaksWith;
      hasLaterGap = true;
    }
    if (!goesOn()) {
      return;
    }
    if (piece.millis() < untilMillis) {
      if (latestMillis - ClusterClock.TOLERANCE_MILLIS > untilMillis) {
        throw new IOException(
            "the cluster's clock went back from %s to %s, so that time names two moments"
                .formatted(time(latestMillis), time(piece.millis())));
      }
      lastWhole = stored.number();
      complete = false;
    }
    latestMillis = Math.max(latestMillis, piece.millis());
    if (!complete) {
      lastNeeded = stored.number();
      oneSiteMillis = piece.oneSiteMillis() > 0 ? piece.oneSiteMillis() : oneSiteMillis;
      allSitesMillis = piece.allSitesMillis() > 0 ? piece.allSitesMillis() : allSitesMillis;
      complete = allSitesMillis >= untilMillis;
    }
  }

  private void requireExact() throws IOException {
    if (!flaw.isEmpty() && (!complete || !named)) {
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
    } else if (complete) {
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
    }
    long lostMillis = first.start().lostMillis();
    if (untilMillis == END && lostMillis >= listing.bases().getFirst().millis()) {
      throw new IOException(
          "the cluster lost saved writes and went on, so choose: --until %s has those writes, and --until %s has what came since"
              .formatted(time(lostMillis), time(oneSiteMillis)));
    }
  }

  private String before(long millis) {
    return millis > base.millis()
        ? "a moment up to --until " + time(millis) + " can be restored"
        : "no moment since the backup " + base.name() + " can be restored";
  }

  /** Whether the archive is known to have every site's writes up to the moment. */
  boolean hasEverySite() {
    return complete
        || (untilMillis == END && oneSiteMillis - allSitesMillis <= ClusterClock.TOLERANCE_MILLIS);
  }

  /** The piece of the backup's start. */
  Piece first() {
    return Objects.requireNonNull(first);
  }

  static Instant time(long millis) {
    return Instant.ofEpochMilli(millis);
  }
}
