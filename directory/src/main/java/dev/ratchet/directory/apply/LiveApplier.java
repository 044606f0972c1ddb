package dev.ratchet.directory.apply;

import dev.ratchet.directory.published.PublishedState;
import dev.ratchet.directory.storage.Database;
import dev.ratchet.directory.storage.KeyValueBatch;
import dev.ratchet.directory.storage.StoreClosedException;
import dev.ratchet.model.Change;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import org.jspecify.annotations.Nullable;

/**
 * The live path: applies batches of changes in order, through the write buffer and the cache. A
 * large batch is cut into slices, which are encoded while earlier ones are written. Each slice and
 * its USN become visible as one.
 */
public final class LiveApplier implements AutoCloseable {
  /** Fewer changes are encoded on the thread that writes them. */
  private static final int FEW_CHANGES = 256;

  /** More than clients' writes make of one batch, even flat out. */
  private static final int BACKLOG_CHANGES = 512;

  private static final int SLICE_CHANGES = 2048;

  private final PublishedState published;
  private final Committer committer;
  private final InstantSource clock;
  private final BusyEntries busy = new BusyEntries();

  /** One is enough, since writing a change takes longer than encoding it. */
  private final ExecutorService encoder = thread("store-encode");

  private final ExecutorService helper = thread("store-helper");

  private volatile boolean serving;

  public LiveApplier(PublishedState published, InstantSource clock) {
    this.published = published;
    this.clock = clock;
    committer = new Committer(published);

    // Starts the writer here, so that it cannot inherit a later caller's low priority.
    published.writer.execute(() -> {});
  }

  private static ExecutorService thread(String name) {
    return Executors.newSingleThreadExecutor(Thread.ofPlatform().name(name).daemon().factory());
  }

  /** The other path to the same store. A round holds about {@code roundBytes} of changes. */
  public BulkApplier newBulkApplier(long roundBytes) {
    return new BulkApplier(published, committer, clock, roundBytes);
  }

  public CompletableFuture<Void> apply(long firstUsn, List<Change> changes) {
    try {
      if (changes.size() < FEW_CHANGES) {
        return CompletableFuture.runAsync(
            () -> commit(encode(firstUsn, changes, null).sort()), published.writer);
      }
      int count = Math.max(1, changes.size() / SLICE_CHANGES);
      List<CompletableFuture<LiveBatch>> slices = new ArrayList<>();
      for (long i = 0; i < count; i++) {
        int from = (int) (i * changes.size() / count);
        List<Change> slice = changes.subList(from, (int) ((i + 1) * changes.size() / count));
        slices.add(
            CompletableFuture.supplyAsync(
                () -> encode(firstUsn + from, slice, null).sort(), encoder));
      }
      return CompletableFuture.runAsync(
          () -> slices.forEach(next -> commit(next.join())), published.writer);
    } catch (RejectedExecutionException e) {
      return CompletableFuture.failedFuture(new StoreClosedException());
    }
  }

  private LiveBatch encode(long firstUsn, List<Change> changes, @Nullable Database stored) {
    return new LiveBatch(published.catalog(), firstUsn, changes, clock.millis() / 1000, stored);
  }

  @SuppressWarnings("ReferenceEquality") // Any new catalog may have another index to write.
  private void commit(LiveBatch blind) {
    committer.requireNext(blind.firstUsn);
    write(
        blind.encoded.undeleted.isEmpty() && blind.encoded.catalog == published.catalog()
            ? blind
            : encode(blind.firstUsn, blind.changes, published.store().database()).sort());
  }

  public void serving() {
    serving = true;
  }

  private void write(LiveBatch live) {
    EncodedChanges changes = live.encoded;
    KeyValueBatch batch = changes.writes;
    Runnable finish = begin(live, batch);
    boolean reshapes = new NameWrites(published, changes).addTo(batch);
    for (long id : changes.ids) {
      if (serving && busy.isDueAfterAppend(id)) {
        published.store().noteLong(id);
      }
    }
    committer.commit(
        changes,
        live.lastUsn(),
        reshapes,
        committer.affectedGroups(changes, live.firstUsn, reshapes),
        batch,
        finish);
  }

  /** Returns what writes the batch, with all that has been added to it by then. */
  private Runnable begin(LiveBatch live, KeyValueBatch batch) {
    if (!serving || live.changes.size() < BACKLOG_CHANGES) {
      return () -> published.store().write(batch);
    }
    published.noteDraining(live.changes.size());
    return published.store().beginBacklog(batch, helper);
  }

  /** Links a copy of the store, as of some whole batch, into a new directory. */
  public void checkpoint(Path target) {
    Database database = published.store().database();
    if (serving) {
      synchronized (committer.movingIn) {
        database.checkpoint(target);
      }
    } else {
      published.asWriter(() -> database.checkpoint(target));
    }
  }

  /** Takes no more batches. Those that are queued fail once the store is closed. */
  @Override
  public void close() {
    published.writer.shutdown();
    encoder.shutdown();
    helper.shutdown();
  }
}
