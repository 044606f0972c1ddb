package dev.ratchet.transfer.layer;

import static dev.ratchet.transfer.file.Loopback.PLENTY;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.directory.Directory;
import dev.ratchet.directory.apply.LayerExchange;
import dev.ratchet.directory.load.Loader;
import dev.ratchet.disk.DataDirectory;
import dev.ratchet.disk.DiskLimits;
import dev.ratchet.disk.FileDisk;
import dev.ratchet.disk.Folder;
import dev.ratchet.disk.JournalListener;
import dev.ratchet.model.Change;
import dev.ratchet.model.RunId;
import dev.ratchet.model.Stamp;
import dev.ratchet.peer.FileLink;
import dev.ratchet.replication.record.Identity;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Schema;
import dev.ratchet.state.change.Edit;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.state.change.Op;
import dev.ratchet.state.change.Payload;
import dev.ratchet.store.StoreSettings;
import dev.ratchet.transfer.file.Download;
import dev.ratchet.transfer.file.GrowingFile;
import dev.ratchet.transfer.file.Loopback;
import dev.ratchet.transfer.storage.Damage;
import dev.ratchet.transfer.storage.Storage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;

/** What a source learns about its own layers by sending them. */
class LayerTransferTest implements Download.Recipient {
  @TempDir Path place;
  @AutoClose Loopback loopback;
  @AutoClose DataDirectory data;
  private final List<Exception> reported = new CopyOnWriteArrayList<>();
  private Storage storage;
  private LayerExchange.Offered layer;

  @BeforeEach
  void sealOneLayer() throws IOException {
    loopback = new Loopback();
    data = new DataDirectory(place.resolve("data"), "ours", DiskLimits.of(Long.MAX_VALUE, 0));
    found();
    storage = Storage.open(data, StoreSettings.forMemory(32 << 20), JournalListener.NONE);
    Directory store = storage.directory().orElseThrow();
    store.check().onDamage(reported::add);
    Op op = new Op.Modify(EntryId.BASE, List.of(new Edit.Replace("description", value("new"))));
    Stamp stamp = new Stamp(1000, 1000, new RunId(7, 7L << 40), 1000);
    store.apply(1, List.of(new Change(stamp, 0, false, Payload.encode(List.of(op))))).join();
    try (LayerExchange.Offer offer = store.layers().offer(_ -> 0)) {
      layer = offer.layers().getFirst();
    }
  }

  @AfterEach
  void closeStorage() throws IOException {
    storage.close(false);
  }

  @Test
  void aLayerThatIsSentDamagedIsReportedAtItsSource() throws Throwable {
    damage();
    send(() -> assertThat(reported).isEmpty());
    assertThat(reported).singleElement().matches(Damage::isDamage);
    assertThat(reported.getFirst()).hasStackTraceContaining(layer.name());
  }

  /** The later damage would give away a needless check. */
  @Test
  void aLayerThatIsSentSoundIsNeitherCheckedNorReported() throws Throwable {
    send(this::damage);
    assertThat(reported).isEmpty();
  }

  /** Returns once the source has made every check that the sending gave it cause for. */
  private void send(Executable beforeChecks) throws Throwable {
    CompletableFuture<Boolean> offered = new CompletableFuture<>();
    CompletableFuture<Boolean> mayCheck = new CompletableFuture<>();
    try (LayerTransfer source =
        new LayerTransfer(
            data,
            storage,
            loopback.network,
            PLENTY,
            _ -> {
              // The thread that announces an offer is also the one that checks.
              offered.complete(true);
              mayCheck.join();
            })) {
      try {
        source.seal(1, _ -> 0);
        offered.get();
        fetch();
        beforeChecks.execute();
      } finally {
        mayCheck.complete(true);
      }
    }
  }

  /** Asks for the layer and then for a part, which comes only once the whole has been judged. */
  private void fetch() throws IOException, InterruptedException {
    String name = GrowingFile.nameOf(layer.name(), layer.crc(), layer.bytes());
    List<GrowingFile> files =
        Stream.of(place.resolve("whole"), Files.write(place.resolve("part"), new byte[1]))
            .map(path -> GrowingFile.expected(name, path, layer.bytes()))
            .toList();
    new Download(files, false, PLENTY, this).use(loopback.network.openForLayers(loopback.address));
  }

  private void damage() throws IOException {
    byte[] bytes = Files.readAllBytes(layer.file());
    bytes[bytes.length - 40] ^= 1;
    layer.file().toFile().setWritable(true);
    Files.write(layer.file(), bytes, StandardOpenOption.WRITE);
  }

  private void found() throws IOException {
    Folder staged = data.stageFounding();
    Schema schema = Schema.standard();
    Dn base = Dn.of("dc=x");
    try (Loader loader = Loader.create(DataDirectory.entriesOf(staged), base, schema, 1)) {
      loader.add(
          base,
          Map.of(schema.attr("dc"), value("x"), schema.attr("objectClass"), value("domain")),
          1);
      assertThat(loader.finish(schema).problems()).isEmpty();
    }
    FileDisk disk = data.open(staged, JournalListener.NONE);
    disk.saveIdentity(Identity.founding());
    data.switchTo(disk);
  }

  private static List<byte[]> value(String text) {
    return List.of(text.getBytes(UTF_8));
  }

  @Override
  public FileLink.Sink checkOf(GrowingFile file) {
    return _ -> {};
  }

  @Override
  public void synced(GrowingFile file, long bytes) {}
}
