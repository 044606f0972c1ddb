package dev.ratchet.system;

import static dev.ratchet.system.Cluster.eventually;
import static dev.ratchet.system.Programs.ratchet;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.admin.api.SecretMessages.HeldSecrets;
import dev.ratchet.admin.client.AdminClient;
import dev.ratchet.lab.LabServer;
import dev.ratchet.peer.trust.Keyring;
import dev.ratchet.server.setup.Credentials;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The rotation that a removal owes, since the removed server knows the secret. */
class OwedRotationTest {
  private static final String ALARM = "the removed credentials still work";

  @Test
  void aRemovalThatIsEndedHalfWayRaisesAnAlarmAndCanBeRunAgain() throws Exception {
    try (Cluster cluster = Cluster.up()) {
      cluster.lab("stop", "s2").ok();
      Path lab = cluster.lab().directory();
      Path secret = lab.resolve("credentials/cluster-secret.pem");
      String old = Files.readString(secret);
      // Its output is a full pipe, so it stands still at its first line: after the removal.
      String stuckAtFirstLine =
          "dd if=/dev/zero of=/dev/stdout bs=4096 oflag=nonblock 2>/dev/null;"
              + " while \"$0\" remove s2 --lab \"$1\" --timeout 600; [ $? = 1 ]; do sleep 1; done";
      String program = Programs.ROOT.resolve("ratchet").toString();
      Process removal =
          new ProcessBuilder("sh", "-c", stuckAtFirstLine, program, lab.toString())
              .redirectError(Redirect.DISCARD)
              .start();
      try {
        eventually(() -> cluster.ratchet("status", "--check").failsWith(ALARM));
        removal.descendants().forEach(ProcessHandle::destroyForcibly);
        removal.waitFor();
      } finally {
        removal.descendants().forEach(ProcessHandle::destroyForcibly);
        removal.destroyForcibly();
      }

      assertThat(secret).hasContent(old);
      eventually(() -> cluster.ratchet("status", "--check").failsWith(ALARM));
      cluster.ratchet("remove", "s9").failsWith("no server");
      eventually(() -> cluster.ratchet("remove", "s2").ok());
      assertThat(Credentials.load(secret.getParent()).rotating()).isFalse();

      // One server's file does not show whether the others have taken the last step.
      String rotated = Files.readString(secret);
      eventually(() -> cluster.ratchet("remove", "s2").ok());
      assertThat(secret).content().isNotEqualTo(rotated);
    }
  }

  @Test
  void aStepIsTakenInTheFormThatTheLastReleaseSends() throws IOException {
    try (Cluster cluster = Cluster.up("--servers", 2)) {
      Keyring keyring = Credentials.load(cluster.lab().directory().resolve("credentials"));
      HeldSecrets held =
          new AdminClient(() -> keyring, Cluster.PATIENCE)
              .post(
                  cluster.lab().server("s0").consoleUrl(),
                  "secret",
                  Map.of("pem", keyring.step().pem()),
                  HeldSecrets.class);
      assertThat(held.newest()).isEqualTo(2);
    }
  }

  /** Nobody serves, and the snapshot has none of the keys that its server published last. */
  @Test
  void aServerThatIsRevertedToBeforeARemovalGetsTheSecretAgain(@TempDir Path monday)
      throws IOException {
    try (Cluster cluster = Cluster.up("--own-credentials")) {
      Path credentials = credentials(cluster, "s1");
      cluster.lab().snapshot("s1", "monday");
      Programs.run("cp", "-rT", credentials, monday).ok();
      cluster.lab("kill", "s1").ok();
      emptyDisk(cluster, "s1");
      Files.delete(credentials.resolve("spare-key"));
      cluster.lab("start", "s1").ok();
      cluster.awaitServing("s1");
      eventually(() -> on(cluster, "s0", "status", "--check").ok());
      cluster.lab("kill", "s2").ok();
      eventually(() -> on(cluster, "s0", "remove", "s2").ok());
      eventually(() -> cluster.modify("s0", People.add(UUID.randomUUID().toString())).ok());

      cluster.lab("kill", "s0", "s1").ok();
      Programs.run("cp", "-rT", monday, credentials).ok();
      cluster.lab().start(List.of("s0"));
      cluster.lab().revert("s1", "monday", false);
      cluster.awaitServing("s1");
      assertThat(Credentials.load(credentials))
          .isEqualTo(Credentials.load(credentials(cluster, "s0")));
    }
  }

