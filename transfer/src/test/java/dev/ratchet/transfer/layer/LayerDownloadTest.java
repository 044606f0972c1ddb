package dev.ratchet.transfer.layer;

import static dev.ratchet.transfer.file.Loopback.PLENTY;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ratchet.peer.FileLink;
import dev.ratchet.replication.record.LayerRef;
import dev.ratchet.transfer.file.Download;
import dev.ratchet.transfer.file.GrowingFile;
import dev.ratchet.transfer.file.Loopback;
import dev.ratchet.transfer.file.Upload;
import dev.ratchet.transfer.storage.StagingRoom;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class LayerDownloadTest implements Download.Recipient {
  private static final int BYTES = 9_000_001;

  @TempDir Path place;
  @AutoClose Loopback loopback;
  private final byte[] content = new byte[BYTES];
  private final BlockingQueue<GrowingFile> supplied = new LinkedBlockingQueue<>();
  private final Queue<GrowingFile> arrived = new ConcurrentLinkedQueue<>();
  private final Semaphore begun = new Semaphore(0);
  private final CompletableFuture<Integer> sentCrc = new CompletableFuture<>();
  private GrowingFile source;
  private GrowingFile copy;

  @BeforeEach
  void listen() throws IOException {
    new Random(1).nextBytes(content);
    source = GrowingFile.whole("layer", Files.write(place.resolve("source"), content), BYTES);
    copy = expected("copy");
    loopback = new Loopback();
    loopback.network.serveLayers(
        new Upload(
            _ -> {
              GrowingFile next = supplied.remove();
              begun.release();
              return Optional.of(next);
            },
            (_, crc) -> sentCrc.complete(crc)));
  }

  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "false, true"})
  void aFetchThatIsCutShortGoesOnWhereItEnded(boolean betweenSites, boolean restarts)
      throws Exception {
    Files.write(source.path, Arrays.copyOf(content, BYTES / 3 * 2));
    assertThatIOException().isThrownBy(() -> run(download(source, copy, betweenSites, PLENTY)));
    assertThat(copy.path).isNotEmptyFile();
    assertThat(arrived).isEmpty();

    Loopback.damageFirstByte(Files.write(source.path, content));
    copy = restarts ? expected("copy") : copy;
    run(download(source, copy, betweenSites, PLENTY));
    assertThat(copy.path).hasBinaryContent(content);
    assertThat(arrived).containsExactly(copy);
  }

  @ParameterizedTest
  @ValueSource(ints = {BYTES / 2, BYTES})
  void whatACrashLeftDamagedIsFetchedAgain(int length) throws Exception {
    Files.write(copy.path, new byte[length]);
    assertThatIOException()
        .isThrownBy(() -> run(download(source, copy, false, PLENTY)))
        .withMessageContaining("checksum");
    assertThat(arrived).isEmpty();
    run(download(source, copy, false, PLENTY));
    assertThat(copy.path).hasBinaryContent(content);
  }

  @Test
  void aFileIsPassedOnAsItArrives() throws Exception {
    GrowingFile onward = expected("onward");
    Future<?> passed = passOn(onward);
    passed.get();
    assertThat(onward.path).hasBinaryContent(content);
  }

  @Test
  void aDamagedFileIsReportedAtItsSourceAndNeitherKeptNorPassedOnWhole() throws Exception {
    Loopback.damageFirstByte(source.path);
    GrowingFile onward = expected("onward");
    assertThatThrownBy(passOn(onward)::get).hasCauseInstanceOf(IOException.class);
    assertThat(copy.path).doesNotExist();
    assertThat(onward.path.toFile().length()).isLessThan(BYTES);
    assertThat(arrived).isEmpty();
    assertThat(sentCrc.get()).isEqualTo(Loopback.crcOf(Files.readAllBytes(source.path)));
  }

  @Test
  void nothingIsFetchedWithoutRoomForAll() {
    assertThatThrownBy(() -> run(download(source, copy, false, new StagingRoom(() -> BYTES, 1))))
        .isInstanceOf(StagingRoom.NoRoomException.class);
    assertThat(copy.path).doesNotExist();
  }

  /** Fetches the copy while another server, which checks nothing, is waiting for it. */
  private Future<?> passOn(GrowingFile onward) throws InterruptedException {
    supplied.add(copy);
    Download first = download(source, copy, false, PLENTY);
    FutureTask<?> second =
        new FutureTask<>(() -> {
          run(new Download(List.of(onward), false, PLENTY, this));
          return true;
        });
    Thread.ofPlatform().start(second);
    begun.acquire();
    try {
      run(first);
    } catch (IOException e) {
      assertThat(e).hasMessageContaining("checksum");
      first.withdraw();
    }
    return second;
  }

  private GrowingFile expected(String file) {
    return GrowingFile.expected("layer", place.resolve(file), BYTES);
  }

  private Download download(
      GrowingFile from, GrowingFile to, boolean betweenSites, StagingRoom room) {
    supplied.add(from);
    return new Download(List.of(to), betweenSites, room, this);
  }

  private void run(Download download) throws IOException, InterruptedException {
    download.use(loopback.network.openForLayers(loopback.address));
  }

  @Override
  public FileLink.Sink checkOf(GrowingFile file) {
    return file.equals(copy)
        ? new LayerCheck(new LayerRef("a".repeat(32), Loopback.crcOf(content), BYTES))
        : _ -> {};
  }

  @Override
  public void synced(GrowingFile file, long bytes) {
    if (bytes == BYTES) {
      arrived.add(file);
    }
  }
}
