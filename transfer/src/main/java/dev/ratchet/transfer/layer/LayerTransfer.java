package dev.ratchet.transfer.layer;

import dev.ratchet.directory.apply.LayerExchange;
import dev.ratchet.disk.DataDirectory;
import dev.ratchet.model.RunId;
import dev.ratchet.peer.FileLink;
import dev.ratchet.peer.PeerNetwork;
import dev.ratchet.platform.Failures;
import dev.ratchet.platform.ServerLog;
import dev.ratchet.replication.ReplicaEvent;
import dev.ratchet.replication.port.Intake;
import dev.ratchet.replication.port.Layers;
import dev.ratchet.replication.port.Outflow;
import dev.ratchet.replication.record.LayerOffer;
import dev.ratchet.replication.record.LayerRef;
import dev.ratchet.transfer.file.Download;
import dev.ratchet.transfer.file.GrowingFile;
import dev.ratchet.transfer.file.Upload;
import dev.ratchet.transfer.storage.StagingRoom;
import dev.ratchet.transfer.storage.Storage;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** One run's layers on real files: those that it has on offer, and those that it fetches. */
public final class LayerTransfer implements Layers, AutoCloseable {
  private static final System.Logger LOG = System.getLogger(ServerLog.EVENTS);

  private final DataDirectory data;
  private final Storage storage;
  private final PeerNetwork network;
  private final StagingRoom room;
  private final Consumer<ReplicaEvent> events;

  // Each keeps the order of its calls. A fetch must not hold up the offers to others.
  private final ExecutorService sealer = thread("layer-offer");
  private final ExecutorService fetcher = thread("layer-fetch");
  private final ExecutorService readier = thread("layer-ready");
  private final Map<Long, LayerExchange.Offer> offers = new ConcurrentHashMap<>();
  private final Map<String, GrowingFile> fetched = new ConcurrentHashMap<>();
  private final Upload uploads = new Upload(this::find, this::sentWhole);

  // The replica's thread alone uses these two.
  private @Nullable Download download;
  private @Nullable FileLink link;

  public LayerTransfer(
      DataDirectory data,
      Storage storage,
      PeerNetwork network,
      StagingRoom room,
      Consumer<ReplicaEvent> events) {
    this.data = data;
    this.storage = storage;
    this.network = network;
    this.room = room;
    this.events = events;
    network.serveLayers(uploads);
  }

  private static ExecutorService thread(String name) {
    return Executors.newSingleThreadExecutor(Thread.ofPlatform().name(name).daemon().factory());
  }

  private LayerExchange store() {
    return storage.directory().orElseThrow().layers();
  }

  @Override
  public void seal(long ticket, ToLongFunction<RunId> heads) {
    sealer.execute(() -> {
      Sealed sealed = offer(ticket, heads);
      events.accept(replica -> replica.planner().sealed(ticket, sealed));
    });
  }

  private @Nullable Sealed offer(long ticket, ToLongFunction<RunId> heads) {
    try {
      LayerExchange.Offer offer = store().offer(heads);
      offers.put(ticket, offer);
      return new Sealed(
          offer.lastUsn(),
          offer.layers().stream()
              .map(layer -> new LayerOffer.Layer(refOf(layer), layer.head()))
              .toList());
    } catch (RuntimeException e) {
      LOG.log(Level.INFO, "cannot offer layers: " + Failures.describe(e));
      return null;
    }
  }

  private static LayerRef refOf(LayerExchange.Offered layer) {
    return new LayerRef(layer.name(), layer.crc(), layer.bytes());
  }

  @Override
  public void release(long ticket) {
    sealer.execute(
        () -> Optional.ofNullable(offers.remove(ticket)).ifPresent(LayerExchange.Offer::close));
  }

  private static String nameOf(LayerRef layer) {
    return GrowingFile.nameOf(layer.name(), layer.crc(), layer.bytes());
  }

  private Optional<LayerExchange.Offered> offered(String name) {
    return offers.values().stream()
        .flatMap(offer -> offer.layers().stream())
        .filter(layer -> nameOf(refOf(layer)).equals(name))
        .findFirst();
  }

  private Optional<GrowingFile> find(String name) {
    return offered(name)
        .map(layer -> GrowingFile.whole(name, layer.file(), layer.bytes()))
        .or(() -> Optional.ofNullable(fetched.get(name)));
  }

  private void sentWhole(String name, int crc) {
    offered(name)
        .filter(layer -> layer.crc() != crc)
        .ifPresent(layer -> sealer.execute(() -> store().suspect(layer.name())));
  }

