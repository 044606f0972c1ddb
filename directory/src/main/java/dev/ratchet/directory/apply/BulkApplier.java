package dev.ratchet.directory.apply;

import dev.ratchet.directory.published.PublishedState;
import dev.ratchet.directory.storage.StoreClosedException;
import dev.ratchet.model.ChangeBlock;
import dev.ratchet.model.Invariant;
import java.lang.ref.WeakReference;
import java.time.InstantSource;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The bulk path: applies a backlog as table files, past the write buffer and the cache, one {@link
 * BulkRound} at a time. The next round is sorted while one is encoded and the one before moves in.
 * A round that turns out too large for the heap is applied in halves, and at last by the live path.
 */
public final class BulkApplier implements AutoCloseable {
  /** The steps of a round, in terms of a crash between them. */
  public enum Step {
    BUILT,
    NAMES_STORED,
    INDEX_STORED,
    ENTRIES_STORED
  }

  /** A round of small changes ends by their count, as if each had this many bytes. */
  private static final int LEAST_CHANGE_BYTES = 128;

  /** Large changes are not compressed, and a round copies them several times. */
  private static final int LARGE_CHANGE_BYTES = 8 << 10;

  private static final int COPIES_OF_LARGE_CHANGES = 4;

  /** A round of fewer changes that does not fit is not worth halving. */
  private static final int FEW_CHANGES = 10_000;

  /** Each makes a file in each round. */
  private static final int MAX_CORES = 16;

  /** These keep the cores busy while files are synced. */
  private static final int SPARE_WORKERS = 2;

  /**
   * Code that is not yet optimised counts its calls, and cores fight over those counters: six
   * workers need three times the CPU of one, and end no sooner. So workers join as the work grows.
   * See journal/minute-behind.md.
   */
  private static final int FIRST_WORKERS = 2;

  private static final int CHANGES_A_WORKER = 100_000;

  private static final CompletableFuture<?> NOW = CompletableFuture.completedFuture(true);

  final PublishedState published;

  final Committer committer;
  final LiveApplier live;
  final InstantSource clock;
  private final long roundBytes;
  final int cores = Math.min(Runtime.getRuntime().availableProcessors(), MAX_CORES);
  private final StoreWorkers workers = new StoreWorkers("store-bulk-", FIRST_WORKERS);
  private final AtomicLong changesTaken = new AtomicLong();

  private @Nullable BulkRound filling;
  private long fillingBytes;
  private CompletableFuture<Long> fillingApplied = new CompletableFuture<>();
  private CompletableFuture<?> lastApplied = NOW;

  /** Completes when the heap has room for the next round. */
  private CompletableFuture<?> room = NOW;

  /** It lasts as long as any round does. */
  private volatile WeakReference<SpareItems> spareItems = new WeakReference<>(null);

  volatile Consumer<Step> observer = _ -> {};

  BulkApplier(
      PublishedState published,
      Committer committer,
      LiveApplier live,
      InstantSource clock,
      long roundBytes) {
    this.live = live;
    this.published = published;
    this.committer = committer;
    this.clock = clock;
    this.roundBytes = roundBytes;
  }

  /** The weight of the changes, given and not yet applied, that keeps every core busy. */
  public long window() {
    return 2 * roundBytes + roundBytes / 8;
  }

  /** The blocks of one round share a future, which gives its last USN once every read sees it. */
  public synchronized CompletableFuture<Long> add(long firstUsn, ChangeBlock block) {
    if (filling == null) {
      filling = newRound(firstUsn, place -> firstUsn + place, workers, room);
    }
    Invariant.check(firstUsn == filling.lastUsn() + 1, "blocks are consecutive");
    staffFor(block);
    filling.add(block);
    boolean large = block.weight() / LARGE_CHANGE_BYTES >= block.count();
    fillingBytes += (long) block.weight() * (large ? COPIES_OF_LARGE_CHANGES : 1);
    CompletableFuture<Long> applied = fillingApplied;
    if (fillingBytes >= roundBytes
        || filling.lastUsn() - filling.firstUsn >= roundBytes / LEAST_CHANGE_BYTES) {
      endRound();
    }
    return applied;
  }

  /** Applies the blocks so far, before any batch or block that is given later. */
  @SuppressWarnings("FutureReturnValueIgnored") // Both outcomes reach the round's own future.
  public synchronized void endRound() {
    if (!(filling instanceof BulkRound round)) {
      return;
    }
    CompletableFuture<Long> applied = fillingApplied;
    filling = null;
    fillingBytes = 0;
    fillingApplied = new CompletableFuture<>();
    CompletableFuture<Boolean> begun = new CompletableFuture<>();
    var built = round.build(published, clock, () -> begun.complete(true));
    room = CompletableFuture.allOf(begun, lastApplied);
    lastApplied = applied;
    try {
      applied.completeAsync(() -> commit(round, built), published.writer);
    } catch (RejectedExecutionException e) {
      applied.completeExceptionally(new StoreClosedException());
    }
  }

  /** The observer runs on the writer, and ends the round there by throwing. */
  public void observe(Consumer<Step> steps) {
    observer = steps;
  }

  BulkRound newRound(
      long firstUsn, LongUnaryOperator usnAt, Executor threads, CompletableFuture<?> start) {
    SpareItems spare = Objects.requireNonNullElseGet(spareItems.get(), SpareItems::new);
    spareItems = new WeakReference<>(spare);
    return new BulkRound(firstUsn, usnAt, roundBytes, threads, cores, spare, start);
  }

  /** For the writer: applies the blocks as one round, there and then. */
  long applyNow(long firstUsn, List<ChangeBlock> blocks) {
    BulkRound round = newRound(firstUsn, place -> firstUsn + place, workers, NOW);
    blocks.forEach(this::staffFor);
    blocks.forEach(round::add);
    return commit(round, round.build(published, clock, () -> {}));
  }

  private void staffFor(ChangeBlock block) {
    long worthwhile = changesTaken.addAndGet(block.count()) / CHANGES_A_WORKER;
    workers.growTo((int) Math.min(worthwhile, cores + SPARE_WORKERS));
  }

  private long commit(BulkRound round, CompletableFuture<BulkRound.Tables> built) {
    committer.requireNext(round.firstUsn);
    RoundFiles files = new RoundFiles(this, built.join());
    if (!files.fitHeap()) {
      files.discard();
      return applyInParts(round);
    } else if (!files.fitCatalog()) {
      files.discard();
      return applyNow(round.firstUsn, round.blocks);
    }
    files.moveIn(round.firstUsn, round.lastUsn());
    return round.lastUsn();
  }

  private long applyInParts(BulkRound round) {
    List<ChangeBlock> blocks = round.blocks;
    if (blocks.size() > 1 && round.lastUsn() - round.firstUsn >= FEW_CHANGES) {
      long halfway = applyNow(round.firstUsn, blocks.subList(0, blocks.size() / 2));
      return applyNow(halfway + 1, blocks.subList(blocks.size() / 2, blocks.size()));
    }
    long usn = round.firstUsn;
    for (ChangeBlock block : blocks) {
      live.applyNow(usn, block.changes());
      usn += block.count();
    }
    return round.lastUsn();
  }

  @Override
  public void close() {
    workers.close();
  }
}
