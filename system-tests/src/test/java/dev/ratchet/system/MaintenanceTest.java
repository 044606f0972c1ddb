package dev.ratchet.system;

import static dev.ratchet.system.Cluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import com.unboundid.ldap.sdk.LDAPConnection;
import dev.ratchet.lab.LabServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class MaintenanceTest {
  @AutoClose private Cluster cluster;

  @BeforeAll
  void start() throws IOException {
    cluster = Cluster.up("--servers", 4);
  }

  @BeforeEach
  void awaitHealth() {
    cluster.ratchet("status", "--check", "--wait", 90).ok();
  }

  @Test
  void drainedServersTakeNoClientsUntilTheyAreRevertedOrTheDrainEnds() throws Exception {
    cluster.lab().snapshot("s2", "weekly");
    cluster.modify("s2", People.add("late")).ok();
    try (LDAPConnection pooled = cluster.connect("s2")) {
      assertThat(cluster.ratchet("drain", "s2", "s3", "--notice", 0).ok())
          .contains("s2: safe", "s3: safe");
      eventually(() -> assertThat(pooled.isConnected()).isFalse());
    }
    assertThat(cluster.lab().server("s3").serving()).isFalse();
    assertThat(cluster.httpStatus("s3", "ready")).isEqualTo(404);
    assertThat(cluster.ratchet("status").ok()).contains("s2, s3: Drained", "2 of 4 serving");
    cluster.ratchet("drain", "s1").failsWith("nothing was drained", "two other servers");
    cluster.modify("s0", People.add("meanwhile")).ok();

    cluster.lab().revert("s2", "weekly", false);
    cluster.awaitServing("s2");
    assertThat(cluster.ratchet("drain", "--end").ok()).isEqualTo("Serving again: s3.\n");
    cluster.modify("s3", People.add("afterwards")).ok();
    for (String server : List.of("s2", "s3")) {
      assertThat(cluster.values(server, "(uid=*)", "uid"))
          .contains("late", "meanwhile", "afterwards");
    }
  }

  @Test
  void aRefusedDrainLeavesClosedWhatAnotherHasDrained() throws Exception {
    String lab = cluster.lab().directory().toString();
    Process slow =
        new ProcessBuilder(
                Programs.ROOT.resolve("ratchet").toString(),
                "drain",
                "s2",
                "s3",
                "--notice",
                "10",
                "--lab",
                lab)
            .start();
    try {
      for (String server : List.of("s2", "s3")) {
        eventually(() -> assertThat(cluster.httpStatus(server, "ready")).isEqualTo(404));
      }
      Programs.run("kill", "-STOP", slow.pid()).ok();
      cluster.ratchet("drain", "s2", "--notice", 0).ok();
      cluster.lab().kill(List.of("s1"));
      Programs.run("kill", "-CONT", slow.pid()).ok();

      assertThat(slow.waitFor()).isEqualTo(1);
      assertThat(cluster.lab().server("s2").serving()).isFalse();
      eventually(() -> assertThat(cluster.httpStatus("s3", "ready")).isEqualTo(200));
    } finally {
      slow.destroyForcibly();
      cluster.ratchet("drain", "--end").ok();
      cluster.lab().start(List.of("s1"));
    }
  }

  @Test
  void serversThatAreCutOffAreNoSpares() throws Exception {
    try {
      cluster.lab("partition", "s2", "s3", "s0,s1").ok();
      cluster.awaitHttpStatus("s2", "ready", 503);
      cluster.awaitHttpStatus("s3", "ready", 503);
      cluster
          .ratchet("drain", "s0", "s1", "--notice", 0, "--wait", 1)
          .failsWith("nothing was drained", "two other servers");
    } finally {
      cluster.lab().heal();
      cluster.ratchet("drain", "--end").ok();
    }
  }

  @Test
  void aDrainOutlastsATokenThatCannotBeRead(@TempDir Path scratch) throws Exception {
    LabServer drained = cluster.lab().server("s3");
    cluster.ratchet("drain", "s3", "--notice", 0).ok();
    Path away = Files.move(drained.generation(), scratch.resolve("token"));
    cluster.awaitLog("s3", "cannot read the generation token");
    Files.move(away, drained.generation());

    eventually(() -> assertThat(cluster.httpStatus("s3", "ready")).isNotEqualTo(503));
    assertThat(drained.serving()).isFalse();
    assertThat(cluster.ratchet("drain", "--end").ok()).isEqualTo("Serving again: s3.\n");
    cluster.modify("s3", People.add("resumed")).ok();
  }

  @Test
  void aForkKeepsTheEntriesAndNeverTouchesTheOriginal(@TempDir Path scratch) throws Exception {
    cluster.modify("s0", People.add("patient-zero")).ok();
    cluster.lab().snapshot("s0", "image");
    Path image = cluster.lab().server("s0").directory().resolve("snapshots/image");
    Programs.ratchet(
            "fork",
            "--config",
            cluster.lab().server("s0").config(),
            "--credentials",
            scratch.resolve("unused"))
        .failsWith("another server is using");
    Programs.ratchet("fork", "--data", image, "--credentials", cluster.lab().credentials())
        .failsWith("already holds");

    try (Cluster test = Cluster.up("--servers", 2)) {
      test.lab().kill(List.of("s0", "s1"));
      LabServer first = test.lab().server("s0");
      Programs.run(
              "rm", "-r", first.data(), test.lab().server("s1").data(), test.lab().credentials())
          .ok();
      Programs.run("cp", "-a", image, first.data()).ok();
      Programs.ratchet(
              "fork", "--config", first.config(), "--credentials", test.lab().credentials())
          .ok();
      // As on a clone whose configuration still names the original's servers.
      String config = Files.readString(first.config());
      Files.writeString(
          first.config(),
          config.replace(
              "\npeers = ", "\npeers = " + cluster.lab().server("s1").peerAddress() + ", "));
      test.lab("up").ok();

      String admin = cluster.lab().adminDn();
      test.ldapAs(
              admin,
              cluster.lab().adminPassword(),
              "ldapdelete",
              "s1",
              "",
              People.dn("patient-zero"))
          .ok();
      assertThat(test.ratchet("status", "--check", "--wait", 90).ok()).contains("2 of 2 serving");
      assertThat(cluster.ratchet("status", "--check").ok()).contains("4 of 4 serving");
      assertThat(cluster.values("s1", "(uid=patient-zero)", "uid")).hasSize(1);

      test.lab().kill(List.of("s0", "s1"));
      Programs.ratchet(
              "serve", "--config", first.config(), "--credentials", cluster.lab().credentials())
          .failsWith("cluster");
    }
  }
}
