package dev.ratchet.system;

import static dev.ratchet.system.Cluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A tombstone stays for as long as another server may have undeleted its entry. */
class PurgeTest {
  @AutoClose private Cluster cluster;
  private long deletedAt;

  @Test
  void aPurgeWaitsForAServerThatIsAwayForASecondLifetime() throws IOException {
    cluster = Cluster.up("--set", "tombstone-lifetime=10s");
    cluster.modify("s0", People.add("leaver")).ok();
    cluster.lab().stop(List.of("s2"));
    delete();

    assertThat(timeToPurge("s0")).isGreaterThan(Duration.ofSeconds(19));
  }

  @Test
  void oneClockThatIsAheadPurgesNothingEarly() throws IOException {
    cluster = Cluster.up("--set", "tombstone-lifetime=25s");
    cluster.modify("s0", People.add("leaver")).ok();
    delete();
    cluster.lab().stop(List.of("s1"));
    cluster.startWithClock("s1", "+200d");

    assertThat(timeToPurge("s1")).isGreaterThan(Duration.ofSeconds(24));
  }

  @Test
  void aPurgeGoesByTheLongestLifetimeOfAnyServer() throws IOException {
    cluster = Cluster.up("--set", "tombstone-lifetime=2s");
    cluster.lab().stop(List.of("s2"));
    Path config = cluster.lab().server("s2").config();
    Files.writeString(
        config, Files.readString(config).replaceAll("(tombstone-lifetime.*)2s", "$112s"));
    cluster.lab().start(List.of("s2"));
    cluster.awaitServing("s2");
    eventually(() -> cluster.modify("s2", People.add("leaver")).ok());
    delete();

    assertThat(timeToPurge("s0")).isGreaterThan(Duration.ofSeconds(11));
  }

  private void delete() {
    deletedAt = System.nanoTime();
    eventually(() -> cluster.modify("s0", People.delete("leaver")).ok());
  }

  private Duration timeToPurge(String server) {
    cluster.awaitMetric(server, "ratchet_store_tombstones_purged_total 1");
    return Duration.ofNanos(System.nanoTime() - deletedAt);
  }
}
