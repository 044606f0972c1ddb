package dev.ratchet.system;

import static dev.ratchet.system.Cluster.eventually;
import static dev.ratchet.system.Programs.ratchet;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ratchet.disk.DataDirectory;
import dev.ratchet.disk.DirectoryLock;
import dev.ratchet.lab.Disks;
import dev.ratchet.lab.LabServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BackupTest {
  @TempDir private Path scratch;
  @AutoClose private Cluster cluster;
  private Path backup;

  @BeforeEach
  void backUpThenChange() throws IOException {
    backup = scratch.resolve("night.backup");
    cluster = Cluster.up();
    cluster.modify("s0", People.add("stayer") + People.add("leaver")).ok();
    cluster.ratchet("backup", backup, "--server", "s0").ok();
    cluster.modify("s0", People.delete("leaver") + People.add("joiner")).ok();
  }

  @Test
  void aRestoreClearsAwayAKilledOneButNotARunningOne() throws IOException {
    Path data = scratch.resolve("restored");
    Path other = data.resolve("tmp-restore-1");
    Files.createDirectories(other.resolve("data/state-1"));
    try (var _ = DirectoryLock.forUnpacking(other)) {
      ratchet("restore", backup, "--data", data).failsWith("another restore is running");
    }
    ratchet("restore", backup, "--data", data).ok();
    assertThat(other).doesNotExist();
    assertThat(ratchet("export", "--data", data).ok()).contains("uid: leaver");
  }

  @ParameterizedTest
  @ValueSource(strings = {"--config", "--data"})
  void aServerThatTheBackupListsAsRemovedCanRestoreIt(String option) throws IOException {
    Path later = scratch.resolve("later.backup");
    cluster.lab().stop(List.of("s2"));
    eventually(() -> cluster.ratchet("remove", "s2").ok());
    cluster.ratchet("backup", later).ok();
    cluster.lab().down();
    for (LabServer server : cluster.lab().servers()) {
      Files.move(server.data(), scratch.resolve("old-" + server.name()));
    }
    LabServer removed = cluster.lab().server("s2");
    Path where = option.equals("--data") ? removed.data() : removed.config();
    ratchet("restore", later, "--whole", option, where).ok();
    cluster.lab().start(List.of("s0", "s1", "s2"));
    cluster.awaitServing("s2");
    assertThat(cluster.values("s2", "(uid=joiner)", "uid")).containsExactly("joiner");
    cluster.modify("s2", People.add("newcomer")).ok();
  }

  @Test
  void everyRestoreAppearsByOneRenameToOneName() {
    Path plain = scratch.resolve("plain");
    Path whole = scratch.resolve("whole");
    ratchet("restore", backup, "--data", plain).ok();
    ratchet("restore", backup, "--data", whole, "--whole").ok();
    assertThat(whole.toFile().list()).hasSize(1).containsExactly(plain.toFile().list());
    assertThatThrownBy(() -> DataDirectory.restore(DataDirectory.stateIn(whole), plain))
        .hasMessageContaining("was filled meanwhile");
  }

  @Test
  void restoredServerCatchesUpAndBadBackupsChangeNothing() throws IOException {
    LabServer server = cluster.lab().server("s0");
    String identity = cluster.invocationId("s0");
    cluster.ratchet("backup", backup).failsWith("already exists");
    ratchet("restore", backup, "--config", server.config()).failsWith("is not empty");
    wipe(server);

    byte[] bytes = Files.readAllBytes(backup);
    Path bad = scratch.resolve("bad.backup");
    Files.write(bad, Arrays.copyOf(bytes, bytes.length / 2));
    ratchet("restore", bad, "--config", server.config()).failsWith("cut short");
    Arrays.fill(bytes, bytes.length / 2, bytes.length / 2 + 300, (byte) 0x55);
    Files.write(bad, bytes);
    ratchet("restore", bad, "--config", server.config()).failsWith("damaged");
    assertThat(server.data()).isEmptyDirectory();

    ratchet("restore", backup, "--config", server.config()).ok();
    cluster.lab("start", "s0").ok();
    cluster.awaitServing("s0");
    assertThat(cluster.values("s0", "(uid=*)", "uid"))
        .containsExactlyInAnyOrder("stayer", "joiner");
    assertThat(cluster.invocationId("s0")).isNotEqualTo(identity);
    cluster.ratchet("verify").ok();

    assertThat(cluster.ratchet("export").ok()).contains("uid: joiner").doesNotContain("leaver");
    assertThat(ratchet("export", "--backup", backup).ok())
        .contains("uid: leaver")
        .doesNotContain("joiner");
  }

  @Test
  void wholeDirectoryComesBackFromOneBackup() throws IOException {
    List<String> lostNumbers = cluster.values("s0", "(uid=joiner)", "uidNumber");
    for (LabServer server : cluster.lab().servers()) {
      wipe(server);
    }
    for (String name : List.of("s0", "s2")) {
      ratchet("restore", backup, "--config", cluster.lab().server(name).config()).ok();
    }
    cluster.lab("start", "s0", "s2").ok();
    cluster.awaitStatus("Waiting for s1");
    cluster.ratchet("remove", "s1").ok();
    cluster.awaitServing("s0", "s2");
    cluster.ratchet("readmit", "s1").ok();
    cluster.lab("up").ok();

    assertThat(cluster.values("s2", "(uid=*)", "uid"))
        .containsExactlyInAnyOrder("stayer", "leaver");
    cluster.modify("s0", People.add("next")).ok();
    assertThat(cluster.values("s0", "(uid=*)", "uidNumber"))
        .doesNotContainAnyElementsOf(lostNumbers);
    cluster.ratchet("verify").ok();
  }

  @Test
  void anOldDiskCannotUndoAWholeRestore() throws IOException {
    try (Cluster own = Cluster.up()) {
      Path early = scratch.resolve("early.backup");
      own.modify("s0", People.add("kept")).ok();
      own.ratchet("backup", early, "--server", "s0").ok();
      own.modify("s2", People.add("later") + People.delete("kept")).ok();
      own.lab("kill", "s1").ok();
      Disks.delete(own.lab().server("s1").data());
      ratchet("restore", early, "--whole", "--config", own.lab().server("s1").config())
          .failsWith("these servers still serve");
      own.lab("kill", "s0", "s2").ok();
      Disks.delete(own.lab().server("s0").data());

      ratchet("restore", early, "--whole", "--config", own.lab().server("s1").config()).ok();
      own.lab().start(List.of("s0", "s1"));
      own.awaitServing("s0", "s1");
      own.lab().start(List.of("s2"));

      own.awaitLog("s2", "not part of that restore");
      own.awaitStatus("A snapshot from before 2", "the whole directory was restored");
      own.modify("s0", People.add("next")).ok();
      assertThat(own.values("s0", "(uid=*)", "uid")).containsExactlyInAnyOrder("kept", "next");
      own.lab("kill", "s2").ok();
      Disks.delete(own.lab().server("s2").data());
      own.lab("up").ok();
      assertThat(own.values("s2", "(uid=*)", "uid")).containsExactlyInAnyOrder("kept", "next");
      own.ratchet("verify").ok();
    }
  }

  @Test
  void noRestoreBringsBackASecretThatWasRotatedBeforeItsBackup() throws IOException {
    Path secret = cluster.lab().credentials().resolve("cluster-secret.pem");
    String leaked = Files.readString(secret);
    Path rotated = scratch.resolve("rotated.backup");
    cluster.ratchet("secret", "rotate").ok();
    cluster.ratchet("backup", rotated, "--server", "s0").ok();
    for (LabServer server : cluster.lab().servers()) {
      wipe(server);
    }
    Files.writeString(secret, leaked);
    LabServer first = cluster.lab().server("s0");

    ratchet("restore", rotated, "--whole", "--config", first.config())
        .failsWith("replaced before this backup");
    ratchet("restore", rotated, "--whole", "--data", first.data()).ok();
    cluster.lab().start(List.of("s0", "s1"));
    cluster.awaitStatus("the credentials hold the old one");
    assertThat(cluster.ratchet("export").exitCode()).isNotZero();

    for (int step = 0; step < 3; step++) {
      ratchet("secret", "step", "--credentials", cluster.lab().credentials()).ok();
    }
    cluster.awaitServing("s0", "s1");
  }

  @Test
  void aForkOpensOnAHostThatTheOriginalHadRemoved() throws IOException {
    try (Cluster own = Cluster.up()) {
      Path backup = scratch.resolve("removed.backup");
      own.lab("kill", "s2").ok();
      Cluster.eventually(() -> own.ratchet("remove", "s2").ok());
      String collector = LabServer.HOST + ":" + own.lab().server("s2").ports().admin();
      Cluster.eventually(() -> own.ratchet("settings", "set", "audit-syslog", collector).ok());
      own.ratchet("backup", backup, "--server", "s0").ok();
      own.lab("kill", "s0", "s1").ok();
      LabServer host = own.lab().server("s2");
      for (Path old :
          List.of(host.data(), own.lab().server("s0").data(), own.lab().credentials())) {
        Disks.delete(old);
      }

      ratchet("restore", backup, "--data", host.data()).ok();
      ratchet("fork", "--config", host.config(), "--credentials", own.lab().credentials()).ok();

      Map<String, String> before = Map.of("s0", own.log("s0"), "s2", own.log("s2"));
      own.lab().start(List.of("s0", "s2"));
      own.awaitServing("s0", "s2");
      for (String server : List.of("s0", "s2")) {
        assertThat(own.log(server).substring(before.get(server).length()))
            .doesNotContain("audit log", "audit-syslog");
      }
    }
  }

  @Test
  void aRemovedServerKeepsItsNameThroughAWholeRestore() throws IOException {
    try (Cluster own = Cluster.up()) {
      Path backup = scratch.resolve("named.backup");
      own.lab("kill", "s2").ok();
      Cluster.eventually(() -> own.ratchet("remove", "s2").ok());
      own.ratchet("backup", backup, "--server", "s0").ok();
      own.lab("kill", "s0", "s1").ok();
      Disks.delete(own.lab().server("s0").data());
      ratchet("restore", backup, "--whole", "--config", own.lab().server("s0").config()).ok();
      own.lab().start(List.of("s0"));

      Cluster.eventually(() -> own.ratchet("readmit", "s2", "--server", "s0").ok());
    }
  }

  private void wipe(LabServer server) throws IOException {
    cluster.lab().kill(List.of(server.name()));
    Disks.delete(server.data());
  }

  private static void assertExportLacks(Path backup, String site) {
    Outcome export = ratchet("export", "--backup", backup);
    export.failsWith("may lack the last writes of the site " + site);
    assertThat(export.out()).startsWith("# This export may lack").contains("uid: beyond");
  }

  @Test
  void aCopyHasEverySitesWritesOrNamesTheSitesThatItLacks(@TempDir Path folder) throws IOException {
    try (Cluster own = Cluster.up("--servers", 6, "--sites", 3)) {
      String site = own.lab().server("s0").site();
      own.lab("partition", "s0,s3").ok();
      Cluster.eventually(() -> own.modify("s1", People.add("beyond" + System.nanoTime())).ok());
      Cluster.eventually(() -> own.modify("s0", People.add("within" + System.nanoTime())).ok());
      own.awaitStatus("Cut off from");
      Path partial = folder.resolve("partial");
      own.ratchet("backup", partial).failsWith("may lack the last writes of the site " + site);
      assertExportLacks(partial, site);
      Path nightly = folder.resolve("nightly");
      ratchet("backup", nightly, "--config", own.lab().server("s0").config())
          .failsWith("may lack the last writes of the site " + site);
      assertExportLacks(nightly, site);
      Path text = folder.resolve("ldif");
      own.ratchet("export", "--server", "s0", "--out", text).failsWith("of the sites");
      assertThat(text).content().startsWith("# This export may lack").contains("uid: within");

      own.lab("heal").ok();
      Cluster.eventually(() -> {
        Outcome export = own.ratchet("export", "--server", "s0");
        // The first that succeeds must be whole.
        if (!export.ok().contains("uid: beyond")) {
          throw new IllegalStateException("an export succeeded without a saved write");
        }
      });
      Path log = own.lab().server("s0").config().resolveSibling("audit.log");
      Cluster.eventually(() ->
          assertThat(log).content().contains("\"operation\":\"export\",\"client\":\"127.0.0.1"));
    }
  }
}
