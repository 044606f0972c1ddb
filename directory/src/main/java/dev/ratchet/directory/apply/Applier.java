package dev.ratchet.directory.apply;

import dev.ratchet.directory.StoreClosedException;
import dev.ratchet.directory.change.EntryId;
import dev.ratchet.directory.index.Catalog;
import dev.ratchet.directory.storage.Batch;
import dev.ratchet.directory.storage.Family;
import dev.ratchet.directory.storage.Ids;
import dev.ratchet.directory.storage.Keys;
import dev.ratchet.model.Change;
import dev.ratchet.model.Invariant;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Supplier;

/**
 * Applies batches of changes in order. A large batch is prepared on several threads while the one
 * before it is written. Each batch and its USN become visible, and durable, as one.
 */
public final class Applier implements AutoCloseable {
  private static final int SLICE_CHANGES = 2048;

  private final Shown shown;
  private final InstantSource clock;
  private final int threads = Math.min(Runtime.getRuntime().availableProcessors(), 8);
  private final ExecutorService writer =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().name("store-apply").daemon().factory());
  private final ExecutorService preparers =
      Executors.newFixedThreadPool(
          threads, Thread.ofPlatform().name("store-prepare-", 0).daemon().factory());

  /** The entries outside the base, and some that once were. */
  private final Set<Long> configuration = new HashSet<>();

  public Applier(Shown shown, InstantSource clock) {
    this.shown = shown;
    this.clock = clock;
    configuration.add(EntryId.SCHEMA);
    findConfiguration(EntryId.CONFIG);
  }

  private void findConfiguration(long id) {
    configuration.add(id);
    for (long child : shown.tree().children(id, Integer.MAX_VALUE)) {
      findConfiguration(child);
    }
  }

  /** After one batch fails every later one does, as its first USN does not follow. */
  public CompletableFuture<Void> apply(long firstUsn, List<Change> changes) {
    try {
      Supplier<Prepared> prepared =
          changes.size() < SLICE_CHANGES
              ? () -> prepare(shown.catalog(), firstUsn, changes).join(List.of())
              : prepareAhead(firstUsn, changes)::join;
      return CompletableFuture.runAsync(() -> commit(firstUsn, changes, prepared.get()), writer);
    } catch (RejectedExecutionException e) {
      return CompletableFuture.failedFuture(new StoreClosedException());
    }
  }

  private CompletableFuture<Prepared> prepareAhead(long firstUsn, List<Change> changes) {
    Catalog catalog = shown.catalog();
    int size = Math.max(SLICE_CHANGES, Math.ceilDiv(changes.size(), threads));
    List<CompletableFuture<Prepared>> slices = new ArrayList<>();
    for (int from = 0; from < changes.size(); from += size) {
      long usn = firstUsn + from;
      List<Change> slice = changes.subList(from, Math.min(from + size, changes.size()));
      slices.add(CompletableFuture.supplyAsync(() -> prepare(catalog, usn, slice), preparers));
    }
    return CompletableFuture.allOf(slices.toArray(CompletableFuture[]::new))
        .thenApply(_ ->
            slices
                .getFirst()
                .join()
                .join(slices.stream().skip(1).map(CompletableFuture::join).toList()));
  }

  private Prepared prepare(Catalog catalog, long firstUsn, List<Change> changes) {
    return new Prepared(catalog, firstUsn, changes, clock.millis() / 1000);
  }

  @SuppressWarnings("ReferenceEquality") // Any new catalog may have another index to write.
  private void commit(long firstUsn, List<Change> changes, Prepared prepared) {
    shown.writeLock.lock();
    try {
      Invariant.check(firstUsn == shown.appliedUsn + 1, "changes are applied in USN order");
      Catalog catalog = shown.catalog();
      write(
          firstUsn + changes.size() - 1,
          prepared.catalog == catalog
              ? prepared
              : prepare(catalog, firstUsn, changes).join(List.of()));
    } finally {
      shown.writeLock.unlock();
    }
  }

  private void write(long lastUsn, Prepared prepared) {
    Batch batch = prepared.writes;
    long[] ids = prepared.ids;
    boolean movesOthers = new NameWrites(shown, prepared).addTo(batch);
    if (ids.length > 0) {
      shown.log().add(batch, lastUsn, prepared.latestArrivalSeconds, ids);
    }
    if (!prepared.recentValues.isEmpty()) {
      shown.recentValues().add(batch, lastUsn, prepared.recentValues);
    }
    long entries = shown.entries + prepared.added - prepared.deleted.size();
    batch.put(Family.META, Keys.Meta.PROGRESS.key(), Shown.progress(lastUsn, entries));
    boolean groups =
        movesOthers
            || prepared.memberEdits
            || prepared.renamed.size() > 0
            || prepared.deleted.size() > 0
            || (shown.anyDanglingName && !prepared.claims.isEmpty());

    shown.seenUsn = lastUsn;
    shown.memberLists().log.note(lastUsn, prepared, movesOthers);
    for (long id : ids) {
      shown.touch(id, lastUsn);
    }
    if (movesOthers) {
      shown.replaceTree(false);
    }
    shown.store().write(batch);
    if (movesOthers) {
      shown.replaceTree(true);
    }
    if (groups) {
      shown.groupVersion.incrementAndGet();
    }
    if (touchesConfiguration(prepared, ids)) {
      if (Ids.contains(ids, EntryId.SCHEMA) || Ids.contains(ids, EntryId.INDEXES)) {
        shown.reconfigure();
      }
      shown.configVersion.incrementAndGet();
    }
    shown.entries = entries;
    shown.appliedUsn = lastUsn;
  }

  private boolean touchesConfiguration(Prepared prepared, long[] ids) {
    for (boolean grew = true; grew; ) {
      grew = false;
      for (Prepared.Claim claim : prepared.claims) {
        grew |= configuration.contains(claim.parent()) && configuration.add(claim.id());
      }
    }
    for (long id : configuration) {
      if (Ids.contains(ids, id)) {
        return true;
      }
    }
    return false;
  }

  /** Links a copy of the store into a new directory, and returns its applied USN. */
  public long checkpoint(Path target) {
    // Most of the flushing is done before writes have to wait.
    shown.store().database().flush();
    shown.writeLock.lock();
    try {
      shown.store().database().checkpoint(target);
      return shown.appliedUsn;
    } finally {
      shown.writeLock.unlock();
    }
  }

  /** Takes no more batches. Those that are queued fail once the store is closed. */
  @Override
  public void close() {
    writer.shutdown();
    preparers.shutdown();
  }
}
