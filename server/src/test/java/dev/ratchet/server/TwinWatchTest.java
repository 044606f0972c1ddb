package dev.ratchet.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
final class TwinWatchTest {
  @Test
  void itsThreadDoesNotSleepOnAfterItsRun(@TempDir Path folder) throws Exception {
    LocalCluster cluster = new LocalCluster(folder);
    List<Thread> watches = List.of();
    try (var _ = cluster.start("a", cluster.first);
        var _ = cluster.start("b", LocalCluster.freeAddress())) {
      while (watches.size() < 2) {
        Thread.sleep(20);
        watches =
            Thread.getAllStackTraces().keySet().stream()
                .filter(thread -> thread.getName().equals("twin-watch"))
                .toList();
      }
    }

    // The last to start has nearly all of its pause of 10 s left.
    for (Thread watch : watches) {
      assertThat(watch.join(Duration.ofSeconds(6))).isTrue();
    }
  }
}
