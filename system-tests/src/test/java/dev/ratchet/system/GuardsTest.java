package dev.ratchet.system;

import static dev.ratchet.system.Cluster.BASE;
import static dev.ratchet.system.Programs.ratchet;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.lab.Disks;
import dev.ratchet.lab.LabServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An operator's commands refuse what would do harm, also when another has just run. */
class GuardsTest {
  @TempDir private Path scratch;
  @AutoClose private Cluster cluster;

  @BeforeEach
  void start() throws IOException {
    cluster = Cluster.up();
    cluster.ratchet("status", "--check", "--wait", 90).ok();
  }

  @Test
  void aDrainCountsAgainBeforeItClosesAPort() throws IOException {
    var drain = CompletableFuture.supplyAsync(() -> cluster.ratchet("drain", "s0", "--notice", 10));
    cluster.awaitHttpStatus("s0", "ready", 404);
    cluster.lab().kill(List.of("s1"));

    drain.join().failsWith("nothing was drained", "two other servers");
    assertThat(cluster.lab().server("s0").serving()).isTrue();
    cluster.awaitHttpStatus("s0", "ready", 200);
  }

  @Test
  void aNameThatTwoServersHaveNamesNeither() throws IOException {
    LabServer twin = cluster.lab().server("s2");
    cluster.lab().stop(List.of("s2"));
    Files.writeString(
        twin.config(), Files.readString(twin.config()).replace("name = s2", "name = s1"));
    cluster.lab().start(List.of("s2"));
    cluster.awaitServing("s2");

    Path config = cluster.lab().server("s0").config();
    Cluster.eventually(() ->
        ratchet("status", "--safe-to-revert", "s1", "--wait", 0, "--config", config)
            .failsWith("several servers are called 's1'", twin.peerAddress()));
  }

  @Test
  void aServerThatIsAloneSaysThatItsCopyMayLackWrites() throws IOException {
    cluster.lab().kill(List.of("s1", "s2"));
    cluster.awaitStatus("Reaches no other server");
    Path backup = scratch.resolve("backup");
    cluster.ratchet("backup", scratch.resolve("partial")).failsWith("may lack the last writes");
    cluster.ratchet("export").failsWith("may lack the last writes");

    cluster.awaitStatus("run: ratchet remove s1 s2");
    cluster.ratchet("remove", "s1", "s2").ok();
    Cluster.eventually(() -> cluster.ratchet("export").ok());
    cluster.ratchet("backup", backup).ok();
  }

  @Test
  void noCommandClaimsToHaveOpenedAServerThatStaysDrained() throws IOException {
    Path token = cluster.lab().server("s0").generation();
    cluster.ratchet("drain", "s0", "--notice", 0).ok();
    cluster.lab().kill(List.of("s1", "s2"));
    cluster.ratchet("drain", "--end", "s1").failsWith("s1 is unreachable");
    Path away = Files.move(token, scratch.resolve("token"));
    cluster.awaitLog("s0", "cannot read the generation token");
    Files.move(away, token);
    cluster.awaitStatus("at-gate");

    cluster.ratchet("open-for-reads", "--server", "s0").failsWith("drain --end");
    cluster.ratchet("drain", "--end", "s0").ok();
    cluster.ratchet("open-for-reads", "--server", "s0").ok();
    cluster.awaitServing("s0");
  }

  @Test
  void aServerThatIsOnlyOpenForReadsIsNotReadyAndGivesNoBackup() throws IOException {
    Path backup = scratch.resolve("backup");
    cluster.ratchet("backup", backup).ok();
    cluster.lab().snapshot("s2", "old");
    cluster.lab("partition", "s2").ok();
    cluster.lab().revert("s2", "old", false);
    cluster.awaitStatus("s2: Waiting for s");
    cluster.ratchet("open-for-reads", "--server", "s2").ok();
    cluster.awaitServing("s2");

    assertThat(cluster.httpStatus("s2", "ready")).isEqualTo(503);
    cluster.ratchet("backup", scratch.resolve("stale"), "--server", "s2").failsWith("not serving");
    cluster.ratchet("export", "--server", "s2").failsWith("may lack the last writes");
    cluster
        .ratchet("recover", backup, "cn=config", "--server", "s2")
        .failsWith("open only for reads");
    cluster.lab().heal();
    cluster.awaitHttpStatus("s2", "ready", 200);
  }

  @Test
  void theStatusCountsNoClosedServerAsServing() throws IOException {
    cluster.lab().kill(List.of("s0", "s1"));
    cluster.awaitStatus("its LDAP port is closed", " closed  ", "0 of 3 serving");
  }

  @Test
  void aServerOpenedForReadsWithoutItsSiteGivesNoBackup() throws IOException {
    cluster.lab().kill(List.of("s0", "s1"));
    cluster.awaitStatus("run: ratchet remove s0 s1");
    cluster.ratchet("open-for-reads", "--server", "s2").ok();

    cluster.ratchet("backup", scratch.resolve("stale"), "--server", "s2").failsWith("not serving");
    cluster.awaitStatus("run: ratchet remove s0 s1");
    cluster.lab("start", "s0", "s1").ok();
    cluster.awaitHttpStatus("s2", "ready", 200);
  }

