package dev.ratchet.directory.apply;

import dev.ratchet.directory.published.PublishedState;
import dev.ratchet.model.Change;
import dev.ratchet.model.LayerHead;
import dev.ratchet.store.CachedStore;
import dev.ratchet.store.StoreClosedException;
import dev.ratchet.store.StoreSettings;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;

/**
 * The live path: applies batches of changes in order, through the memory table and the cache. A
 * large batch is cut into slices, which are encoded while earlier ones are written. Each slice and
 * its USN become visible as one.
 */
public final class LiveApplier implements AutoCloseable {
  /** Fewer changes are encoded on the thread that writes them. */
  private static final int FEW_CHANGES = 256;

  /** More than clients' writes make of one batch, even flat out. */
  private static final int BACKLOG_CHANGES = 512;

  private final PublishedState published;
  private final Committer committer;
  private final BulkApplier bulk;
  private final LayerExchange exchange;

  /** One is enough, since writing a change takes longer than encoding it. */
  private final ExecutorService encoder =
      Executors.newSingleThreadExecutor(
          Thread.ofPlatform().name("store-encode").daemon().factory());

  public LiveApplier(PublishedState published, StoreSettings settings) {
    this.published = published;
    committer = new Committer(published);
    bulk = new BulkApplier(published, committer, settings);
    exchange = new LayerExchange(published, committer);
    // Starts the writer here, so that it cannot inherit a later caller's low priority.
    published.writer.execute(() -> {});
  }

  public BulkApplier bulk() {
    return bulk;
  }

  public LayerExchange exchange() {
    return exchange;
  }

  public CompletableFuture<Void> apply(long firstUsn, List<Change> changes) {
    try {
      List<ChangeSlice> slices = ChangeSlice.of(firstUsn, changes);
      if (changes.size() < FEW_CHANGES) {
        return CompletableFuture.runAsync(() -> slices.forEach(this::applyNow), published.writer);
      }
      Runnable first = encodeAhead(slices.getFirst());
      return CompletableFuture.runAsync(
          () -> {
            Runnable current = first;
            for (ChangeSlice slice : slices.subList(1, slices.size())) {
              Runnable next = encodeAhead(slice);
              current.run();
              current = next;
            }
            current.run();
          },
          published.writer);
    } catch (RejectedExecutionException | StoreClosedException e) {
      return CompletableFuture.failedFuture(new StoreClosedException());
    }
  }

  private void applyNow(ChangeSlice slice) {
    if (slice.isHuge()) {
      bulk.applyNow(slice);
    } else {
      commit(encode(slice));
    }
  }

  /** Returns what the writer must run to apply the slice. */
  @SuppressWarnings("ReferenceEquality") // Any new catalog may have another index to write.
  private Runnable encodeAhead(ChangeSlice slice) {
    if (slice.isOneHeavyChange()) {
      return () -> applyNow(slice);
    }
    try {
      CompletableFuture<LiveBatch> ahead =
          CompletableFuture.supplyAsync(() -> encode(slice), encoder);
      return () ->
          commit(
              ahead.join().encoded.catalog == published.catalog() ? ahead.join() : encode(slice));
    } catch (RejectedExecutionException e) {
      throw new StoreClosedException();
    }
  }

  private LiveBatch encode(ChangeSlice slice) {
    return new LiveBatch(
            published.catalog(), slice.firstUsn(), slice.changes(), published.nowSeconds())
        .sorted();
  }

  private void commit(LiveBatch live) {
    committer.requireNext(live.firstUsn);
    CachedStore store = published.store();
    EncodedChanges changes = live.encoded;
    changes.noteRepeatedAdds(store);
    changes.noteCancelledSteps(store);
    Restoration.run(store, store.database(), changes);
    if (!changes.undeleted.isEmpty()) {
      published.lookForDanglingNames(store.database());
    }
    boolean backlog = committer.serving && live.changes.size() >= BACKLOG_CHANGES;
    if (backlog) {
      published.noteDraining(live.changes.size());
    }
    NameCheck names = new NameCheck(published, changes);
    committer.commit(
        changes,
        LayerHead.of(live.changes),
        live.lastUsn(),
        committer.reachOf(changes, names.run()),
        batch -> store.add(batch, backlog, names.liveClaims));
  }

  public void serving() {
    committer.serving = true;
  }

  /** Takes no more batches. Those that are queued fail once the store is closed. */
  @Override
  public void close() {
    published.writer.shutdown();
    encoder.shutdown();
    bulk.close();
    exchange.close();
  }
}
