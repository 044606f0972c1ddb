package dev.ratchet.archive.follow;

import dev.ratchet.archive.folder.ArchiveFolder;
import dev.ratchet.archive.folder.Base;
import dev.ratchet.archive.folder.Encryption;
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
import dev.ratchet.model.RunId;
import dev.ratchet.replication.identity.ClusterClock;
import dev.ratchet.replication.record.Control;
import dev.ratchet.replication.record.PackedChanges;
import dev.ratchet.replication.record.Position;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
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

  /** The same without the core's own records, whose loss is no loss of writes. */
  private Heads writes = new Heads(List.of());

  private Spread spread = new Spread();
  private @Nullable Started started;
  private @Nullable Base base;
  private boolean restorable;
  private String flaw = "";

  /** Rises when the heads begin anew, which outdates every place in a server's journal. */
  private long line;

  private long taken;
  private long changeBytes;
  private long millis;
  private long latestMillis;
  private long inStepMillis;
  private boolean wentBack;
  private @Nullable IOException failure;

  private final List<PackedChanges> changes = new ArrayList<>();
  private final BitSet claimed = new BitSet();
  private Heads moved = new Heads(List.of());
  private Heads written = new Heads(List.of());
  private List<String> unheard = List.of();
  private boolean everySite;
  private long weight;
  private long oneSiteMillis;
  private long allSitesMillis;

  /** Goes on from what the folder has, by its pieces' heads, which need no key. */
  public Recording(ArchiveFolder folder) throws IOException {
    this.folder = folder;
    dropUnfinishedBackup(folder);
    Listing listing = folder.list();
    long first = listing.bases().isEmpty() ? listing.first() : listing.bases().getLast().start();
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
    wentBack |= piece.millis() < millis - ClusterClock.TOLERANCE_MILLIS;
    if (piece.start() instanceof Start start) {
      note(stored.number(), start, piece);
    }
    changeBytes += stored.bodyBytes();
    heads.raise(piece.heads());
    writes.raise(piece.writes());
    spread.resume(piece);
    pools.or(piece.pools());
    millis = piece.millis();
    latestMillis =
        Math.max(latestMillis(), piece.start() instanceof Start start ? start.latestMillis() : 0);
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

  private void note(long number, Start start, Piece piece) {
    started = new Started(number, start, piece.heads());
    base = null;
    changeBytes = 0;
    wentBack = false;
    heads = new Heads(piece.heads());
    writes = new Heads(piece.writes());
    restorable &= !start.cause().breaks() && start.cause() != Start.Cause.NEW_KEY;
    if (start.cause().breaks() || start.cause() == Start.Cause.LOST_RECORDS) {
      spread = new Spread();
      spread.resume(piece);
      line++;
    }
    if (start.cause().breaks()) {
      bySite.clear();
      flaw = "";
    }
  }

  /**
   * Begins with what that server holds, whatever the archive had. A backup must follow. Returns
   * whether the server lacks writes of the archive that no whole restore has given up.
   */
  public synchronized boolean beginAnew(Start.Cause cause, Standing server) throws IOException {
    seal();
    boolean lost =
        started != null
            && started.start.timeline().epoch() == server.timeline().epoch()
            && !new Heads(server.heads()).hold(writes.all());
    latestMillis = latestMillis();
    millis = server.millis();
    pools.or(server.pools());
    long gapMillis = lost || cause != Start.Cause.NEW_TIMELINE ? millis : 0;
    start(
        new Start(
            cause, server.cluster(), server.timeline(), gapMillis, latestMillis(), recipients()),
        server.heads(),
        server.heads(),
        List.of());
    return lost;
  }

  /** Goes on without the core's records that the server lacks, unless it lacks a write too. */
  public synchronized boolean dropLostRecords(Standing server) throws IOException {
    Heads theirs = new Heads(server.heads());
    if (!theirs.hold(writes.all())
        || !server.timeline().equals(Objects.requireNonNull(started).start.timeline())) {
      return false;
    }
    seal();
    start(
        next(Start.Cause.LOST_RECORDS),
        theirs.limit(heads.all()),
        writes.all(),
        theirs.limit(spread.common()));
    return true;
  }

  /** Marks the place for the next backup. */
  public synchronized void startNextBackup(Start.Cause cause) throws IOException {
    seal();
    start(next(cause), heads.all(), writes.all(), spread.common());
  }

  /** Encrypts to those keys from now on. */
  public synchronized void encryptWith(Encryption next) throws IOException {
    if (!next.recipients().equals(recipients())) {
      seal();
      folder.encryptWith(next);
      followKey();
    }
  }

  /** No secret key could restore anything from a backup and changes that are for different ones. */
  public synchronized void followKey() throws IOException {
    if (started != null && flaw.isEmpty() && !started.start.recipients().equals(recipients())) {
      startNextBackup(Start.Cause.NEW_KEY);
    }
  }

  private String recipients() {
    return folder.encryption() instanceof Encryption keys ? keys.recipients() : "";
  }

  private Start next(Start.Cause cause) {
    Start last = Objects.requireNonNull(started).start;
    return new Start(
        cause, last.cluster(), last.timeline(), last.gapMillis(), latestMillis(), recipients());
  }

  private void start(
      Start start, List<Position> all, List<Position> lastWrites, List<Position> common)
      throws IOException {
    Piece piece = new Piece(millis, 0, 0, List.of(), all, lastWrites, common, pools, start, null);
    note(add(piece, List.of()), start, piece);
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

  /**
   * Notes the time of an answer, before its changes are taken. One that is only late is no earlier
   * than {@code askedMillis}, which is what {@link #millis} was when it was asked for.
   */
  public synchronized void hear(long ofLine, long askedMillis, long nowMillis) throws IOException {
    requireLine(ofLine);
    if (nowMillis < Math.min(askedMillis, millis) - ClusterClock.TOLERANCE_MILLIS) {
      seal();
      bySite.clear();
      wentBack = true;
      latestMillis = latestMillis();
      millis = nowMillis;
    } else if (askedMillis <= millis) {
      millis = Math.max(millis, nowMillis);
    }
  }

  /** Returns how many of the changes were new. */
  public synchronized int take(long ofLine, ChangeBlock block) throws IOException {
    requireLine(ofLine);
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
    List<Position> lastWrites = lastWrites(fresh);
    writes.raise(lastWrites);
    written.raise(lastWrites);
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

  /** From the block's head, which has the core's records. */
  private static List<Position> lastWrites(PackedChanges block) {
    Map<RunId, Long> last = new HashMap<>();
    block.spans().stream()
        .filter(span -> span.writes() > 0)
        .forEach(span -> last.put(span.origin(), span.lastUsn()));
    for (Change control : block.controls().reversed()) {
      last.replace(control.origin(), control.originUsn(), control.previousUsn());
    }
    return last.entrySet().stream().map(it -> new Position(it.getKey(), it.getValue())).toList();
  }

  /** A server of that site has given its journal up to the goal. */
  public synchronized void reached(long ofLine, String site, News.Goal goal) throws IOException {
    requireLine(ofLine);
    if (goal.millis() > millis + ClusterClock.TOLERANCE_MILLIS) {
      // It is from before the clock went back.
      return;
    }
    (goal.everySite() ? goal.sites() : List.of(site))
        .forEach(each -> bySite.merge(each, goal.millis(), Math::max));
    everySite |= goal.everySite();
    oneSiteMillis = Collections.max(bySite.values());
    allSitesMillis = goal.sites().stream().mapToLong(this::heardMillis).min().orElse(0);
    unheard =
        goal.sites().stream()
            .filter(each -> heardMillis(each) < oneSiteMillis - ClusterClock.TOLERANCE_MILLIS)
            .toList();
  }

  private long heardMillis(String site) {
    return bySite.getOrDefault(site, 0L);
  }

  private void requireLine(long ofLine) throws IOException {
    if (ofLine != line) {
      throw new IOException("the archive has begun anew");
    }
  }

  /** Writes the piece that is being filled, if it has any news. */
  public synchronized void seal() throws IOException {
    if (failure != null || !changes.isEmpty() || oneSiteMillis > 0) {
      seal(null);
    }
  }

  private void seal(@Nullable Base finished) throws IOException {
    add(
        new Piece(
            millis,
            oneSiteMillis,
            allSitesMillis,
            unheard,
            moved.all(),
            written.all(),
            spread.pass(moved.all(), everySite),
            claimed,
            null,
            finished),
        changes);
    inStepMillis = allSitesMillis > 0 ? allSitesMillis : inStepMillis;
    pools.or(claimed);
    claimed.clear();
    changes.clear();
    moved = new Heads(List.of());
    written = new Heads(List.of());
    everySite = false;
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

  /** What every site has held. */
  public synchronized List<Position> common() {
    return spread.common();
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

  /** The latest that it has ever been. The cluster's mark of the archive only rises too. */
  public synchronized long latestMillis() {
    return Math.max(latestMillis, millis);
  }

  Path path() {
    return folder.path();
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
