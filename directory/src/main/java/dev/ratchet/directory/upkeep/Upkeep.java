package dev.ratchet.directory.upkeep;

import dev.ratchet.directory.apply.LayerExchange;
import dev.ratchet.directory.published.PublishedState;
import dev.ratchet.platform.Chores;
import dev.ratchet.platform.Periodic;
import dev.ratchet.store.LevelShape;
import dev.ratchet.store.StoreClosedException;
import dev.ratchet.store.StoreSettings;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongPredicate;

/** The store's background threads. They end by themselves once it is closed. */
public final class Upkeep implements AutoCloseable {
  private static final Duration TICK = Duration.ofMillis(250);

  private static final Duration REVIEW_INTERVAL = Duration.ofSeconds(5);

  /**
   * With more changes than these in one interval, folding waits for a lull, or for a backlog that
   * lets it write a busy entry once for many changes and read neighbours together.
   */
  private static final long LULL_CHANGES = 2_500;

  private static final Duration PAUSE_AFTER_FAILURE = Duration.ofSeconds(10);

  /** Eleven minutes at 3,000 changes a second. */
  private static final long BACKLOG = 2_000_000;

  /** A large fold reads most of the base, so a larger store waits for more changes than those. */
  private static final long ENTRIES_A_CHANGE = 10;

  private static final long ENTRIES_A_CHANGE_IN_A_FLOOD = 1;

  /** Before it serves, a store merges only once it has made so many layers itself. */
  private static final int MAX_LAYERS_IN_CATCH_UP = 48;

  /** Merges up to this size keep the layers few, and never rest. */
  private static final long NEW_BYTES = 2 * Tiers.SMALL_BYTES;

  /** Many layers make every request dearer, so clients would never leave the time to merge them. */
  private static final double LEAST_CORES_AMONG_MANY = 0.5;

  private static final Duration STRIP_INTERVAL = Duration.ofSeconds(30);

  /** Outside a lull, strips that gain little take a tenth of a core. */
  private static final int RESTS_A_STRIP = 9;

  private final PublishedState published;
  private final LayerUpkeep layers;
  private final IndexBuilder builder;
  private final Compacting compacting;
  private final SpareTime spare = new SpareTime();
  private final LargeMerges largeMerges;
  private final CountDownLatch closed = new CountDownLatch(1);
  private final AtomicBoolean serving = new AtomicBoolean();
  private final long cacheBytes;

  /** Not in the first seconds of serving, which belong to the first clients and the compiler. */
  private volatile boolean settled;

  private long nextReviewNanos;
  private long usnAtReview;
  private boolean lull;
  private long usnAtStrip;
  private long warmedAtEmptying = -1;

  public Upkeep(PublishedState published, LayerExchange exchange, StoreSettings settings) {
    this.published = published;
    cacheBytes = settings.entryCacheBytes();
    layers = new LayerUpkeep(published, settings);
    builder = new IndexBuilder(published, layers);
    compacting = new Compacting(published);
    largeMerges = new LargeMerges(settings, () -> spare.cores(System.nanoTime()));
    Flusher flusher = new Flusher(published);
    repeat(
        "store-flush",
        TICK,
        () -> {
          compacting.review(serving.get(), System.nanoTime());
          flusher.flushIfDue(serving.get());
          exchange.deleteMounted();
        });
    // A server may need that room before it can serve.
    repeat("store-drop", REVIEW_INTERVAL, layers::dropOldLayers);
    // A large merge takes minutes, and must not let the small layers pile up.
    repeat("store-merge-new", TICK, this::mergeNewIfDue);
    repeat("store-merge-old", TICK, this::mergeOldIfDue);
  }

  /** Starts the work that a catch-up should not have to share its cores with. */
  public void serving() {
    if (serving.compareAndSet(false, true)) {
      nextReviewNanos = System.nanoTime() + REVIEW_INTERVAL.toNanos();
      usnAtReview = published.appliedUsn();
      CompletableFuture.delayedExecutor(REVIEW_INTERVAL.toMillis(), TimeUnit.MILLISECONDS)
          .execute(() -> settled = true);
      repeat("store-fold", TICK, this::foldIfDue);
      repeat("store-strip", STRIP_INTERVAL, this::stripIfChanged);

      repeat("store-new-index", TICK, () -> builder.build(new Pace(1)));
      warmIfEmptied();
      repeat("store-caches", TICK, this::keepCachesUp);
    }
  }

  private void keepCachesUp() {
    published.memberLists().keepUp();
    warmIfEmptied();
  }

  private void warmIfEmptied() {
    if (published.store().timesEmptied() > warmedAtEmptying && !Chores.arePutOff()) {
      warmedAtEmptying = published.store().timesEmptied();
      CacheWarmer.start(published, cacheBytes);
    }
  }

  private boolean mayMerge() {
    return (settled && !Chores.arePutOff()) || layers.madeHere() > MAX_LAYERS_IN_CATCH_UP;
  }

