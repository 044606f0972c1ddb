package dev.ratchet.system;

import static dev.ratchet.system.Cluster.eventually;
import static dev.ratchet.system.Programs.ratchet;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/** Each mistake gets a message that names it, and the directory loses nothing. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class BadInputTest {
  @AutoClose private Cluster cluster;

  @BeforeAll
  void start() throws IOException {
    cluster = Cluster.up();
    cluster.modify("s2", People.add("keeper")).ok();
  }

  @AfterEach
  void nothingIsLost() throws IOException {
    cluster.lab().start(cluster.lab().running("s2") ? List.of() : List.of("s2"));
    cluster.awaitServing("s0", "s1", "s2");
    assertThat(cluster.values("s2", "(uid=keeper)", "uid")).containsExactly("keeper");
  }

  @Test
  void malformedRequest() throws IOException {
    try (Socket socket =
        new Socket(InetAddress.getLoopbackAddress(), cluster.lab().server("s2").ports().ldap())) {
      socket.getOutputStream().write("GET / HTTP/1.1\r\n\r\n".getBytes(US_ASCII));
      String noticeOfDisconnection = "1.3.6.1.4.1.1466.20036";
      assertThat(new String(socket.getInputStream().readAllBytes(), US_ASCII))
          .contains(noticeOfDisconnection);
    }
  }

  @Test
  void malformedLdifLeavesNoLab(@TempDir Path scratch) throws IOException {
    Path ldif = scratch.resolve("broken.ldif");
    Files.writeString(ldif, "dn: dc=example\nobjectClass: domain\nno colon here\n");
    Path lab = scratch.resolve("lab");
    ratchet("lab", "up", lab, "--ldif", ldif).failsWith("line 3");
    ratchet("lab", "up", lab, "--ldif", scratch.resolve("absent")).failsWith("absent");
    assertThat(lab).isEmptyDirectory();
  }

  @Test
  void wrongOptionsAndNames(@TempDir Path scratch) throws IOException {
    ratchet("lab", "up", scratch, "--servers", 1).failsWith("--servers must be from 2");
    ratchet("lab", "up", scratch, "--severs", 3).failsWith("--severs", "--servers");
    ratchet("lab", "up", scratch, "--cpus", "0-3/x").failsWith("--cpus", "'x'");
    ratchet("lab", "urls", scratch).failsWith("is not a lab");
    cluster.lab("revert", "s2", "never").failsWith("no snapshot named 'never'");
    cluster.lab("kill", "s2", "s9").failsWith("no server named 's9'");
    cluster.lab("join", "../out").failsWith("not a usable name");
    cluster.lab("join", "credentials").failsWith("is taken");
    cluster.lab("partition", "s0,s1", "s1,s2").failsWith("s1 is on two sides");
    serveS2("--cache-size", "lots").failsWith("cache-size", "512M");
    assertThat(cluster.lab().running("s2")).isTrue();
  }

  @Test
  void portInUse(@TempDir Path scratch) throws IOException {
    int port = cluster.lab().server("s2").ports().ldap();
    ratchet("lab", "up", scratch, "--base-port", port).failsWith(port + " is in use");
    cluster.lab().kill(List.of("s2"));
    try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      serveS2().failsWith("ldap-listen", "" + port);
    }
  }

  @Test
  void dataDirectoryOfAnotherCluster(@TempDir Path scratch) throws IOException {
    Path foreign = scratch.resolve("data");
    ratchet("init", "--data", foreign, "--credentials", scratch.resolve("credentials")).ok();
    cluster.lab().kill(List.of("s2"));
    serveS2("--data", foreign).failsWith("another cluster");
    cluster
        .ratchet("status", "--credentials", scratch.resolve("credentials"))
        .failsWith("credentials of this server's cluster");
  }

  /** The disk counts as full when it has less room than the server is told to keep free. */
  @Test
  void fullDisk() throws IOException {
    Path config = cluster.lab().server("s2").config();
    String original = Files.readString(config);
    cluster.lab().kill(List.of("s2"));
    Files.writeString(config, original + "min-free-space = 1000000G\n");
    cluster.lab().start(List.of("s2"));
    try {
      eventually(() -> assertThat(cluster.ratchet("status").ok()).containsPattern("s2: .* full"));
      eventually(() -> cluster.modify("s0", People.replace("keeper", "title", "saved")).ok());
    } finally {
      cluster.lab().kill(List.of("s2"));
      Files.writeString(config, original);
    }
    cluster.lab().start(List.of("s2"));
    cluster.awaitServing("s2");
    assertThat(cluster.values("s2", "(uid=keeper)", "title")).containsExactly("saved");
  }

  private Outcome serveS2(Object... options) throws IOException {
    Object[] serve = {"serve", "--config", cluster.lab().server("s2").config()};
    return ratchet(Cluster.join(List.of(serve), options));
  }
}
