package dev.ratchet.transfer.file;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.ratchet.peer.FileLink;
import dev.ratchet.replication.port.Intake;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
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
      FutureTask<Boolean> fetch =
          new FutureTask<>(() -> {
            download.use(loopback.network.openForLayers(loopback.address));
            return true;
          });
      Thread.ofPlatform().daemon().start(fetch);

      await().until(download::intake, new Intake(1, true)::equals);
      upstream.setWritten(2);
      await().until(download::intake, new Intake(2, false)::equals);
      assertThat(fetch).isNotDone();

      arrived.add("the sync may end");
      assertThat(fetch.get()).isTrue();
    }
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
