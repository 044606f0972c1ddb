package dev.ratchet.server;

import static dev.ratchet.server.LocalCluster.BASE;
import static dev.ratchet.server.LocalCluster.HOSTS;
import static dev.ratchet.server.LocalCluster.freeAddress;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ratchet.disk.DataDirectory;
import dev.ratchet.disk.DiskLimits;
import dev.ratchet.disk.FileDisk;
import dev.ratchet.disk.JournalListener;
import dev.ratchet.replication.port.Ticket;
import dev.ratchet.replication.record.Identity;
import dev.ratchet.server.config.Config;
import dev.ratchet.server.setup.Credentials;
import dev.ratchet.server.setup.FoundingTicket;
import dev.ratchet.server.setup.Refounding;
import java.io.IOException;
import java.io.UncheckedIOException;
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
  void aFounderThatMovedIsFoundedAgain() throws Exception {
    Refounding again = new Refounding(folder.resolve("a"), cluster.credentials, HOSTS);
    try (Server alone = cluster.start("a", freeAddress())) {
      cluster.awaitLog("A server alone");
      assertThatThrownBy(() -> again.run(ticket(null)))
          .hasMessageContaining("another server is using");
    }
    try (Server stuck = cluster.start("a", cluster.first)) {
      cluster.awaitLog("Waiting for a server that knows the voters");
    }
    assertThatThrownBy(() -> again.run(ticket(null))).hasMessageContaining("needs new credentials");
    Files.move(cluster.credentials.resolve(Credentials.SECRET), folder.resolve("old-secret"));
    assertThat(again.run(ticket(null))).isEqualTo(BASE);

    foundWithASecondServer();
    Path unused = folder.resolve("unused");
    for (String member : List.of("a", "b")) {
      assertThatThrownBy(
              () -> new Refounding(folder.resolve(member), unused, HOSTS).run(ticket(null)))
          .hasMessageContaining("has been part of a running cluster");
    }
    assertThat(unused).doesNotExist();
  }

  @Test
  void aFounderThatRestartedAloneWithNoTokenStillFounds() throws Exception {
    try (Server alone = cluster.start("a", cluster.first)) {
      cluster.awaitLog("it founded the directory");
    }
    foundWithASecondServer();
  }

  @Test
  void aSnapshotFromBeforeTheFirstStartFindsItsTicketSpent() throws Exception {
    Path state = DataDirectory.stateIn(folder.resolve("a"));
    byte[] ticket = Files.readAllBytes(state.resolve("ticket"));
    foundWithASecondServer();
    Files.write(state.resolve("ticket"), ticket);
    // The credentials are reverted too.
    try (var notes = Files.newDirectoryStream(cluster.credentials, "ratchet-founding-*")) {
      Files.delete(notes.iterator().next());
    }
    assertThat(take(cluster.config("a", cluster.first))).isEqualTo(Ticket.VOID);
  }

  @Test
  void aCloneFromBeforeTheFirstStartFindsItsTicketTaken() throws Exception {
    assertThat(take(cluster.config("a", cluster.first))).isEqualTo(Ticket.NEW);
    try (Server clone = cluster.start("a", freeAddress())) {
      cluster.awaitLog("may be a snapshot from before the first start");
    }
  }

  @Test
  void aTicketHoldsOnlyForTheAddressAndTokenThatInitKnew() throws Exception {
    Path token = Files.writeString(folder.resolve("generation"), "monday");
    cluster.token = "file:" + token;
    Config first = cluster.config("a", cluster.first);
    Files.delete(cluster.credentials.resolve(Credentials.SECRET));
    new Refounding(folder.resolve("a"), cluster.credentials, HOSTS).run(ticket(first));

    assertThat(take(cluster.config("a", freeAddress()))).isEqualTo(Ticket.VOID);
    Files.writeString(token, "friday");
    assertThat(take(first)).isEqualTo(Ticket.VOID);
    Files.writeString(token, "monday");
    assertThat(take(first)).isEqualTo(Ticket.NEW);
  }

  @Test
  void aPeerThatServesAnotherClusterUnderTheSameCredentialsIsAnAlarm() throws Exception {
    Path twin = copyOfA();
    try (DataDirectory data = DataDirectory.ofAnyCluster(twin, DiskLimits.of(Long.MAX_VALUE, 0));
        FileDisk disk = data.open(data.current(), JournalListener.NONE)) {
      disk.deleteTicket();
      disk.saveIdentity(Identity.founding());
    }
    String third = freeAddress();
    cluster.peers = cluster.first + "," + third;
    try (Server c = cluster.start("copy", third);
        Server d = cluster.start("d", freeAddress())) {
      c.firstServing().get(60, SECONDS);
      d.firstServing().get(60, SECONDS);
      assertThat(c.twinAlarms()).isEmpty();
      cluster.peers = cluster.first;
      try (Server a = cluster.start("a", cluster.first);
          Server b = cluster.start("b", freeAddress())) {
        while (c.twinAlarms().isEmpty()) {
          Thread.sleep(50);
        }
        assertThat(c.twinAlarms().getFirst()).startsWith(cluster.first + " serves another cluster");
      }
    }
  }

  @Test
  void aDirectoryThatIsReplacedBeforeItsStoreOpensIsOpenedAgain() throws Exception {
    Path data = folder.resolve("a");
    Path snapshot = copyOfA();
    // The note makes the server log a line once it holds the lock.
    Files.writeString(DataDirectory.stateIn(data).resolve("damage"), "a pause");
    cluster.onLog =
        line -> {
          if (line.endsWith("is damaged: a pause")) {
            shell("rm -r \"$0\" && mv \"$1\" \"$0\"", data, snapshot);
          }
        };
    try (Server server = cluster.start("a", cluster.first)) {
      cluster.awaitLog("its files are a copy");
      assertThat(server.counters()).containsEntry("run_failures_total", 0L);
    }
  }

  private Path copyOfA() {
    Path copy = folder.resolve("copy");
    shell("cp -a \"$0\" \"$1\"", folder.resolve("a"), copy);
    return copy;
  }

  private static void shell(String script, Path first, Path second) {
    try {
      Process shell = new ProcessBuilder("sh", "-c", script, "" + first, "" + second).start();
      assertThat(shell.onExit().join().exitValue()).isZero();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void foundWithASecondServer() throws Exception {
    try (Server a = cluster.start("a", cluster.first);
        Server b = cluster.start("b", freeAddress())) {
      a.firstServing().get(60, SECONDS);
      b.firstServing().get(60, SECONDS);
      assertThat(b.directory().orElseThrow().get(BASE)).isNotNull();
    }
  }

  private static FoundingTicket ticket(Config server) {
    return FoundingTicket.issue(server, _ -> {});
  }

  private static Ticket take(Config server) throws IOException {
    try (DataDirectory data =
            DataDirectory.ofAnyCluster(server.data(), DiskLimits.of(Long.MAX_VALUE, 0));
        FileDisk disk = data.open(data.current(), JournalListener.NONE)) {
      return FoundingTicket.take(disk, server);
    }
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
