package dev.ratchet.directory.apply;

import dev.ratchet.directory.published.PublishedState;
import dev.ratchet.model.LayerHead;
import dev.ratchet.model.RunId;
import dev.ratchet.store.HeldLayers;
import dev.ratchet.store.LayerStack;
import dev.ratchet.store.StoreCheck;
import dev.ratchet.store.StoreClosedException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Offers this store's layers to other servers, and mounts theirs. Safe on any thread. */
public final class LayerExchange {
  /** A layer in the file that {@link #incoming} names. {@code crc} is the CRC-32C of that file. */
  public record Incoming(String name, int crc) {}

  /** {@code name} is 32 hex digits, and stays with the file from server to server. */
  public record Offered(String name, Path file, long bytes, int crc, LayerHead head) {}

  /** Layers, oldest first, whose files stay until it is closed. They must be mounted together. */
  public static final class Offer implements AutoCloseable {
    private final HeldLayers held;
    private final List<Offered> layers;
    private final long lastUsn;
    private final Runnable unmark;
    private final AtomicBoolean closed = new AtomicBoolean();

    private Offer(HeldLayers held, long durableUsn, ToLongFunction<RunId> heads) {
      this.held = held;
      lastUsn = held.layers().isEmpty() ? durableUsn : held.layers().getLast().lastUsn();
      layers =
          held.layers().stream()
              .map(layer ->
                  new Offered(layer.name(), layer.file(), layer.bytes(), layer.crc(), layer.head()))
              .filter(layer -> !layer.head.isCoveredBy(heads))
              .toList();
      unmark = held.layers().isEmpty() ? () -> {} : held.layers().getLast().markAsEndOfOffer();
    }

    /** No change in them lies later in this server's journal. */
    public long lastUsn() {
      return lastUsn;
    }

    public List<Offered> layers() {
      return layers;
    }

    @Override
    public void close() {
      if (closed.compareAndSet(false, true)) {
        unmark.run();
        held.close();
      }
    }
  }

  /** A replay of the journal needs these files until the store is durable up to that USN. */
  private record Mounted(List<Incoming> layers, long lastUsn) {}

  private final PublishedState published;
  private final Committer committer;
  private final LayerStack stack;
  private final StoreWorkers preparer = new StoreWorkers("store-prepare-", 1);
  private final Map<List<Incoming>, CompletableFuture<Mount>> prepared = new ConcurrentHashMap<>();
  private final Queue<Mounted> mounted = new ConcurrentLinkedQueue<>();

  /** The layers of the last fetch, until they are mounted. An earlier mount may have had some. */
  private volatile List<Incoming> expected = List.of();

  /** For the preparer's thread. */
  private @Nullable ArrivingMount arriving;

  LayerExchange(PublishedState published, Committer committer) {
    this.published = published;
    this.committer = committer;
    stack = published.layers();
  }

  /**
   * Seals all that is applied, and gives every kept layer with a change beyond those heads. The
   * caller must check that they leave no gap. It waits for the disk.
   */
  public Offer offer(ToLongFunction<RunId> heads) {
    stack.seal();
    HeldLayers held = stack.hold(all -> all);
    try {
      return new Offer(held, stack.durableUsn(), heads);
    } catch (RuntimeException e) {
      check(held);
      throw e;
    }
  }

  /** Checks a layer that another server could not read. A bad one is offered no more. */
  public void suspect(String name) {
    check(stack.hold(all -> all.stream().filter(layer -> layer.name().equals(name)).toList()));
  }

  private void check(HeldLayers suspects) {
    try (suspects) {
      new StoreCheck(published.store().database()).suspect(suspects.layers());
    }
  }

  /** Where a whole, synced file must be put. It stays until it is durably mounted or discarded. */
  public Path incoming(String name) {
    return stack.folder().incoming(name);
  }

  /**
   * One of the layers that will be given to {@link #prepare} is now whole and synced. A fetch that
   * is tried again may name it again. It must not block.
   */
  public void arrived(List<Incoming> all, long allBytes, Incoming layer) {
    expected = List.copyOf(all);
    preparer.execute(() -> {
      if (!prepared.containsKey(all)) {
        ArrivingMount begun = takeArriving(all, allBytes);
        try {
          begun.add(List.of(layer));
          arriving = begun;
        } catch (RuntimeException e) {
          // The preparation begins anew, and reports what it meets.
          begun.mount.close();
        }
      }
    });
  }

  private ArrivingMount takeArriving(List<Incoming> all, long allBytes) {
    if (arriving instanceof ArrivingMount begun && begun.all.equals(all)) {
      arriving = null;
      return begun;
    }
    endArriving();
    return begin(all, allBytes);
  }

  private void endArriving() {
    if (arriving != null) {
      arriving.mount.close();
      arriving = null;
    }
  }

