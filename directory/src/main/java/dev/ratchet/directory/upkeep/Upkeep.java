package dev.ratchet.directory.upkeep;

import dev.ratchet.directory.published.PublishedState;
import dev.ratchet.directory.storage.LevelShape;
import dev.ratchet.directory.storage.StoreClosedException;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;

/** The store's background threads. They end by themselves once it is closed. */
public final class Upkeep implements AutoCloseable {
  private static final Duration TICK = Duration.ofMillis(250);

  private static final Duration TIDY_INTERVAL = Duration.ofSeconds(5);

  /**
   * With more changes than these in one interval, tidying waits for a lull, or for a backlog that
   * lets it tidy a busy entry once for many changes and read neighbours together.
   */
  private static final long LULL_CHANGES = 2_500;

  private static final Duration GRAM_INTERVAL = Duration.ofSeconds(5);

  /** Each may have to wait for a large batch of changes, and more values come with that. */
  private static final int MAX_GRAM_SLICES = 200;

  private static final Duration PAUSE_AFTER_FAILURE = Duration.ofSeconds(10);

  /** Eleven minutes at 3,000 changes a second, and about 300 MB of files. */
  private static final long BACKLOG = 2_000_000;

  /** A large round reads most of the files, so a larger store waits for more changes than those. */
  private static final long ENTRIES_A_CHANGE = 10;

  private static final long ENTRIES_A_CHANGE_IN_A_FLOOD = 4;

  private final PublishedState published;
  private final Janitor janitor;
  private final IndexBuilder builder;
  private final Compacting compacting;
  private final CountDownLatch closed = new CountDownLatch(1);
  private final AtomicBoolean serving = new AtomicBoolean();
  private final long cacheBytes;
  private long nextRoundNanos;
  private long usnAtLastInterval;

  public Upkeep(PublishedState published, Flusher flusher, Janitor janitor, long cacheBytes) {
    this.cacheBytes = cacheBytes;
    this.published = published;
    this.janitor = janitor;
    builder = new IndexBuilder(published);
    compacting = new Compacting(published);
    repeat(
        "store-flush",
        TICK,
        () -> {
          compacting.review(serving.get(), System.nanoTime());
          flusher.flushIfDue(serving.get());
        });
    repeat("store-grams", GRAM_INTERVAL, this::moveGrams);
  }

  /** Starts the work that a catch-up should not have to share its cores with. */
  public void serving() {
    if (serving.compareAndSet(false, true)) {
      nextRoundNanos = System.nanoTime() + TIDY_INTERVAL.toNanos();
      usnAtLastInterval = published.appliedUsn();
      repeat("store-tidy", TICK, this::tidyIfDue);
      repeat("store-lists", TICK, published.memberLists()::keepUp);
      repeat("store-index", TICK, () -> builder.build(new Pace(1)));
      CacheWarmer.start(published, cacheBytes);
    }
  }

  /** In a catch-up all at once: while any are in the write buffer, each new file forces a flush. */
  private void moveGrams() {
    published.recentValues().moveToIndex(published::write, serving.get() ? MAX_GRAM_SLICES : 1);
  }

  private void tidyIfDue() {
    janitor.tidyLongRecords();
    if (System.nanoTime() - nextRoundNanos >= 0) {
      long backlog = published.log().backlog(published.appliedUsn());
      boolean lull = published.appliedUsn() - usnAtLastInterval <= LULL_CHANGES;
      boolean flood = !lull && compacting.shape() == LevelShape.FLOOD;
      long more = published.entries() / (flood ? ENTRIES_A_CHANGE_IN_A_FLOOD : ENTRIES_A_CHANGE);
      if (lull || backlog > BACKLOG + more) {
        Pace pace = new Pace(0);
        long before = published.clientChanges();
        janitor.round(
            flood,
            (bytes, paid) ->
                pace.rest(
                    TidyingPace.rest(
                        backlog, paid, published.clientChanges() - before, published.isDraining()),
                    TidyingPace.leastNanos(bytes)));
      }
      usnAtLastInterval = published.appliedUsn();
      nextRoundNanos = System.nanoTime() + TIDY_INTERVAL.toNanos();
    }
  }

  /** Does all outstanding work now, at full speed. */
  public void catchUp() {
    builder.build(new Pace(0));
    published.memberLists().keepUp();
    janitor.tidyLongRecords();
    moveGrams();
    for (boolean more = true; more; ) {
      more = janitor.round(false, (_, _) -> {});
    }
  }

  private void repeat(String name, Duration interval, Runnable task) {
    Thread.ofPlatform()
        .name(name)
        .daemon()
        .start(() -> {
          try {
            for (Duration wait = interval;
                !closed.await(wait.toMillis(), TimeUnit.MILLISECONDS); ) {
              wait = attempt(name, task) ? interval : PAUSE_AFTER_FAILURE;
            }
          } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
          }
        });
  }

  private static boolean attempt(String name, Runnable task) {
    try {
      task.run();
      return true;
    } catch (StoreClosedException e) {
      return false;
    } catch (RuntimeException e) {
      System.getLogger("dev.ratchet.directory")
          .log(System.Logger.Level.WARNING, name + " failed and will try again", e);
      return false;
    }
  }

  @Override
  public void close() {
    closed.countDown();
  }
}
