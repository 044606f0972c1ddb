package dev.ratchet.transfer.seed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ratchet.model.ByteWriter;
import dev.ratchet.peer.FileLink;
import dev.ratchet.store.StoreCheck;
import dev.ratchet.transfer.file.Loopback;
import dev.ratchet.transfer.storage.StagingRoom;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SeedCopyTest {
  private static final String TABLE = "entries/1.sst";

  @TempDir Path place;
  @AutoClose Loopback loopback;
  private final byte[] table = new byte[20_000_123];
  private final Map<String, Long> checked = new ConcurrentHashMap<>();
  private final Semaphore released = new Semaphore(0);
  private StagingRoom room = Loopback.PLENTY;
  private Path source;

  @BeforeEach
  void listen() throws IOException {
    source = Files.createDirectories(place.resolve("source/entries")).getParent();
    new Random(1).nextBytes(table);
    Files.write(source.resolve(TABLE), table);
    Files.writeString(source.resolve("summary"), "s");
    Files.createFile(source.resolve("empty"));
    loopback = new Loopback();
    serveCheckpoint();
  }

  private void serveCheckpoint() {
    loopback.network.serveSeeds(
        new SeedSupply(() -> {
          var listed =
              new StoreCheck.Table(source.resolve(TABLE), OptionalInt.of(Loopback.crcOf(table)));
          return new SeedSupply.Checkpoint(source, List.of(listed), released::release);
        }));
  }

  @Test
  void copiesACheckpoint() throws Exception {
    assertWhole(fetch("staged"));
    released.acquire();
  }

  @Test
  void aLaterAttemptGoesOnFromTheTablesOfAnEarlierOne() throws Exception {
    fetchHalf();
    Loopback.damageFirstByte(source.resolve(TABLE));
    assertWhole(fetch("staged"));
  }

  @Test
  void anotherTableOfTheSameNameIsFetchedFromItsStart() throws Exception {
    fetchHalf();
    new Random(2).nextBytes(table);
    Files.write(source.resolve(TABLE), table);
    assertWhole(fetch("staged"));
  }

  /** The announced size decides that pages are dropped, so the gigabyte need not be sent. */
  @Test
  void aCopyTooLargeForThePageCacheKeepsItsTablesWhole() throws Exception {
    Manifest large =
        new Manifest(
            List.of(
                new Manifest.Item(TABLE, table.length, OptionalInt.of(Loopback.crcOf(table))),
                new Manifest.Item("unsent", 1L << 30, OptionalInt.empty())));
    loopback.network.serveSeeds(link -> {
      link.send(large.encode());
      sendWhole(link, List.of(TABLE));
    });
    assertThatThrownBy(() -> fetch("large")).hasCauseInstanceOf(IOException.class);
    checked.clear();
    Loopback.damageFirstByte(source.resolve(TABLE));
    serveCheckpoint();
    assertWhole(fetch("staged"));
  }

  /** It lists no checksums, and sends every file whatever it is asked. */
  @Test
  void aSourceOfFormatThreeIsUnderstood() throws Exception {
    fetchHalf();
    List<String> names = List.of("summary", "empty", TABLE);
    loopback.network.serveSeeds(link -> {
      link.send(
          new ByteWriter()
              .flag(true)
              .list(
                  names,
                  (name, out) -> out.text(name).varLong(source.resolve(name).toFile().length())));
      sendWhole(link, names);
    });
    assertWhole(fetch("staged"));
  }

  @Test
  void aCopyThatCannotFinishFailsWithItsCause() throws Exception {
    Files.writeString(source.resolve("damaged"), "d");
    assertThatThrownBy(() -> fetch("checked")).hasMessageContaining("fails its checksum");
    announce("file");
    assertThatThrownBy(() -> fetch("cut"))
        .hasCauseInstanceOf(IOException.class)
        .hasMessageContaining("closed");
    announce("../out");
    assertThatThrownBy(() -> fetch("escape")).hasMessageContaining("outside the directory");
    loopback.network.serveSeeds(
        new SeedSupply(() -> {
          throw new IOException("no space left");
        }));
    assertThatThrownBy(() -> fetch("refused")).hasMessageContaining("no space left");
  }

  private void sendWhole(FileLink link, List<String> names)
      throws IOException, InterruptedException {
    link.receive();
    for (String name : names) {
      try (FileChannel in = FileChannel.open(source.resolve(name))) {
        for (long at = 0; at < in.size(); ) {
          at += link.sendPiece(in, at, in.size(), false, _ -> {});
        }
      }
    }
    link.drain();
  }

  private void announce(String name) {
    loopback.network.serveSeeds(link ->
        link.send(new Manifest(List.of(new Manifest.Item(name, 5, OptionalInt.empty()))).encode()));
  }

  private void fetchHalf() {
    room = new StagingRoom(() -> checked.containsKey("1.sst") ? 0 : Long.MAX_VALUE, 1);
    assertThatThrownBy(() -> fetch("half")).hasCauseInstanceOf(StagingRoom.NoRoomException.class);
    room = Loopback.PLENTY;
    checked.clear();
  }

  private void assertWhole(Path staged) throws IOException {
    assertThat(Arrays.mismatch(Files.readAllBytes(staged.resolve(TABLE)), table)).isEqualTo(-1);
    assertThat(staged.resolve("summary")).hasContent("s");
    assertThat(staged.resolve("empty")).isEmptyFile();
    assertThat(staged.toFile().list()).containsOnly("entries", "summary", "empty");
    assertThat(checked).isEqualTo(Map.of("1.sst", (long) table.length, "summary", 1L));
    assertThat(place.resolve("unfinished")).doesNotExist();
  }

  private Path fetch(String folder) throws Exception {
    Path staged = place.resolve(folder);
    loopback
        .network
        .fetchSeed(
            loopback.address,
            new SeedCopy(staged, place.resolve("unfinished"), false, room, this::checkOf))
        .get();
    return staged;
  }

  private FileLink.Sink checkOf(Path file, long length) {
    return bytes -> {
      if (file.endsWith("damaged")) {
        throw new IOException("it fails its checksum");
      }
      checked.merge(file.getFileName().toString(), (long) bytes.remaining(), Long::sum);
    };
  }
}
