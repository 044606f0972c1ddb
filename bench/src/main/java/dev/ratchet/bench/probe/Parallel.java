package dev.ratchet.bench.probe;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Does blocking work on many servers at once. */
public final class Parallel {
  /** Work on one item. */
  public interface Work<T, R> {
    R on(T item) throws Exception;
  }

  private Parallel() {}

  public static <T, R> List<R> map(List<T> items, Work<T, R> work) {
    return map(items, Math.max(1, items.size()), work);
  }

  /** Results are in the items' order. A failure is thrown once all work has ended. */
  public static <T, R> List<R> map(List<T> items, int threads, Work<T, R> work) {
    try (ExecutorService pool = Executors.newFixedThreadPool(threads)) {
      return items.stream()
          .map(item -> CompletableFuture.supplyAsync(() -> unchecked(work, item), pool))
          .toList()
          .stream()
          .map(Parallel::await)
          .toList();
    }
  }

  /** Begins work on one item, on a thread of its own. */
  public static <T, R> CompletableFuture<R> begin(T item, Work<T, R> work) {
    return CompletableFuture.supplyAsync(() -> unchecked(work, item), Thread.ofPlatform()::start);
  }

  public static <R> R await(CompletableFuture<R> begun) {
    try {
      return begun.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }

  private static <T, R> R unchecked(Work<T, R> work, T item) {
    try {
      return work.on(item);
    } catch (Exception e) {
      throw new IllegalStateException(item + ": " + e.getMessage(), e);
    }
  }
}
