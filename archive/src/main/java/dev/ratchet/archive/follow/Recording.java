package dev.ratchet.archive.follow;

import dev.ratchet.archive.folder.ArchiveFolder;
import dev.ratchet.archive.folder.Base;
import dev.ratchet.archive.folder.Listing;
import dev.ratchet.archive.folder.Piece;
import dev.ratchet.archive.folder.PieceReader;
import dev.ratchet.archive.folder.Start;
import dev.ratchet.archive.folder.StoredPiece;
import dev.ratchet.archive.wire.Heads;
import dev.ratchet.archive.wire.News;
import dev.ratchet.archive.wire.Standing;
import dev.ratchet.model.Change;
import dev.ratchet.model.ChangeBlock;
import dev.ratchet.replication.identity.ClusterClock;
import dev.ratchet.replication.record.Control;
import dev.ratchet.replication.record.PackedChanges;
import dev.ratchet.replication.record.Position;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What the archive holds, and the piece that it is filling. Changes may come from several servers
 * at once: each gives its journal in order, so their union has no effect before its cause. Any
 * thread.
 */
public final class Recording {
  private static final int PIECE_WEIGHT = 16 << 20;

  /** A start, with the number and the heads of its piece. */
  public record Started(long number, Start start, List<Position> heads) {}

  private final ArchiveFolder folder;
  private final BitSet pools = new BitSet();
  private final Map<String, Long> bySite = new HashMap<>();
  private Heads heads = new Heads(List.of());
  private @Nullable Started started;
  private @Nullable Base base;
  private boolean restorable;
  private String flaw = "";

  /** Rises when the heads begin anew, which outdates every place in a server's journal. */
  private long line;

  private long taken;
  private long changeBytes;
  private long millis;
  private long inStepMillis;
  private boolean wentBack;
  private @Nullable IOException failure;

  private final List<PackedChanges> changes = new ArrayList<>();
  private final BitSet claimed = new BitSet();
  private Heads moved = new Heads(List.of());
  private long weight;
  private long oneSiteMillis;
  private long allSitesMillis;

  /** Goes on from what the folder has, by its pieces' heads, which need no key. */
  public Recording(ArchiveFolder folder) throws IOException {
    this.folder = folder;
    dropUnfinishedBackup(folder);
    Listing listing = folder.list();
    long first =
        !listing.bases().isEmpty()
            ? listing.bases().getLast().start()
            : listing.files().isEmpty() ? 1 : listing.files().getFirst().first();
    try (PieceReader pieces = new PieceReader(listing, first)) {
      while (pieces.hasNext()) {
        try {
          resume(pieces.next(), listing);
          var _ = pieces.body();
        } catch (PieceReader.Flaw e) {
          flaw = String.valueOf(e.getMessage());
        }
      }
    }
  }

  private static void dropUnfinishedBackup(ArchiveFolder folder) throws IOException {
    Listing listing = folder.list();
    try {
      if (!listing.bases().isEmpty() && !listing.isFinished(listing.bases().getLast())) {
        folder.delete(listing.bases().getLast());
      }
    } catch (PieceReader.Flaw unknown) {
      // It stays, and the archive begins anew.
    }
  }

  private void resume(StoredPiece stored, Listing listing) {
    Piece piece = stored.piece();
    if (piece.start() instanceof Start start) {
      note(stored.number(), start, piece.heads());
    }
    changeBytes += stored.bodyBytes();
    heads.raise(piece.heads());
    pools.or(piece.pools());
    millis = piece.millis();
    inStepMillis = piece.allSitesMillis() > 0 ? piece.allSitesMillis() : inStepMillis;
    if (piece.base() instanceof Base named) {
      if (listing.bases().contains(named)) {
        base = named;
        restorable = true;
      } else {
        flaw = listing.folder().resolve(named.name()) + " is missing or damaged";
      }
    }
    folder.goOnFrom(stored);
  }

  private void note(long number, Start start, List<Position> all) {
    started = new Started(number, start, all);
    base = null;
    changeBytes = 0;
    if (start.cause().breaks()) {
      heads = new Heads(all);
      bySite.clear();
      restorable = false;
      flaw = "";
      line++;
    }
  }

  /** Begins with what that server holds, whatever the archive had. A backup must follow. */
  public synchronized void beginAnew(Start.Cause cause, Standing server) throws IOException {
    seal();
    long lost =
        cause == Start.Cause.LOSS
            ? inStepMillis
            : started == null || cause == Start.Cause.NEW_TIMELINE ? 0 : started.start.lostMillis();
    millis = server.millis();
    pools.or(server.pools());
    start(
        new Start(
            cause,
            server.cluster(),
            server.timeline(),
            lost,
            cause == Start.Cause.NEW_TIMELINE ? 0 : millis),
        server.heads());
  }

  /** Marks the place for the next backup. */
  public synchronized void startNextBackup(Start.Cause cause) throws IOException {
    seal();
    Start last = Objects.requireNonNull(started).start;
    start(
        new Start(cause, last.cluster(), last.timeline(), last.lostMillis(), last.gapMillis()),
        heads.all());
  }

