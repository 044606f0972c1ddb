package dev.ratchet.admin;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Function;
import java.util.function.ToIntFunction;

/**
 * Makes a list of writes in order, except that neighbours of one rank wait for their disks
 * together.
 */
final class Waves {
  /** The rank of a write that may depend on any earlier one. */
  static final int ALONE = -1;

  private static final int MAX_AT_ONCE = 64;

  private Waves() {}

  static <T, R> List<R> run(List<T> items, ToIntFunction<T> rankOf, Function<T, R> write) {
    List<CompletableFuture<R>> results = new ArrayList<>();
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      int waveStart = 0;
      int waveRank = ALONE;
      for (T item : items) {
        int rank = rankOf.applyAsInt(item);
        if (rank == ALONE || rank != waveRank || results.size() - waveStart == MAX_AT_ONCE) {
          results.subList(waveStart, results.size()).forEach(Replicas::awaitWrite);
          waveStart = results.size();
          waveRank = rank;
        }
        results.add(CompletableFuture.supplyAsync(() -> write.apply(item), threads));
      }
      return results.stream().map(Replicas::awaitWrite).toList();
    }
  }
}
