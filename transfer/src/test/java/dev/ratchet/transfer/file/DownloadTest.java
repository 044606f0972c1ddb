package dev.ratchet.transfer.file;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.ratchet.peer.FileLink;
import dev.ratchet.replication.port.Intake;
import dev.ratchet.replication.port.Outflow;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DownloadTest implements Download.Recipient {
  private final List<String> arrived = new CopyOnWriteArrayList<>();
  private volatile Thread failed;

  @Test
  void aFailureWhileSyncsAreQueuedKeepsWhatHasArrived(@TempDir Path place) throws IOException {
    Path source = Files.writeString(place.resolve("source"), "s");
    List<GrowingFile> files =
        Stream.of("first", "second", "failing")
            .map(name -> GrowingFile.expected(name, place.resolve(name), 1))
            .toList();
    try (Loopback loopback = new Loopback()) {
      loopback.network.serveLayers(
          new Upload(name -> Optional.of(GrowingFile.whole(name, source, 1)), (_, _) -> {}));
      Download download = new Download(files, false, Loopback.PLENTY, this);
      assertThatThrownBy(() -> download.use(loopback.network.openForLayers(loopback.address)))
          .hasMessage("cut short");
    }
    assertThat(place.resolve("first")).hasContent("s");
    assertThat(place.resolve("second")).hasContent("s");
    assertThat(arrived).containsExactly("first", "second");
  }

  @Test
  void itTellsAWaitForItsSourceFromAWaitForItsDisk(@TempDir Path place) throws Exception {
    GrowingFile upstream =
        GrowingFile.expected("file", Files.writeString(place.resolve("source"), "ab"), 2);
    upstream.setGrowing(true);
    upstream.setWritten(1);
    try (Loopback loopback = new Loopback()) {
      loopback.network.serveLayers(new Upload(_ -> Optional.of(upstream), (_, _) -> {}));
      Download download =
          new Download(
              List.of(GrowingFile.expected("file", place.resolve("file"), 2)),
              false,
              Loopback.PLENTY,
              this);
      FutureTask<Boolean> fetch = start(download, loopback);

      await().until(download::intake, new Intake(1, true)::equals);
      upstream.setWritten(2);
      await().until(download::intake, new Intake(2, false)::equals);
      assertThat(fetch).isNotDone();

      arrived.add("the sync may end");
      assertThat(fetch.get()).isTrue();
    }
  }

  /** A pipe cannot be opened until it has a writer, and so stands in for a disk that hangs. */
  @Test
  void anUploadTellsAWaitForItsDiskFromAWaitForItsOwnSource(@TempDir Path place) throws Exception {
    Path pipe = place.resolve("pipe");
    assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor()).isZero();
    GrowingFile first =
        GrowingFile.expected("first", Files.writeString(place.resolve("source"), "ab"), 2);
    first.setGrowing(true);
    first.setWritten(1);
    Upload upload =
        new Upload(
            name -> Optional.of(name.equals("first") ? first : GrowingFile.whole(name, pipe, 2)),
            (_, _) -> {});
    arrived.add("no sync need wait");
    try (Loopback loopback = new Loopback()) {
      loopback.network.serveLayers(upload);
      List<GrowingFile> files =
          Stream.of("first", "second")
              .map(name -> GrowingFile.expected(name, place.resolve(name), 2))
              .toList();
      FutureTask<Boolean> fetch =
          start(new Download(files, false, Loopback.PLENTY, this), loopback);

      await().until(upload::outflow, new Outflow(1, false)::equals);
      first.setWritten(2);
      await().during(Duration.ofMillis(200)).until(upload::outflow, new Outflow(2, true)::equals);

      Files.newOutputStream(pipe).close();
      assertThatThrownBy(fetch::get).hasCauseInstanceOf(IOException.class);
      assertThat(upload.outflow()).isEqualTo(new Outflow(2, false));
    }
  }

  private static FutureTask<Boolean> start(Download download, Loopback loopback) {
    FutureTask<Boolean> fetch =
        new FutureTask<>(() -> {
          download.use(loopback.network.openForLayers(loopback.address));
          return true;
        });
    Thread.ofPlatform().daemon().start(fetch);
    return fetch;
  }

  @Override
  public FileLink.Sink checkOf(GrowingFile file) {
    if (file.name.equals("failing")) {
      failed = Thread.currentThread();
      throw new IllegalStateException("cut short");
    }
    return _ -> {};
  }

  /** The first sync lasts until the download has failed and waits for it, or a test ends it. */
  @Override
  public void synced(GrowingFile file, long bytes) {
    while (arrived.isEmpty() && (failed == null || failed.getState() == Thread.State.RUNNABLE)) {
      Thread.onSpinWait();
    }
    arrived.add(file.name);
  }
}