  private void start(Start start, List<Position> all) throws IOException {
    note(add(new Piece(millis, 0, 0, all, pools, start, null), List.of()), start, all);
    wentBack = false;
  }

  /** Returns false, and deletes the backup, if the archive has begun anew meanwhile. */
  public synchronized boolean finish(Base backup) throws IOException {
    if (started == null || started.number != backup.start()) {
      folder.delete(backup);
      return false;
    }
    millis = Math.max(millis, backup.millis());
    seal(backup);
    base = backup;
    restorable = true;
    return true;
  }

  /** Takes changes that were saved by that time, and returns how many were new. */
  public synchronized int take(long ofLine, ChangeBlock block, long savedMillis)
      throws IOException {
    hear(ofLine, savedMillis);
    PackedChanges fresh =
        heads.take(
            block instanceof PackedChanges packed ? packed : PackedChanges.of(block.changes()));
    if (fresh == null) {
      return 0;
    }
    taken += fresh.count();
    changes.add(fresh);
    changeBytes += fresh.packedBytes();
    moved.raise(fresh.heads());
    for (Change control : fresh.controls()) {
      if (Control.decode(control.payload()) instanceof Control.Claim claim) {
        claim.pools().forEach(claimed::set);
      }
    }
    weight += fresh.weight();
    if (weight >= PIECE_WEIGHT) {
      seal();
    }
    return fresh.count();
  }

  /** A server of that site has given its journal up to the goal. */
  public synchronized void reached(long ofLine, String site, News.Goal goal, long nowMillis)
      throws IOException {
    hear(ofLine, nowMillis);
    (goal.everySite() ? goal.sites() : List.of(site))
        .forEach(each -> bySite.put(each, goal.millis()));
    oneSiteMillis = goal.millis();
    allSitesMillis =
        goal.sites().stream().mapToLong(each -> bySite.getOrDefault(each, 0L)).min().orElse(0);
  }

  private void hear(long ofLine, long nowMillis) throws IOException {
    if (ofLine != line) {
      throw new IOException("the archive has begun anew");
    }
    wentBack |= nowMillis < millis - ClusterClock.TOLERANCE_MILLIS;
    // The pieces so far keep their own times.
    millis = changes.isEmpty() ? nowMillis : Math.max(millis, nowMillis);
  }

  /** Writes the piece that is being filled, if it has any news. */
  public synchronized void seal() throws IOException {
    if (failure != null || !changes.isEmpty() || oneSiteMillis > 0) {
      seal(null);
    }
  }

  private void seal(@Nullable Base finished) throws IOException {
    add(
        new Piece(millis, oneSiteMillis, allSitesMillis, moved.all(), claimed, null, finished),
        changes);
    inStepMillis = allSitesMillis > 0 ? allSitesMillis : inStepMillis;
    pools.or(claimed);
    claimed.clear();
    changes.clear();
    moved = new Heads(List.of());
    weight = 0;
    oneSiteMillis = 0;
    allSitesMillis = 0;
  }

  /** After a failure nothing more is written, since it is not known what the folder has. */
  private long add(Piece piece, List<PackedChanges> body) throws IOException {
    if (failure == null) {
      try {
        return folder.add(piece, body);
      } catch (IOException e) {
        failure = e;
      }
    }
    throw failure;
  }

  /** Deletes what no restore to that time or a later one needs. */
  public synchronized void dropBefore(long oldestMillis, long nowMillis) throws IOException {
    folder.dropBefore(oldestMillis, nowMillis);
  }

  public synchronized boolean holds(List<Position> lastChanges) {
    return heads.hold(lastChanges);
  }

  public synchronized List<Position> heads() {
    return heads.all();
  }

  /** All that it has seen claimed. */
  public synchronized BitSet pools() {
    BitSet all = (BitSet) pools.clone();
    all.or(claimed);
    return all;
  }

  public synchronized long line() {
    return line;
  }

  /** The last start, or null in a new archive. */
  public synchronized @Nullable Started started() {
    return started;
  }

  /** The last start's backup, or null while it is owed. */
  public synchronized @Nullable Base base() {
    return base;
  }

  /** How many changes this process has taken. */
  public synchronized long taken() {
    return taken;
  }

  /** The size of the changes since the last start. */
  public synchronized long changeBytes() {
    return changeBytes;
  }

  /** Whether the newest changes have a backup to be applied to. */
  public synchronized boolean isRestorable() {
    return restorable && flaw.isEmpty();
  }

  /** Why the files cannot be continued, or empty. */
  public synchronized String flaw() {
    return flaw;
  }

  /** The cluster's time, as last heard. */
  public synchronized long millis() {
    return millis;
  }

  /** Whether that has gone back since the last start, so that some times name two moments. */
  public synchronized boolean timeWentBack() {
    return wentBack;
  }

  /** When the files last had every site's writes. */
  public synchronized long inStepMillis() {
    return inStepMillis;
  }
}