  @Test
  void aServerOpenedForReadsTakesTheClustersSettingsAsItPassesItsGate() throws IOException {
    cluster.lab().snapshot("s2", "old");
    cluster.ratchet("settings", "set", "when-cut-off", "refuse").ok();
    cluster.lab("partition", "s2").ok();
    cluster.lab().revert("s2", "old", false);
    cluster.awaitStatus("s2: Waiting for s");
    cluster.ratchet("open-for-reads", "--server", "s2").ok();
    cluster.awaitServing("s2");
    assertThat(cluster.log("s2")).doesNotContain("settings have changed");

    cluster.lab().heal();
    cluster.awaitHttpStatus("s2", "ready?for=writes", 200);
    assertThat(cluster.log("s2")).contains("settings have changed");
  }

  @Test
  void aRestoredCopyIsPrivateAndItsForkTakesNoRealAuthority() throws IOException {
    Path backup = scratch.resolve("backup");
    Path data = scratch.resolve("data");
    cluster.ratchet("backup", backup).ok();
    ratchet("restore", backup, "--data", data).ok();
    for (Path folder : List.of(data, data.resolve("state-1"))) {
      assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(folder)))
          .isEqualTo("rwx------");
    }

    Programs.run("cp", "-r", cluster.lab().credentials() + "-authority", scratch).ok();
    ratchet("fork", "--data", data, "--credentials", scratch.resolve("credentials")).ok();
    assertThat(Files.readString(scratch.resolve("credentials/ca.crt")))
        .isNotEqualTo(Files.readString(cluster.lab().credentials().resolve("ca.crt")));
  }

  @Test
  void aForkIsRefusedWhileTheCloneHasTheRealCredentials() throws IOException {
    Path backup = scratch.resolve("backup");
    cluster.ratchet("backup", backup).ok();
    ratchet("restore", backup, "--data", scratch.resolve("data")).ok();
    Path config =
        Files.writeString(
            scratch.resolve("ratchet.conf"),
            "data = data\naddress = 127.0.0.1:1\ncredentials = credentials\n");
    Object[] fork = {"fork", "--config", config, "--credentials", scratch.resolve("test")};

    for (String suffix : List.of("", "-authority")) {
      Programs.run("cp", "-r", cluster.lab().credentials() + suffix, scratch).ok();
      ratchet(fork).failsWith("control the real cluster");
      ratchet(
              "fork",
              "--config",
              config,
              "--data",
              scratch.resolve("data"),
              "--credentials",
              scratch.resolve("test"))
          .failsWith("control the real cluster");
      Disks.delete(scratch.resolve("credentials" + suffix));
    }
    Path elsewhere =
        Files.writeString(
            scratch.resolve("elsewhere.conf"),
            "data = data\naddress = ldap1.invalid:1\ncredentials = " + cluster.lab().credentials());
    ratchet("fork", "--config", elsewhere, "--credentials", scratch.resolve("test"))
        .failsWith("control the real cluster");
    ratchet(fork).ok();
  }

  @Test
  void aForkThatWasCutShortCanBeRunAgain() throws IOException {
    Path backup = scratch.resolve("backup");
    Path data = scratch.resolve("data");
    Path credentials = scratch.resolve("credentials");
    cluster.ratchet("backup", backup).ok();
    ratchet("restore", backup, "--data", data).ok();
    Path obstacle = Files.createDirectories(credentials.resolve("ldap.crt"));
    ratchet("fork", "--data", data, "--credentials", credentials).failsWith("ldap.crt");
    Files.delete(obstacle);

    ratchet("fork", "--data", data, "--credentials", credentials).ok();
    ratchet("fork", "--data", data, "--credentials", credentials).failsWith("already holds");
  }

  @Test
  void anExportKeepsAttributesThatOtherServersUseForBookkeeping() throws IOException {
    String definition =
        "( 1.3.6.1.4.1.99999.1 NAME 'parentId' SYNTAX 1.3.6.1.4.1.1466.115.121.1.15 )";
    String ward =
        "dn: ou=ward,"
            + BASE
            + "\nobjectClass: organizationalUnit\nobjectClass: extensibleObject\n";
    cluster
        .modify(
            "s0",
            "dn: cn=schema\nchangetype: modify\nadd: attributeTypes\nattributeTypes: "
                + definition
                + "\n\n"
                + ward
                + "parentId: 4711\n")
        .ok();
    Path export = scratch.resolve("export.ldif");
    cluster.ratchet("export", "--out", export).ok();

    Path data = scratch.resolve("data");
    ratchet("init", "--ldif", export, "--data", data, "--credentials", scratch.resolve("new")).ok();
    assertThat(ratchet("export", "--data", data).ok()).contains("parentId: 4711");
  }
}
