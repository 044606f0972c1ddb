package dev.ratchet.server;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ratchet.interop.importing.ImportSettings.Strictness;
import dev.ratchet.platform.ServerLog;
import dev.ratchet.schema.Dn;
import dev.ratchet.server.config.Config;
import dev.ratchet.server.setup.Credentials;
import dev.ratchet.server.setup.Founding;
import dev.ratchet.server.setup.Refounding;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.logging.Logger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What can go wrong between init and the second server. */
@Timeout(120)
final class FirstStartTest {
  private final Logger log = Logger.getLogger(ServerLog.EVENTS);
  private final Queue<String> events = new ConcurrentLinkedQueue<>();

  @BeforeEach
  void listen() {
    log.setFilter(event -> events.add(event.getMessage()));
  }

  private static final List<String> HOSTS = List.of("localhost");
  private static final Dn BASE = Dn.of("o=ward");

  @TempDir Path folder;
  private Path credentials;
  private String first;

  @BeforeEach
  void found() throws IOException {
    credentials = folder.resolve("credentials");
    first = freeAddress();
    Path password = folder.resolve("password");
    new Founding(
            folder.resolve("a"),
            credentials,
            password,
            HOSTS,
            null,
            List.of(),
            BASE,
            Strictness.NONE)
        .run(_ -> {});
  }

  @Test
  void aFounderThatRestartedAloneIsFoundedAgain() throws Exception {
    Refounding again = new Refounding(folder.resolve("a"), credentials, HOSTS);
    try (Server alone = start("a", first, first)) {
      awaitLog("A server alone");
      assertThatThrownBy(again::run).hasMessageContaining("another server is using");
    }
    try (Server stuck = start("a", first, first)) {
      awaitLog("Waiting for a server that knows the voters");
    }
    assertThatThrownBy(again::run).hasMessageContaining("needs new credentials");
    Files.move(credentials.resolve(Credentials.SECRET), folder.resolve("old-secret"));
    assertThat(again.run()).isEqualTo(BASE);

    String second = freeAddress();
    try (Server a = start("a", first, first);
        Server b = start("b", second, second)) {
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
    try (Server server = start("a", "127.0.0.1:" + silent.getLocalPort(), first)) {
      try (Socket _ = silent.accept()) {
        silent.close();
        awaitLog("Trying again");
      }
      assertThatThrownBy(server::awaitEnd)
          .hasMessageContainingAll("does not lead to this server", "refused");
      assertThat(server.counters()).containsEntry("runs_total", 2L);
    }
  }

  private Server start(String name, String address, String listen) throws IOException {
    return Server.start(
        Config.parse(
            List.of(
                "--data=" + folder.resolve(name),
                "--credentials=" + credentials,
                "--address=" + address,
                "--peer-listen=" + listen,
                "--peers=" + first,
                "--ldap-listen=" + freeAddress(),
                "--audit-log=none",
                "--cache-size=32M",
                "--token=none")));
  }

  private void awaitLog(String text) throws InterruptedException {
    while (events.stream().noneMatch(line -> line.contains(text))) {
      Thread.sleep(20);
    }
  }

  /** A host of its own, with a port that the kernel gives to no other socket. */
  private static String freeAddress() {
    var random = ThreadLocalRandom.current();
    return "127.%d.%d.%d:10390"
        .formatted(random.nextInt(1, 255), random.nextInt(256), random.nextInt(1, 255));
  }
}
