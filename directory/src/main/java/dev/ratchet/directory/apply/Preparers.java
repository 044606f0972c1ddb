package dev.ratchet.directory.apply;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/**
 * The threads that prepare slices. Until a method is fully compiled it counts its calls, and cores
 * that run it together spend most of their time passing the counter around. So in a new process one
 * thread encodes, and another sorts.
 */
final class Preparers implements AutoCloseable {
  /** About a second's work, by when the optimising compiler has done the hottest methods. */
  private static final long COLD_CHANGES = 300_000;

  /** By this process, whose compiled code outlasts a store. */
  private static final AtomicLong CHANGES = new AtomicLong();

  private final int threads = Math.min(Runtime.getRuntime().availableProcessors(), 8);
  private final ExecutorService lone = pool(1);
  private final ExecutorService all = pool(threads);

  /** How many slices would be encoded at once. */
  int threads() {
    return CHANGES.get() < COLD_CHANGES ? 1 : threads;
  }

  CompletableFuture<Prepared> start(int changes, Supplier<Prepared> encode) {
    return CHANGES.getAndAdd(changes) < COLD_CHANGES
        ? CompletableFuture.supplyAsync(encode, lone).thenApplyAsync(Prepared::sort, all)
        : CompletableFuture.supplyAsync(() -> encode.get().sort(), all);
  }

  /** For other work that the writer can have done beside it. */
  Executor helpers() {
    return all;
  }

  private static ExecutorService pool(int threads) {
    return Executors.newFixedThreadPool(
        threads, Thread.ofPlatform().name("store-prepare-", 0).daemon().factory());
  }

  @Override
  public void close() {
    lone.shutdown();
    all.shutdown();
  }
}
