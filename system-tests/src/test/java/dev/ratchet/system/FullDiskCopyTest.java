package dev.ratchet.system;

import static dev.ratchet.system.Cluster.eventually;
import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.unboundid.ldap.sdk.LDAPConnection;
import com.unboundid.ldap.sdk.Modification;
import com.unboundid.ldap.sdk.ModificationType;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FullDiskCopyTest {
  private static final String LACKS = "may lack the last writes";

  private final List<String> mounted = new ArrayList<>();
  @TempDir private Path scratch;
  @AutoClose private Cluster cluster;

  @AfterEach
  void unmount() throws IOException {
    for (String server : mounted) {
      cluster.lab().kill(List.of(server));
      Programs.run("umount", "--lazy", cluster.lab().server(server).data()).ok();
    }
  }

  /** With three sites, s0 is alone in its own, and so has all that its site has saved. */
  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void aServerThatTakesNoChangesSaysWhatItsCopyLacks(int sites) throws IOException {
    cluster = Cluster.up("--sites", sites);
    giveOwnDisk("s0");
    cluster.ratchet("status", "--check", "--wait", 90).ok();
    fill("s0");
    cluster.awaitStatus("Its disk is full");
    assertThat(cluster.httpStatus("s0", "ready?for=writes")).isEqualTo(503);
    // While s1 looks for another witness, the drain is refused for that reason.
    eventually(() ->
        cluster.ratchet("drain", "s1", "--notice", 0, "--wait", 1).failsWith("two other servers"));
    eventually(() -> cluster.modify("s1", People.add("saved" + System.nanoTime())).ok());
    Path copy = scratch.resolve("copy");

    cluster.ratchet("backup", scratch.resolve("partial"), "--server", "s0").failsWith(LACKS);
    cluster.ratchet("export", "--server", "s0").failsWith(LACKS);
    cluster.ratchet("backup", copy).ok();
    assertThat(Programs.ratchet("export", "--backup", copy).ok()).contains("uid: saved");
  }

  @Test
  void ifEveryDiskIsFullAServerWithTheLastWritesGivesACopy() throws IOException {
    cluster = Cluster.up("--sites", 3);
    List<String> servers = List.of("s0", "s1", "s2");
    for (String server : servers) {
      giveOwnDisk(server);
    }
    cluster.ratchet("status", "--check", "--wait", 90).ok();
    fill("s0");
    eventually(() -> cluster.modify("s1", People.add("saved" + System.nanoTime())).ok());
    fill("s1");
    fill("s2");

    cluster.ratchet("export", "--server", "s0").failsWith(LACKS);
    eventually(() ->
        assertThat(servers)
            .anySatisfy(server ->
                assertThat(cluster.ratchet("export", "--server", server).ok())
                    .contains("uid: saved")));
  }

  @Test
  void theHistoryGivesWayOnASmallDisk() throws Exception {
    cluster = Cluster.up("--set", "journal-retention=2s");
    cluster.ratchet("status", "--check", "--wait", 90).ok();
    giveOwnDisk("s0", "160m", "64M");
    cluster.ratchet("status", "--check", "--wait", 90).ok();
    try (LDAPConnection client = cluster.connect("s1")) {
      byte[] value = new byte[600_000];
      for (int i = 0; i < 80; i++) {
        new Random(i).nextBytes(value);
        Modification change =
            new Modification(
                ModificationType.REPLACE, "description", Base64.getEncoder().encodeToString(value));
        Cluster.untilTaken(() -> client.modify(Cluster.BASE, change));
      }
    }

    cluster.awaitLog("s0", "dropped the oldest part of the history early");
    eventually(() -> cluster.modify("s0", People.add("saved" + System.nanoTime())).ok());
  }

  private void giveOwnDisk(String server) throws IOException {
    giveOwnDisk(server, "4g", "2G");
  }

  private void giveOwnDisk(String server, String size, String leastFree) throws IOException {
    Path data = cluster.lab().server(server).data();
    cluster.lab().stop(List.of(server));
    Files.move(data, scratch.resolve("old-" + server));
    Files.createDirectory(data);
    assumeTrue(
        Programs.run("mount", "-t", "tmpfs", "-o", "size=" + size, "disk", data).exitCode() == 0,
        "needs root, for a disk of its own");
    mounted.add(server);
    Files.writeString(
        cluster.lab().server(server).config(), "min-free-space = " + leastFree + "\n", APPEND);
    cluster.lab().start(List.of(server));
    cluster.awaitServing(server);
  }

  private void fill(String server) throws IOException {
    Programs.run("mount", "-o", "remount,size=1g", cluster.lab().server(server).data()).ok();
    cluster.awaitMetric(server, "ratchet_disk_full 1");
  }
}
