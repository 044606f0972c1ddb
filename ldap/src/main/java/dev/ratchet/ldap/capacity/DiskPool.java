package dev.ratchet.ldap.capacity;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.supplyAsync;
import static java.util.concurrent.TimeUnit.MINUTES;

import dev.ratchet.model.RequestStage;
import dev.ratchet.store.ReadLimit;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedTransferQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.function.Supplier;

/**
 * The threads that wait for the disk, so that the network threads need not. A small request is
 * tried in memory, then here, and on the {@link SearchPool} if it meets a large record.
 */
public final class DiskPool implements Executor {
  /** Enough for 30,000 reads a second from a network disk that takes 2 ms for each. */
  private static final int THREADS = 64;

  private final ThreadPoolExecutor threads =
      new ThreadPoolExecutor(
          THREADS,
          THREADS,
          1,
          MINUTES,
          // Each read wakes its own thread. A queue with locks has each woken thread wake the next.
          new LinkedTransferQueue<>(),
          Thread.ofPlatform().name("ldap-disk-", 0).daemon().factory());
  private final Executor forLargeRecords;

  private final DiskWatch watch;

  public DiskPool(DiskWatch watch, Executor forLargeRecords) {
    this.watch = watch;
    this.forLargeRecords = forLargeRecords;
    threads.allowCoreThreadTimeOut(true);
  }

  /** For reads that may be begun again. The result is complete already if memory sufficed. */
  public <T> CompletableFuture<T> read(Timeline timeline, Supplier<T> reads) {
    try {
      return completedFuture(watch.read(watch.forNetworkThreads(), reads::get));
    } catch (ReadLimit.Exceeded e) {
      timeline.enter(RequestStage.DISK_QUEUE);
      return completedFuture(reads).thenComposeAsync(same -> readFromDisk(timeline, same), this);
    }
  }

  /** Starts work that must not be repeated, once {@code reads} have fetched what it will need. */
  public <T> CompletableFuture<T> startAfter(
      Timeline timeline, Runnable reads, Supplier<CompletableFuture<T>> work) {
    return read(
            timeline,
            () -> {
              reads.run();
              return true;
            })
        .thenCompose(_ -> work.get());
  }

  private <T> CompletableFuture<T> readFromDisk(Timeline timeline, Supplier<T> reads) {
    timeline.enter(RequestStage.DISK);
    try {
      T result = watch.read(ReadLimit.SMALL_RECORDS, reads::get);
      timeline.enter(RequestStage.WORK);
      return completedFuture(result);
    } catch (ReadLimit.Exceeded e) {
      timeline.enter(RequestStage.SEARCH_QUEUE);
      return supplyAsync(
          () -> {
            timeline.enter(RequestStage.WORK);
            return reads.get();
          },
          forLargeRecords);
    }
  }

  @Override
  public void execute(Runnable work) {
    threads.execute(() -> {
      work.run();
      watch.look();
    });
  }

  /** Returns once no read is running or waiting. */
  public void close() {
    threads.close();
  }
}