  @Test
  void aServerThatMissedTwoRotationsAndLostItsDiskGetsTheSecret() throws IOException {
    try (Cluster cluster = Cluster.up("--own-credentials", "--servers", 5)) {
      cluster.lab("kill", "s3").ok();
      eventually(() -> cluster.modify("s0", People.add(UUID.randomUUID().toString())).ok());
      cluster.lab("kill", "s4").ok();
      for (int i = 0; i < 2; i++) {
        eventually(
            () -> assertThat(on(cluster, "s0", "remove", "s4").ok()).contains("by themselves: s3"));
      }
      eventually(() ->
          on(cluster, "s1", "status", "--credentials", credentials(cluster, "s4"))
              .failsWith("the replaced secret"));
      eventually(
          () -> on(cluster, "s0", "status", "--check").failsWith("s3: ALARM. It may still accept"));

      emptyDisk(cluster, "s3");
      cluster.lab().start(List.of("s3", "s4"));
      cluster.awaitLog("s4", "its peers have moved on to secret");
      eventually(() -> assertThat(on(cluster, "s3", "status", "--check").ok()).contains("4 of 4"));
      assertThat(Credentials.load(credentials(cluster, "s4"))).hasToString("uses secret 1");
    }
  }

  @Test
  void aRemovalThatCannotRotateChangesNoSecretAndItsAlarmLasts(@TempDir Path workstation)
      throws IOException {
    try (Cluster cluster = Cluster.up("--own-credentials")) {
      Path host = cluster.lab().directory().resolve("s0");
      Path config = host.resolve("ratchet.conf");
      Path secret = host.resolve("credentials/cluster-secret.pem");
      Programs.run("cp", "-rT", secret.getParent(), workstation).ok();
      ratchet("secret", "step", "--credentials", secret.getParent()).ok();
      String staged = Files.readString(secret);
      eventually(() ->
          assertThat(ratchet("secret", "show", "--config", config).ok()).contains("also accepts"));
      cluster.lab().snapshot("s0", "monday");
      cluster.lab("kill", "s1", "s2").ok();

      eventually(() ->
          on(cluster, "s0", "remove", "s2", "--credentials", workstation).failsWith("STILL WORK"));
      assertThat(secret).hasContent(staged);
      eventually(() -> on(cluster, "s0", "status", "--check").failsWith(ALARM));

      // Neither a readmission ends it, nor a revert of the only server that was told.
      on(cluster, "s0", "readmit", "s2").ok();
      cluster.lab().start(List.of("s1", "s2"));
      for (String server : List.of("s1", "s2")) {
        cluster.awaitServing(server);
        cluster.awaitMetric(server, "ratchet_removed_servers_with_secret 1");
      }
      cluster.lab().revert("s0", "monday", false);
      cluster.awaitMetric("s0", "ratchet_removed_servers_with_secret 1");
      eventually(() -> on(cluster, "s0", "secret", "rotate").ok());
      eventually(() -> on(cluster, "s0", "status", "--check").ok());
    }
  }

  @Test
  void aServerWhoseRemovalWasGivenUpDoesNotGetTheNextSecret() throws IOException {
    try (Cluster cluster = Cluster.up("--own-credentials")) {
      List<String> kept = List.of("s0", "s1", "s2");
      cluster.lab().snapshot("s0", "image");
      cluster.lab("clone", "s0@image", "s3", "s4").ok();
      cluster.awaitServing("s3", "s4");
      for (String server : kept) {
        eventually(
            () -> assertThat(on(cluster, server, "status", "--check").ok()).contains("5 of 5"));
        cluster.lab().snapshot(server, "monday");
      }
      cluster.lab("kill", "s4").ok();
      eventually(() -> on(cluster, "s0", "remove", "s4").ok());

      cluster.lab("kill", "s0", "s1", "s2", "s3").ok();
      for (String server : kept) {
        cluster.lab().revert(server, "monday", false);
      }
      for (String name : kept) {
        LabServer server = cluster.lab().server(name);
        eventually(() -> {
          on(cluster, "s0", "reopen");
          assertThat(server.serving()).isTrue();
        });
      }
      eventually(() -> on(cluster, "s0", "remove", "s3").ok());

      assertThat(Credentials.load(credentials(cluster, "s0")).entitled())
          .accepts(cluster.lab().server("s1").peerAddress())
          .rejects(cluster.lab().server("s4").peerAddress());
    }
  }

  private static void emptyDisk(Cluster cluster, String server) {
    Programs.run("rm", "-r", credentials(cluster, server).resolveSibling("data")).ok();
  }

  private static Path credentials(Cluster cluster, String server) {
    return cluster.lab().directory().resolve(server).resolve("credentials");
  }

  private static Outcome on(Cluster cluster, String server, Object... command) {
    Path config = credentials(cluster, server).resolveSibling("ratchet.conf");
    return ratchet(Cluster.join(List.of(command), "--config", config));
  }
}
