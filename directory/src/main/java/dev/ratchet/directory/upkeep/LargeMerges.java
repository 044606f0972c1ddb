package dev.ratchet.directory.upkeep;

import dev.ratchet.directory.published.PublishedState;
import dev.ratchet.store.StoreSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.DoubleSupplier;

/**
 * Runs merges side by side, one for each spare core. A backlog leaves a dozen that are due at once,
 * and until they end every read is dearer, and other servers fetch half as much again.
 */
final class LargeMerges {
  /** About what a merge of many layers keeps on the heap. */
  private static final long PORTION_BYTES_A_MERGE = 48 << 20;

  private final int most;
  private final DoubleSupplier spareCores;
  private final List<CompletableFuture<Void>> running = new ArrayList<>();

  LargeMerges(StoreSettings settings, DoubleSupplier spareCores) {
    most = (int) (settings.portionBytes() / PORTION_BYTES_A_MERGE);
    this.spareCores = spareCores;
  }

  /** Throws what one that has ended threw. */
  void forgetEnded() {
    for (var each = running.iterator(); each.hasNext(); ) {
      CompletableFuture<Void> merge = each.next();
      if (merge.isDone()) {
        each.remove();
        PublishedState.await(merge);
      }
    }
  }

  void startIfRoom(Runnable merge) {
    if (running.isEmpty() || running.size() + 1 <= Math.min(most, spareCores.getAsDouble())) {
      running.add(
          CompletableFuture.runAsync(
              merge, Thread.ofPlatform().name("store-merge-old").daemon()::start));
    }
  }
}
