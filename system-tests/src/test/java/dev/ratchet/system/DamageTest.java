package dev.ratchet.system;

import static dev.ratchet.system.Cluster.eventually;
import static dev.ratchet.system.Programs.ratchet;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.lab.Disks;
import dev.ratchet.lab.Lab;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Flipped bits in the files of real servers. */
class DamageTest {
  private static final int IMPORTED = 3000;
  private static final int SAVED = 300;

  @TempDir private Path scratch;
  @AutoClose private Cluster cluster;
  private Lab lab;

  @Test
  void aDamagedJournalCostsNoEntryEvenIfTheOnlyPeerIsFarBehind() throws IOException {
    up(2);
    lab.snapshot("s1", "early");
    cluster.modify("s0", People.add("saved", SAVED)).ok();
    String identity = cluster.invocationId("s0");
    lab.stop(List.of("s0", "s1"));
    Path segment = largest("s0", ".log");
    flip(segment, Files.readString(segment, ISO_8859_1).indexOf("/home/saved100"));
    assertThat(ratchet("export", "--data", lab.server("s0").data()).ok()).contains("uid: saved100");
    lab.revert("s1", "early", false);
    lab.start(List.of("s0"));
    holdEverything("s0", "s1");
    cluster.awaitLog("s0", "the entries are sound, and are kept");
    assertThat(cluster.invocationId("s0")).isEqualTo(identity);
  }

  @Test
  void theScrubFindsDamageThatNoClientReadsAndTheRepairOutlastsACrash() throws IOException {
    up(2);
    lab.snapshot("s1", "early");
    cluster.modify("s0", People.add("saved", SAVED)).ok();
    lab.partition(List.of(List.of("s0"), List.of("s1")));
    flip(largest("s0", ".sst"), 20_000);
    awaitStatus("The data is damaged");
    assertThat(cluster.ratchet("status", "--check").exitCode()).isNotZero();
    lab.kill(List.of("s0"));
    lab.start(List.of("s0"));
    awaitStatus("The data is damaged");
    assertThat(lab.server("s0").serving()).isFalse();
    // Only the damaged server's journal now has the saved entries.
    lab.revert("s1", "early", false);
    lab.heal();
    holdEverything("s0", "s1");
    try (var kept = Files.newDirectoryStream(lab.server("s0").data(), "damaged-*")) {
      assertThat(kept).hasSize(1);
    }
  }

  @Test
  void aNewServerTakesNoDamagedCopy() throws IOException {
    up(2);
    cluster.modify("s0", People.add("saved", SAVED)).ok();
    lab.pause(List.of("s1"));
    flip(largest("s0", ".sst"), 20_000);
    lab.join(List.of("s2"));
    // Whichever comes first: the copy is refused, or the source's scrub finds the damage.
    eventually(() -> assertThat(cluster.log("s2") + cluster.log("s0")).contains("checksum"));
    lab.resume(List.of("s1"));
    holdEverything("s0", "s1", "s2");
    assertThat(cluster.log("s2")).doesNotContain("found damage");
  }

  @Test
  void serversThatAreAllDamagedInDifferentPlacesMendEachOther() throws IOException {
    up(3);
    cluster.modify("s0", People.add("saved", SAVED)).ok();
    lab.kill(List.of("s0", "s1", "s2"));
    for (int i = 0; i < 3; i++) {
      flip(largest("s" + i, ".sst"), 10_000 * (i + 1));
    }
    lab.start(List.of("s0", "s1", "s2"));
    eventually(() ->
        assertThat(cluster.log("s0") + cluster.log("s1") + cluster.log("s2")).contains("mended"));
    holdEverything("s0", "s1", "s2");
  }

  @Test
  void oneOldBackupRepairsServersThatAllShareTheirDamageAndLosesNoWrite() throws IOException {
    up(2);
    Path backup = scratch.resolve("night.backup");
    cluster.ratchet("backup", backup, "--server", "s1").ok();
    cluster.modify("s0", People.add("saved", SAVED)).ok();
    flip(largest("s0", ".sst"), 20_000);
    flip(largest("s1", ".sst"), 20_000);
    Path refused = scratch.resolve("refused.backup");
    assertThat(cluster.ratchet("backup", refused, "--server", "s0").exitCode()).isNotZero();
    assertThat(refused).doesNotExist();
    awaitStatus("The data is damaged");
    lab.kill(List.of("s1"));
    Disks.delete(lab.server("s1").data());
    ratchet("restore", backup, "--config", lab.server("s1").config()).ok();
    lab.start(List.of("s1"));
    holdEverything("s0", "s1");
  }

  @Test
  void damageThatPassesOnEveryServerNeedsNoOperator() throws IOException {
    up(2);
    cluster.modify("s0", People.add("saved", SAVED)).ok();
    lab.stop(List.of("s0"));
    Path table = largest("s0", ".sst");
    flip(table, 20_000);
    flip(largest("s1", ".sst"), 20_000);
    cluster.awaitLog("s1", "the damaged files stay");
    // It stays at its gate, and reads that part only because s1 refuses its copy.
    lab.start(List.of("s0"));
    cluster.awaitLog("s0", "the damaged files stay");
    lab.partition(List.of(List.of("s0"), List.of("s1")));
    flip(table, 20_000);
    cluster.awaitLog("s0", "are sound, and are kept");
    lab.heal();
    holdEverything("s0", "s1");
  }

  private void up(int servers) throws IOException {
    String base = "dn: " + Cluster.BASE + "\nobjectClass: domain\ndc: fernwood\n\n";
    Path ldif =
        Files.writeString(scratch.resolve("people.ldif"), base + People.add("old", IMPORTED));
    cluster = Cluster.up("--servers", servers, "--ldif", ldif);
    lab = cluster.lab();
  }

  private void awaitStatus(String text) {
    eventually(() -> assertThat(cluster.ratchet("status").out()).contains(text));
  }

  private void holdEverything(String... servers) throws IOException {
    for (String server : servers) {
      eventually(() ->
          assertThat(cluster.values(server, "(uid=*)", "homeDirectory")).hasSize(IMPORTED + SAVED));
    }
    eventually(() -> cluster.ratchet("verify").ok());
  }

  private Path largest(String server, String suffix) throws IOException {
    try (Stream<Path> files = Files.walk(lab.server(server).data())) {
      return files
          .filter(file -> file.toString().endsWith(suffix) && file.toString().contains("/state-"))
          .max(Comparator.comparingLong(file -> file.toFile().length()))
          .orElseThrow();
    }
  }

  /** Replaces the file, which the lab may share between servers. */
  private static void flip(Path file, int at) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    bytes[at] ^= 1;
    Files.move(Files.write(file.resolveSibling("flipped"), bytes), file, ATOMIC_MOVE);
  }
}