  /**
   * Makes the files' names durable, and does the slow part of their mount. It changes nothing. If
   * the first of the layers were prepared by themselves, it takes that work over.
   */
  public synchronized CompletableFuture<?> prepare(List<Incoming> layers) {
    if (prepared.get(layers) instanceof CompletableFuture<Mount> same
        && !same.isCompletedExceptionally()) {
      return same;
    }
    try {
      Supplier<ArrivingMount> begun = takeBegun(layers);
      CompletableFuture<Mount> mount =
          CompletableFuture.supplyAsync(() -> complete(begun.get()), preparer);
      prepared.put(List.copyOf(layers), mount);
      return mount;
    } catch (StoreClosedException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  /** The result is for the preparer's thread, which has ended any earlier preparation by then. */
  private Supplier<ArrivingMount> takeBegun(List<Incoming> layers) {
    for (List<Incoming> first : List.copyOf(prepared.keySet())) {
      if (Collections.indexOfSubList(layers, first) == 0
          && prepared.remove(first) instanceof CompletableFuture<Mount> earlier
          && !earlier.isCompletedExceptionally()) {
        expected = List.copyOf(layers);
        List<Incoming> rest = List.copyOf(layers.subList(first.size(), layers.size()));
        return () -> {
          endArriving();
          return new ArrivingMount(rest, PublishedState.await(earlier), stack.folder());
        };
      }
    }
    return () -> takeArriving(layers, bytesOf(layers));
  }

  private long bytesOf(List<Incoming> layers) {
    return layers.stream().mapToLong(layer -> incoming(layer.name).toFile().length()).sum();
  }

  private ArrivingMount begin(List<Incoming> layers, long bytes) {
    Mount mount = new Mount(published, committer, bytes, /* replayed= */ false);
    return new ArrivingMount(layers, mount, stack.folder());
  }

  private Mount complete(ArrivingMount begun) {
    Mount mount = begun.mount;
    try {
      begun.add(begun.all);
      stack.folder().sync();
      mount.prepare();
      return mount;
    } catch (RuntimeException e) {
      mount.close();
      throw e;
    }
  }

  /**
   * Gives {@code lastUsn} once every read sees the layers. It keeps its order with all batches. A
   * crash keeps all of it or nothing, and then it can be repeated.
   */
  public CompletableFuture<Long> mount(List<Incoming> layers, long firstUsn, long lastUsn) {
    mounted.add(new Mounted(List.copyOf(layers), lastUsn));
    expected = expected.equals(layers) ? List.of() : expected;
    CompletableFuture<Mount> ahead = prepared.remove(layers);
    try {
      return CompletableFuture.supplyAsync(
          () -> {
            try (Mount mount =
                ahead == null
                    ? complete(begin(layers, bytesOf(layers)))
                    : PublishedState.await(ahead)) {
              mount.commit(firstUsn, lastUsn, published.nowSeconds());
              return lastUsn;
            } catch (UncheckedIOException e) {
              throw published.store().database().base().reported(e);
            }
          },
          published.writer);
    } catch (RejectedExecutionException e) {
      return CompletableFuture.failedFuture(new StoreClosedException());
    }
  }

  /** The journal cannot stream what was mounted, so layers that end after this USN are kept. */
  public void keepAfter(long usn) {
    stack.keepAfter(usn);
  }

  /** Gives up every incoming layer that has not been given to {@link #mount}. */
  public void discardIncoming() {
    expected = List.of();
    preparer.execute(this::endArriving);
    endPreparations();
    stack.folder().incomingNames().forEach(this::deleteUnlessNeeded);
  }

  /** Deletes the incoming files of the mounts that are durable. */
  public synchronized void deleteMounted() {
    while (mounted.peek() instanceof Mounted oldest && oldest.lastUsn <= stack.durableUsn()) {
      mounted.remove(oldest);
      oldest.layers.forEach(layer -> deleteUnlessNeeded(layer.name));
    }
  }

  private void deleteUnlessNeeded(String name) {
    if (Stream.of(
            Stream.of(expected), prepared.keySet().stream(), mounted.stream().map(Mounted::layers))
        .flatMap(lists -> lists)
        .flatMap(List::stream)
        .noneMatch(layer -> layer.name.equals(name))) {
      stack.deleteIncoming(name);
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored") // One that failed has closed itself.
  private void endPreparations() {
    for (List<Incoming> layers : List.copyOf(prepared.keySet())) {
      if (prepared.remove(layers) instanceof CompletableFuture<Mount> ahead) {
        ahead.thenAccept(Mount::close);
      }
    }
  }

  synchronized void close() {
    preparer.closeAfter(this::endArriving);
    endPreparations();
  }
}
