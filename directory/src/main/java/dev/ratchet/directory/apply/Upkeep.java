package dev.ratchet.directory.apply;

import dev.ratchet.directory.StoreClosedException;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;

/** The store's background threads. They end by themselves once it is closed. */
public final class Upkeep implements AutoCloseable {
  private static final Duration TICK = Duration.ofMillis(250);

  /** Changes gather for this long, so that a busy entry is tidied once for many of them. */
  private static final Duration TIDY_INTERVAL = Duration.ofSeconds(5);

  private static final Duration PAUSE_AFTER_FAILURE = Duration.ofSeconds(10);

  /** Above this many untidied changes the janitor takes half a core, and not a fifth. */
  private static final long LARGE_BACKLOG = 5_000_000;

  private final Shown shown;
  private final Janitor janitor;
  private final IndexBuilder builder;
  private final CountDownLatch closed = new CountDownLatch(1);
  private final AtomicBoolean serving = new AtomicBoolean();
  private long nextRoundNanos;

  public Upkeep(Shown shown, Flusher flusher, Janitor janitor) {
    this.shown = shown;
    this.janitor = janitor;
    builder = new IndexBuilder(shown);
    repeat("store-flush", flusher::flushIfDue);
  }

  /** Starts the work that a catch-up should not have to share its cores with. */
  public void serving() {
    if (serving.compareAndSet(false, true)) {
      nextRoundNanos = System.nanoTime() + TIDY_INTERVAL.toNanos();
      repeat("store-tidy", this::tidyIfDue);
      repeat("store-index", () -> builder.build(new Pace(1)));
    }
  }

  private void tidyIfDue() {
    janitor.tidyLongRecords();
    if (System.nanoTime() - nextRoundNanos >= 0) {
      boolean more =
          janitor.round(new Pace(shown.log().backlog(shown.appliedUsn()) > LARGE_BACKLOG ? 1 : 4));
      nextRoundNanos = System.nanoTime() + (more ? 0 : TIDY_INTERVAL.toNanos());
    }
  }

  /** Does all outstanding work now, at full speed. */
  public void catchUp() {
    builder.build(new Pace(0));
    for (boolean more = true; more; ) {
      more = janitor.round(new Pace(0));
    }
  }

  private void repeat(String name, Runnable task) {
    Thread.ofPlatform()
        .name(name)
        .daemon()
        .start(() -> {
          try {
            for (Duration wait = TICK; !closed.await(wait.toMillis(), TimeUnit.MILLISECONDS); ) {
              wait = attempt(name, task) ? TICK : PAUSE_AFTER_FAILURE;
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
