package dev.ratchet.write;

import dev.ratchet.model.Change;
import dev.ratchet.model.Stamp;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The owner's writes whose clients wait for their intents. No version can order a plain write after
 * one that takes its name or deletes its entry, so it waits for the outcome.
 *
 * <p>Confined to the replica's thread.
 */
final class UndecidedWrites {
  private final Tail tail = new Tail();
  private final NavigableMap<Long, CompletableFuture<Boolean>> ends = new TreeMap<>();

  void add(Stamp stamp, byte[] payload) {
    tail.add(stamp.originUsn(), new Change(stamp, 0, false, payload));
    ends.put(stamp.originUsn(), new CompletableFuture<>());
  }

  /** Its change enters the journal, or the owner has given up waiting for the voters. */
  void end(long intentUsn) {
    if (ends.remove(intentUsn) instanceof CompletableFuture<Boolean> ended) {
      tail.trim(ends.isEmpty() ? intentUsn : ends.firstKey() - 1);
      ended.complete(true);
    }
  }

  /** The end of the last one that may touch any of the keys, or null if none does. */
  @Nullable CompletableFuture<?> touching(List<ReadKey> keys) {
    if (ends.isEmpty()) {
      return null;
    }
    tail.catchUp();
    var last = ends.floorEntry(tail.lastTouched(keys));
    return last == null ? null : last.getValue();
  }
}
