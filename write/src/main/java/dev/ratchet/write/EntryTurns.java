package dev.ratchet.write;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Lines up the edits of an entry with many values. Each is slow to plan and outdates the plans of
 * the others, so side by side most of a burst would be planned again until it ran out of time.
 */
final class EntryTurns {
  private final Map<Long, CompletableFuture<?>> lastResults = new ConcurrentHashMap<>();

  /** Runs {@code start} once the entry's earlier edits have their results. */
  void take(long id, CompletableFuture<?> result, Runnable start) {
    CompletableFuture<?> earlier = lastResults.put(id, result);
    var _ = result.thenRun(() -> lastResults.remove(id, result));
    if (earlier == null) {
      start.run();
    } else {
      var _ = earlier.thenRunAsync(start);
    }
  }
}