  private void mergeNewIfDue() {
    if (mayMerge()) {
      merge(bytes -> bytes <= NEW_BYTES, () -> {});
    }
  }

  /** The new thread picks and claims its run itself, so one that cannot start leaves no claim. */
  private void mergeOldIfDue() {
    largeMerges.forgetEnded();
    LongPredicate large = bytes -> bytes > NEW_BYTES;
    if (mayMerge() && layers.isMergeDue(large)) {
      largeMerges.startIfRoom(() -> merge(large, inSpareTime()));
    }
  }

  private void merge(LongPredicate wantedBytes, Runnable rest) {
    Pace pace = new Pace(0);
    pace.rest(0, FoldingPace.leastNanos(layers.merge(wantedBytes, rest)));
  }

  /**
   * The rest between two spells of a rewrite that begins now. A close would wait for it, and so
   * ends it.
   */
  private Runnable inSpareTime() {
    Pace pace = new Pace(0, this::sleep);
    return () -> {
      double leastCores = layers.areMany() ? LEAST_CORES_AMONG_MANY : 0;
      pace.rest(spare.restOf(pace, leastCores, System.nanoTime()), 0);
    };
  }

  /** Smaller layers are stripped as they are merged. */
  private void stripIfChanged() {
    long usn = published.appliedUsn();
    if (usn - usnAtStrip > LULL_CHANGES) {
      boolean complete =
          layers.strip(
              Tiers.SMALL_BYTES / 2, inSpareTime(), nanos -> restUntilLull(RESTS_A_STRIP * nanos));
      usnAtStrip = complete ? usn : usnAtStrip;
    }
  }

  private void restUntilLull(long mostNanos) {
    for (long left = mostNanos; left > 0; left -= REVIEW_INTERVAL.toNanos()) {
      long usn = published.appliedUsn();
      sleep(Math.min(left, REVIEW_INTERVAL.toNanos()));
      if (published.appliedUsn() - usn <= LULL_CHANGES) {
        return;
      }
    }
  }

  private void sleep(long nanos) {
    try {
      if (!closed.await(nanos, TimeUnit.NANOSECONDS)) {
        return;
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    throw new StoreClosedException();
  }

  private void foldIfDue() {
    if (Chores.arePutOff()) {
      return;
    }
    layers.shortenRecords();
    if (System.nanoTime() - nextReviewNanos >= 0) {
      lull = published.appliedUsn() - usnAtReview <= LULL_CHANGES;
      usnAtReview = published.appliedUsn();
      nextReviewNanos = System.nanoTime() + REVIEW_INTERVAL.toNanos();
      layers.purgeTombstones();
    }
    // Merged layers have a third less to fold.
    if (!settled || (layers.areMany() && layers.areBeingMerged())) {
      return;
    }
    long backlog = published.appliedUsn() - published.layers().baseUsn();
    boolean flood = compacting.shape() == LevelShape.FLOOD;
    if (lull
        || backlog
            > BACKLOG
                + published.entries() / (flood ? ENTRIES_A_CHANGE_IN_A_FLOOD : ENTRIES_A_CHANGE)) {
      Pace pace = new Pace(0);
      long before = published.clientChanges();
      layers.fold((bytes, paid) ->
          pace.rest(
              FoldingPace.rest(
                  paid,
                  published.clientChanges() - before,
                  published.isDraining(),
                  spare.restOfFold(System.nanoTime())),
              FoldingPace.leastNanos(bytes)));
    }
  }

  /** It falls while a fold is under way, and is 0 only once the base has every change. */
  public long unfoldedChanges() {
    return Math.max(0, published.appliedUsn() - layers.foldedUsn());
  }

  /** Does every merge and strip that is due now, at full speed. */
  public void mergeLayers() {
    for (boolean more = true; more; ) {
      more = layers.merge(_ -> true, () -> {}) > 0;
    }
    var _ = layers.strip(0, () -> {}, _ -> {});
  }

  /** Folds the layers that are sealed, at full speed. {@code step} runs between its writes. */
  public void foldLayers(Runnable step) {
    layers.fold((_, _) -> step.run());
  }

  /** Does all outstanding work now, at full speed. */
  public void catchUp() {
    published.layers().flush();
    foldLayers(() -> {});
    builder.build(new Pace(0));
    published.memberLists().keepUp();
    layers.shortenRecords();
    layers.purgeTombstones();
    layers.dropOldLayers();
  }

  private void repeat(String name, Duration interval, Periodic.Turn turn) {
    Periodic task = new Periodic(name, () -> closed.getCount() == 0, turn);
    Thread.ofPlatform()
        .name(name)
        .daemon()
        .start(() -> {
          try {
            for (Duration wait = interval;
                !closed.await(wait.toMillis(), TimeUnit.MILLISECONDS); ) {
              wait = task.attempt() ? interval : PAUSE_AFTER_FAILURE;
            }
          } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
          }
        });
  }

  @Override
  public void close() {
    closed.countDown();
  }
}