  @Override
  public void dial(String address) {
    link = network.openForLayers(address);
  }

  @Override
  public void fetch(long ticket, String address, boolean betweenSites, List<LayerRef> layers) {
    copy(ticket, address, betweenSites, layers, Storage.incoming(layers));
  }

  @Override
  public void fetchFurther(
      long ticket, String address, boolean betweenSites, List<LayerRef> layers) {
    copy(ticket, address, betweenSites, layers, List.of());
  }

  private void copy(
      long ticket,
      String address,
      boolean betweenSites,
      List<LayerRef> layers,
      List<LayerExchange.Incoming> mount) {
    Path folder = data.placeOf(DataDirectory.Fetched.LAYERS);
    SequencedMap<GrowingFile, LayerRef> files = new LinkedHashMap<>();
    for (LayerRef layer : layers) {
      files.put(
          fetched.computeIfAbsent(
              nameOf(layer),
              name -> GrowingFile.expected(name, folder.resolve(name), layer.bytes())),
          layer);
    }
    FileLink opened = link == null ? network.openForLayers(address) : link;
    Arrivals arrivals = new Arrivals(store(), files, mount);
    Download begun = new Download(List.copyOf(files.keySet()), betweenSites, room, arrivals);
    link = opened;
    download = begun;
    fetcher.execute(() -> {
      try (opened) {
        Download.keepOnly(folder, fetched.values());
        begun.use(opened);
        events.accept(replica -> replica.planner().arrived(ticket));
      } catch (IOException | InterruptedException | RuntimeException e) {
        report(ticket, failureOf(e));
      }
    });
  }

  @Override
  public void ready(long ticket, List<LayerRef> layers) {
    // It keeps its order with a discard, and does not hold up the further files.
    fetcher.execute(() -> {
      CompletableFuture<?> prepared = store().prepare(Storage.incoming(layers));
      readier.execute(() -> reportReady(ticket, prepared));
    });
  }

  private void reportReady(long ticket, CompletableFuture<?> prepared) {
    try {
      prepared.join();
      storage.betweenCheckpoints(() -> report(ticket, null));
    } catch (RuntimeException e) {
      report(ticket, failureOf(e));
    }
  }

  private static Failure failureOf(Exception e) {
    return new Failure(Failures.describe(e), e instanceof StagingRoom.NoRoomException);
  }

  /**
   * Hands each layer of one fetch to the store as soon as it is whole.
   *
   * @param all the layers of the mount that the store is to begin on, or none
   */
  private record Arrivals(
      LayerExchange store, Map<GrowingFile, LayerRef> layers, List<LayerExchange.Incoming> all)
      implements Download.Recipient {
    @Override
    public FileLink.Sink checkOf(GrowingFile file) {
      return new LayerCheck(Objects.requireNonNull(layers.get(file)));
    }

    @Override
    public void synced(GrowingFile file, long bytes) throws IOException {
      if (bytes < file.bytes) {
        return;
      }
      LayerRef layer = Objects.requireNonNull(layers.get(file));
      Path link = file.path.resolveSibling("link");
      // Read-only tells a snapshot tool that it may share the file.
      file.path.toFile().setReadOnly();
      Files.deleteIfExists(link);
      Files.move(
          Files.createLink(link, file.path),
          store.incoming(layer.name()),
          StandardCopyOption.ATOMIC_MOVE);
      long allBytes = layers.values().stream().mapToLong(LayerRef::bytes).sum();
      if (!all.isEmpty()) {
        store.arrived(all, allBytes, new LayerExchange.Incoming(layer.name(), layer.crc()));
      }
    }
  }

  private void report(long ticket, @Nullable Failure failure) {
    events.accept(replica -> replica.planner().fetched(ticket, failure));
  }

  @Override
  public void cancelFetch() {
    if (link != null && download != null) {
      link.abort();
      download.withdraw();
    } else if (link != null) {
      link.close();
    }
    link = null;
    download = null;
  }

  @Override
  public Intake intake() {
    return download == null ? Intake.NONE : download.intake();
  }

  @Override
  public Outflow outflow() {
    return uploads.outflow();
  }

  @Override
  public void discardFetched() {
    fetched.clear();
    fetcher.execute(() -> {
      data.discardFetched();
      store().discardIncoming();
    });
  }

  @Override
  public void keepAfter(long usn) {
    store().keepAfter(usn);
  }

  /** Returns once nothing here uses the run's files. The network is closed first. */
  @Override
  public void close() {
    cancelFetch();
    fetcher.close();
    readier.close();
    sealer.close();
    offers.values().forEach(LayerExchange.Offer::close);
  }
}
