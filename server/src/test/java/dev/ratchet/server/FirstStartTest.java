package dev.ratchet.server;

import static dev.ratchet.server.LocalCluster.BASE;
import static dev.ratchet.server.LocalCluster.HOSTS;
import static dev.ratchet.server.LocalCluster.freeAddress;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ratchet.server.setup.Credentials;
import dev.ratchet.server.setup.Refounding;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What can go wrong between init and the second server. */
@Timeout(120)
final class FirstStartTest {
  @TempDir Path folder;
  private LocalCluster cluster;

  @BeforeEach
  void found() throws IOException {
    cluster = new LocalCluster(folder);
  }

  @Test
  void aFounderThatRestartedAloneIsFoundedAgain() throws Exception {
    Refounding again = new Refounding(folder.resolve("a"), cluster.credentials, HOSTS);
    try (Server alone = cluster.start("a", cluster.first)) {
      cluster.awaitLog("A server alone");
      assertThatThrownBy(again::run).hasMessageContaining("another server is using");
    }
    try (Server stuck = cluster.start("a", cluster.first)) {
      cluster.awaitLog("Waiting for a server that knows the voters");
    }
    assertThatThrownBy(again::run).hasMessageContaining("needs new credentials");
    Files.move(cluster.credentials.resolve(Credentials.SECRET), folder.resolve("old-secret"));
    assertThat(again.run()).isEqualTo(BASE);

    String second = freeAddress();
    try (Server a = cluster.start("a", cluster.first);
        Server b = cluster.start("b", second)) {
      a.firstServing().get(60, SECONDS);
      b.firstServing().get(60, SECONDS);
      assertThat(b.directory().orElseThrow().get(BASE)).isNotNull();
    }
    Path unused = folder.resolve("unused");
    for (String member : List.of("a", "b")) {
      assertThatThrownBy(new Refounding(folder.resolve(member), unused, HOSTS)::run)
          .hasMessageContaining("has been part of a running cluster");
    }
    assertThat(unused).doesNotExist();
  }

  @Test
  void aTimeoutAtTheOwnAddressIsTriedAgainButARefusalIsNot() throws Exception {
    ServerSocket silent = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
    try (Server server =
        cluster.start(
            "a", "127.0.0.1:" + silent.getLocalPort(), "--peer-listen=" + cluster.first)) {
      try (Socket _ = silent.accept()) {
        silent.close();
        cluster.awaitLog("Trying again");
      }
      assertThatThrownBy(server::awaitEnd)
          .hasMessageContainingAll("does not lead to this server", "refused");
      assertThat(server.counters()).containsEntry("runs_total", 2L);
    }
  }
}
