package dev.ratchet.directory.apply;

import dev.ratchet.directory.index.IndexedValue;
import dev.ratchet.directory.storage.Batch;
import dev.ratchet.directory.storage.Database;
import dev.ratchet.directory.storage.Family;
import dev.ratchet.directory.storage.SortedBatches;
import dev.ratchet.model.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;

/**
 * Takes a long catch-up's entries and index keys past RocksDB's write buffer: sorted batches gather
 * here, and are merged into one file for each family while the next ones gather.
 *
 * <p>The families do not move as one, so the stored USN is raised only after both files are in. A
 * crash leaves some later changes partly written, and applying them again completes them.
 */
final class Gathering implements Database.Pending {
  private static final Executor THREADS =
      task -> Thread.ofPlatform().name("store-tables").daemon().start(task);

  private final Database database;
  private final long maxBytes;

  private List<Batch> gathered = new ArrayList<>();
  private List<IndexedValue> values = new ArrayList<>();
  private long bytes;
  private Runnable whenStored = () -> {};

  /** The batches before those, until their files are in. */
  private List<Batch> storing = List.of();

  private CompletableFuture<?> stored = CompletableFuture.completedFuture(null);

  Gathering(Database database, long maxBytes) {
    this.database = database;
    this.maxBytes = maxBytes;
  }

  /**
   * {@code recordProgress} is run, on any thread, once this batch and all before it are stored, or
   * else a later batch's is.
   */
  synchronized void add(Prepared batch, Runnable recordProgress) {
    gathered.add(batch.writes);
    values.addAll(batch.recentValues);
    bytes += batch.writes.bytes();
    whenStored = recordProgress;
    if (bytes >= maxBytes) {
      startStoring();
    }
  }

  @Override
  public synchronized byte[] appended(byte[] entryKey) {
    ByteWriter states = new ByteWriter();
    for (List<Batch> batches : List.of(storing, gathered)) {
      batches.forEach(batch -> SortedBatches.copyAppended(batch, Family.ENTRIES, entryKey, states));
    }
    return states.toArray();
  }

  @Override
  public synchronized void settle() {
    if (!gathered.isEmpty()) {
      startStoring();
    }
    awaitStored();
  }

  private void startStoring() {
    awaitStored();
    List<Batch> batches = gathered;
    List<IndexedValue> theirValues = values;
    // The flush stores the USN that the store has reached, before any file can go beyond it.
    CompletableFuture<Void> flushed = CompletableFuture.runAsync(database::flush, THREADS);
    stored =
        CompletableFuture.allOf(
                flushed.thenRunAsync(() -> database.ingestSorted(Family.ENTRIES, batches), THREADS),
                CompletableFuture.supplyAsync(() -> withGrams(batches, theirValues), THREADS)
                    .thenAcceptBothAsync(
                        flushed, (all, _) -> database.ingestSorted(Family.INDEX, all), THREADS))
            .thenRun(whenStored);
    storing = batches;
    gathered = new ArrayList<>();
    values = new ArrayList<>();
    bytes = 0;
  }

  private static List<Batch> withGrams(List<Batch> batches, List<IndexedValue> values) {
    List<Batch> all = new ArrayList<>(batches);
    all.add(RecentValues.grams(values).sorted());
    return all;
  }

  private void awaitStored() {
    try {
      stored.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
    storing = List.of();
  }
}
