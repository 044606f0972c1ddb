package dev.ratchet.transfer.file;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ratchet.peer.FileLink;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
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

  @Override
  public FileLink.Sink checkOf(GrowingFile file) {
    if (file.name.equals("failing")) {
      failed = Thread.currentThread();
      throw new IllegalStateException("cut short");
    }
    return _ -> {};
  }

  /** The first sync lasts until the download has failed and waits for it. */
  @Override
  public void synced(GrowingFile file, long bytes) {
    while (arrived.isEmpty() && (failed == null || failed.getState() == Thread.State.RUNNABLE)) {
      Thread.onSpinWait();
    }
    arrived.add(file.name);
  }
}
