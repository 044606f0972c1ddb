package dev.ratchet.system;

import static dev.ratchet.system.Cluster.eventually;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;

import com.unboundid.ldap.sdk.LDAPConnection;
import dev.ratchet.lab.LabServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;

/** Taking trust away, on servers that each have their own credentials and speak HTTPS. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class TrustTest {
  private static final String SECRET = "cluster-secret.pem";
  private static final List<String> SERVERS = List.of("s0", "s1", "s2");

  @AutoClose private Cluster cluster;

  @BeforeAll
  void start() throws IOException {
    cluster = Cluster.up("--own-credentials");
    cluster.lab().down();
    for (LabServer server : cluster.lab().servers()) {
      Files.writeString(
          server.config(),
          Files.readString(server.config())
              .replace("admin-listen = 127.0.0.1", "admin-listen = 0.0.0.0"));
    }
    cluster.lab().start(SERVERS);
    awaitHealth();
  }

  @Test
  void aRotationFailsNoSignInAndEndsTheOldCredentials(@TempDir Path old) throws Exception {
    copy(credentials("s0"), old);
    List<LDAPConnection> connections = new ArrayList<>();
    for (String server : SERVERS) {
      connections.add(cluster.connect(server));
    }
    var rotation = CompletableFuture.supplyAsync(() -> on("s0", "secret", "rotate").ok());
    do {
      for (LDAPConnection connection : connections) {
        connection.bind(cluster.lab().adminDn(), cluster.lab().adminPassword());
      }
    } while (!rotation.isDone());
    connections.forEach(LDAPConnection::close);

    assertThat(rotation.join()).contains("accepts only secret");
    for (String server : SERVERS) {
      assertThat(secret(server)).hasSameTextualContentAs(secret("s0"));
      on(server, "user", "add", "mallory", "--credentials", old).failsWith("the replaced secret");
    }
    awaitHealth();
    eventually(() -> cluster.modify("s1", People.add("after")).ok());
    on("s2", "verify").ok();
  }

  @Test
  void anOldImageIsToldWhatItNeedsAndTakesItWithoutARestart(@TempDir Path image) throws Exception {
    cluster.lab("snapshot", "s2", "old").ok();
    copy(credentials("s2"), image);
    on("s2", "secret", "rotate", "--without", "s2").failsWith("rotate on another server");
    assertThat(secret("s2")).hasSameTextualContentAs(image.resolve(SECRET));
    cluster.lab("kill", "s2").ok();
    on("s0", "secret", "rotate").failsWith("s2 would be shut out");
    assertThat(secret("s0")).hasSameTextualContentAs(image.resolve(SECRET));
    on("s0", "secret", "rotate", "--without", "s2").ok();
    cluster.lab("revert", "s2", "old").ok();

    String remedy = "copy cluster-secret.pem from a server that is serving";
    eventually(
        () -> on("s2", "status", "--check").failsWith(remedy + " into " + credentials("s2")));
    eventually(() -> on("s0", "status", "--check").failsWith("s2: The secrets differ", remedy));
    on("s2", "remove", "s0").failsWith("still running");
    cluster.awaitLog("s2", "its peers have moved on to secret");
    assertThat(cluster.ldap("ldapwhoami", "s2", "").exitCode()).isNotZero();

    Files.copy(secret("s0"), secret("s2"), REPLACE_EXISTING);
    awaitHealth();
  }

  @Test
  void aServerThatSleptThroughRotationsClosesAndRemembersWhy() throws Exception {
    cluster.lab("pause", "s2").ok();
    for (int i = 0; i < 2; i++) {
      on("s0", "secret", "rotate", "--without", "s2", "--timeout", 2).ok();
    }
    cluster.lab("resume", "s2").ok();
    String closed = "The cluster secret was replaced without this server";
    eventually(() -> on("s2", "status", "--check").failsWith(closed));
    assertThat(cluster.ldap("ldapwhoami", "s2", "").exitCode()).isNotZero();

    cluster.lab("partition", "s2").ok();
    cluster.lab("kill", "s2").ok();
    cluster.lab("start", "s2").ok();
    eventually(() -> on("s2", "status", "--check").failsWith(closed));
    on("s2", "reopen").ok();
    assertThat(on("s2", "status").out()).doesNotContain(closed);

    cluster.lab("heal").ok();
    eventually(() -> on("s2", "status", "--check").failsWith(closed));
    Files.copy(secret("s0"), secret("s2"), REPLACE_EXISTING);
    awaitHealth();
  }

  @Test
  void aRotationGivesNothingToAStrangerWithTheOldSecretAtAListedAddress() throws Exception {
    Path data = credentials("s2").resolveSibling("data");
    String old = Files.readString(secret("s2"));
    cluster.lab("kill", "s2").ok();
    Files.move(data, data.resolveSibling("data-of-the-real-server"));
    cluster.lab("partition", "s2").ok();
    cluster.lab().start(List.of("s2"));

    eventually(() -> on("s0", "secret", "rotate").failsWith("s2 answered from a disk"));
    assertThat(secret("s2")).hasContent(old);
    cluster.lab("heal").ok();
    awaitHealth();
  }

  @Test
  void rotationsAtOnceLeaveEveryServerWithOneSecret() {
    for (int round = 0; round < 3; round++) {
      SERVERS.stream()
          .map(server ->
              CompletableFuture.runAsync(
                  () -> on(server, "secret", "rotate"), task -> Thread.ofPlatform().start(task)))
          .toList()
          .forEach(CompletableFuture::join);
      on(SERVERS.get(round), "secret", "rotate").ok();
      for (String server : SERVERS) {
        assertThat(secret(server)).hasSameTextualContentAs(secret("s0"));
      }
    }
    awaitHealth();
  }

  @Test
  void aRotationThatWasCutShortIsFinishedByTheNext() throws Exception {
    on("s0", "secret", "show").ok();
    Programs.ratchet("secret", "step", "--credentials", credentials("s0")).ok();
    Files.copy(secret("s0"), secret("s1"), REPLACE_EXISTING);
    Files.copy(secret("s0"), secret("s2"), REPLACE_EXISTING);
    eventually(() ->
        assertThat(on("s0", "secret", "show").ok().lines())
            .hasSize(3)
            .allMatch(line -> line.contains("also accepts")));
    Programs.ratchet("secret", "step", "--credentials", credentials("s1")).ok();
    eventually(() ->
        assertThat(
                on("s0", "secret", "show").ok().lines().map(line -> line.substring(2)).distinct())
            .hasSize(2));

    on("s0", "secret", "rotate").ok();
    assertThat(on("s2", "secret", "show").ok()).doesNotContain("also accepts");
    awaitHealth();
  }

  @Test
  @Order(Integer.MAX_VALUE)
  void aRemovedServersCredentialsAdministerNothing() throws Exception {
    cluster.lab("kill", "s2").ok();
    eventually(() -> assertThat(on("s0", "remove", "s2").ok()).contains("accepts only secret"));
    for (String server : List.of("s0", "s1")) {
      on(server, "status", "--credentials", credentials("s2")).failsWith("the replaced secret");
    }
    awaitHealth();

    // Its way back takes both an operator's word and the new secret.
    cluster.lab("start", "s2").ok();
    on("s0", "readmit", cluster.lab().server("s2").peerAddress()).ok();
    eventually(() -> on("s2", "status", "--check").failsWith("its peers have moved on"));
    Files.copy(secret("s0"), secret("s2"), REPLACE_EXISTING);
    eventually(() -> assertThat(on("s0", "status", "--check").ok()).contains("3 of 3 serving"));
  }

  private Outcome on(String server, Object... command) {
    return Programs.ratchet(
        Cluster.join(
            List.of(command),
            "--config",
            cluster.lab().directory().resolve(server).resolve("ratchet.conf")));
  }

  private void awaitHealth() {
    eventually(() -> on("s0", "status", "--check").ok());
  }

  private Path credentials(String server) {
    return cluster.lab().directory().resolve(server).resolve("credentials");
  }

  private Path secret(String server) {
    return credentials(server).resolve(SECRET);
  }

  private static void copy(Path from, Path to) {
    Programs.run("cp", "-rT", from, to).ok();
  }
}
