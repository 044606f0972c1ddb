package dev.ratchet.server;

import static dev.ratchet.server.LocalCluster.freeAddress;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.disk.DataDirectory;
import dev.ratchet.replication.Replica;
import dev.ratchet.replication.ledger.Claims;
import dev.ratchet.replication.ledger.PoolRange;
import dev.ratchet.replication.port.Tuning;
import dev.ratchet.replication.record.Trust;
import dev.ratchet.server.config.Config;
import dev.ratchet.server.setup.FoundingTicket;
import dev.ratchet.server.setup.Restoration;
import dev.ratchet.server.setup.UsedPools;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What a server makes of a backup that is put into its data directory. */
@Timeout(300)
final class RestoredStartTest {
  @TempDir Path folder;
  private LocalCluster cluster;
  private Path token;

  @BeforeEach
  void backUp() throws Exception {
    cluster = new LocalCluster(folder);
    token = Files.writeString(folder.resolve("generation"), "monday");
    cluster.token = "file:" + token;
    try (Server a = cluster.start("a", cluster.first);
        Server b = cluster.start("b", freeAddress())) {
      a.firstServing().get();
      b.firstServing().get();
      for (String copy : List.of("one", "two", "three")) {
        a.checkpoint(folder.resolve("backup-" + copy)).get();
      }
    }
  }

  @Test
  void aSnapshotFromBetweenARestoreAndTheStartCountsAsReverted() throws Exception {
    String address = freeAddress();
    FoundingTicket ticket = FoundingTicket.issue(cluster.config("one", address), _ -> {});
    FoundingTicket unused = FoundingTicket.issue(cluster.config("three", address), _ -> {});

    assertThat(trustAfterRestore("one", address, ticket)).isEqualTo(Trust.REPLACED);
    assertThat(trustAfterRestore("two", address, ticket)).isEqualTo(Trust.REVERTED);
    Files.writeString(token, "friday");
    assertThat(trustAfterRestore("three", address, unused)).isEqualTo(Trust.REVERTED);
  }

  @Test
  void theChangesInFilesFromElsewhereCountAsHavingJustArrived() throws Exception {
    restore("one");
    assertThat(arrivalAfterStart("a", cluster.first)).isZero();
    assertThat(arrivalAfterStart("one", cluster.first)).isPositive();
    assertThat(arrivalAfterStart("backup-two", freeAddress())).isPositive();
  }

  @Test
  void aSecondWholeRestoreSkipsEveryPoolThatTheFirstCouldClaim() throws Exception {
    int[] first;
    restoreWhole("one");
    try (Server one = cluster.start("one", cluster.first);
        Server _ = cluster.start("mate", freeAddress())) {
      one.firstServing().get();
      PoolRange range = PoolRange.all(Tuning.DEFAULT.poolCount()).getFirst();
      first = ask(one, replica -> replica.ledger().claims().window(range));
      UsedPools note = new UsedPools(cluster.credentials, one.secret().clusterId());
      while (!IntStream.of(first).allMatch(note.read()::get)) {
        Thread.sleep(20);
      }
    }
    restoreWhole("two");
    try (Server two = cluster.start("two", cluster.first)) {
      BitSet taken = ask(two, replica -> replica.ledger().claims().takenAndNext(0, List.of()));
      assertThat(IntStream.of(first).filter(taken::get).count()).isEqualTo(Claims.WINDOW_POOLS);
    }
  }

  private void restoreWhole(String name) throws IOException {
    Config config = cluster.config(name, cluster.first);
    Restoration.beginEpoch(
        folder.resolve("backup-" + name), config, FoundingTicket.issue(config, _ -> {}));
    restore(name);
  }

  private Trust trustAfterRestore(String name, String address, FoundingTicket ticket)
      throws Exception {
    ticket.putIn(DataDirectory.stateIn(folder.resolve("backup-" + name)));
    restore(name);
    try (Server server = cluster.start(name, address)) {
      return ask(server, replica -> replica.status().identity().trust());
    }
  }

  private long arrivalAfterStart(String name, String address) throws Exception {
    try (Server server = cluster.start(name, address)) {
      return ask(
          server, _ -> server.directory().orElseThrow().published().syncFloor().seededSeconds());
    }
  }

  private void restore(String name) throws IOException {
    DataDirectory.restore(
        DataDirectory.stateIn(folder.resolve("backup-" + name)),
        Files.createDirectory(folder.resolve(name)));
  }

  /** It waits for the server's first run. */
  private static <T> T ask(Server server, Function<Replica, T> question) throws Exception {
    while (server.directory().isEmpty()) {
      Thread.sleep(20);
    }
    return server.ask(question).get();
  }
}
