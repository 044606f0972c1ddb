package dev.ratchet.system;

import static dev.ratchet.system.Cluster.eventually;
import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FullDiskCopyTest {
  /** With three sites, s0 is alone in its own, and so has all that its site has saved. */
  @ParameterizedTest
  @CsvSource({"1, catching up", "3, disk is full"})
  void aServerThatTakesNoChangesGivesNoCopy(int sites, String refusal, @TempDir Path scratch)
      throws IOException {
    try (Cluster cluster = Cluster.up("--sites", sites)) {
      Path data = cluster.lab().server("s0").data();
      cluster.lab().stop(List.of("s0"));
      Files.move(data, scratch.resolve("old"));
      Files.createDirectory(data);
      assumeTrue(
          Programs.run("mount", "-t", "tmpfs", "-o", "size=4g", "disk", data).exitCode() == 0,
          "needs root, for a disk of its own");
      try {
        Files.writeString(cluster.lab().server("s0").config(), "min-free-space = 2G\n", APPEND);
        cluster.lab().start(List.of("s0"));
        cluster.awaitServing("s0");
        Programs.run("mount", "-o", "remount,size=1g", data).ok();
        cluster.awaitStatus("Its disk is full");
        eventually(() -> cluster.modify("s1", People.add("saved" + System.nanoTime())).ok());
        Path copy = scratch.resolve("copy");

        cluster.ratchet("backup", copy, "--server", "s0").failsWith(refusal);
        cluster.ratchet("export", "--server", "s0").failsWith(refusal);
        eventually(() -> cluster.ratchet("backup", copy).ok());
        assertThat(Programs.ratchet("export", "--backup", copy).ok()).contains("uid: saved");
      } finally {
        cluster.lab().kill(List.of("s0"));
        Programs.run("umount", "--lazy", data).ok();
      }
    }
  }
}
