package dev.ratchet.directory.apply;

import dev.ratchet.directory.index.Catalog;
import dev.ratchet.directory.published.PublishedState;
import dev.ratchet.model.Change;
import dev.ratchet.model.ChangeBlock;
import dev.ratchet.model.Invariant;
import dev.ratchet.model.LayerHead;
import dev.ratchet.store.Layer;
import dev.ratchet.store.LayerBuilder;
import dev.ratchet.store.StoreClosedException;
import dev.ratchet.store.StoreSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/**
 * Applies a backlog that comes as changes: each portion of them becomes a layer on a core of its
 * own, and the layers are mounted in order.
 */
public final class BulkApplier implements AutoCloseable {
  /** A layer's builder takes about this many times the weight of its changes. */
  private static final int BUILDER_BYTES_A_WEIGHT = 3;

  /**
   * Each mount checks its names against every earlier layer, so builders get all the heap that can
   * be spared.
   */
  private static final int LEAST_SHARES = 4;

  /** Portions grow with the backlog, so that a short one uses every core too. */
  private static final long FIRST_PORTION_WEIGHT = 1 << 20;

  private static final long PORTION_BYTES_A_WORKER = 16 << 20;

  private final PublishedState published;
  private final Committer committer;
  private final long portionWeight;
  private final long builderBytes;
  private final int cores;
  private final StoreWorkers workers;

  private final List<ChangeBlock> filling = new ArrayList<>();
  private long fillingWeight;
  private long takenWeight;
  private long firstUsn;
  private long nextUsn;
  private CompletableFuture<Long> fillingApplied = new CompletableFuture<>();

  BulkApplier(PublishedState published, Committer committer, StoreSettings settings) {
    this.published = published;
    this.committer = committer;

    cores =
        Math.clamp(
            settings.portionBytes() / PORTION_BYTES_A_WORKER,
            1,
            Runtime.getRuntime().availableProcessors());
    builderBytes =
        Math.max(settings.tableBytes(), settings.portionBytes() / Math.max(cores, LEAST_SHARES));
    portionWeight = Math.min(settings.portionBytes(), builderBytes / BUILDER_BYTES_A_WEIGHT);
    workers = new StoreWorkers("store-bulk-", cores);
  }

  /** The weight of the changes, given and not yet applied, that keeps every core busy. */
  public long window() {
    return (cores + 1) * portionWeight;
  }

  /** The blocks of one portion share a future, which gives its last USN once every read sees it. */
  public synchronized CompletableFuture<Long> add(long usn, ChangeBlock block) {
    Invariant.check(filling.isEmpty() || usn == nextUsn, "blocks are consecutive");
    firstUsn = filling.isEmpty() ? usn : firstUsn;
    nextUsn = usn + block.count();
    filling.add(block);
    fillingWeight += block.weight();
    CompletableFuture<Long> applied = fillingApplied;
    takenWeight += block.weight();
    if (fillingWeight
        >= Math.min(portionWeight, FIRST_PORTION_WEIGHT + takenWeight / (2L * cores))) {
      endPortion();
    }
    return applied;
  }

  /** Applies the blocks so far, before any batch or block that is given later. */
  @SuppressWarnings("FutureReturnValueIgnored") // Both outcomes reach the portion's own future.
  public synchronized void endPortion() {
    if (filling.isEmpty()) {
      return;
    }
    List<ChangeBlock> blocks = List.copyOf(filling);
    long first = firstUsn;
    long last = nextUsn - 1;
    CompletableFuture<Long> applied = fillingApplied;
    filling.clear();
    fillingWeight = 0;
    fillingApplied = new CompletableFuture<>();
    try {
      var built =
          CompletableFuture.supplyAsync(
              () -> build(first, blocks.stream().map(ChangeBlock::changes)), workers);
      applied.completeAsync(
          () -> mount(PublishedState.await(built), first, last), published.writer);
    } catch (RejectedExecutionException | StoreClosedException e) {
      applied.completeExceptionally(new StoreClosedException());
    }
  }

  /** For the writer. The changes still show at one instant. */
  void applyNow(ChangeSlice slice) {
    mount(
        build(slice.firstUsn(), Stream.of(slice.changes())),
        slice.firstUsn(),
        slice.firstUsn() + slice.changes().size() - 1);
  }

  /** A layer, and the time that its rows have. */
  private record Built(Layer layer, long seconds) {}

  private Built build(long first, Stream<List<Change>> blocks) {
    Catalog catalog = published.catalog();
    long nowSeconds = published.nowSeconds();
    LayerHead.Builder head = new LayerHead.Builder();
    AtomicLong usn = new AtomicLong(first);
    try (LayerBuilder layer =
        published.layers().folder().newBuilder(catalog.sections(), builderBytes)) {
      blocks.forEach(changes -> {
        changes.forEach(head::add);
        ChangeSlice.of(usn.getAndAdd(changes.size()), changes)
            .forEach(slice -> slice.encodeInto(layer, catalog, nowSeconds));
      });
      return new Built(layer.finish(head.build()), nowSeconds);
    }
  }

  private long mount(Built built, long first, long last) {
    try (Mount mount = new Mount(published, committer, built.layer.bytes(), /* replayed= */ true)) {
      mount.add(built.layer);
      mount.prepare();
      mount.commit(first, last, built.seconds);
    }
    return last;
  }

  @Override
  public void close() {
    workers.close();
  }
}
