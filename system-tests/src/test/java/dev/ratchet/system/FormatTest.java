package dev.ratchet.system;

import static dev.ratchet.system.Programs.ratchet;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.lab.Lab;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Today's servers start on the disks of every released format. Never remake an old fixture. */
class FormatTest {
  @AutoClose final PortRange ports = PortRange.ofFixtures();

  @ParameterizedTest
  @ValueSource(
      strings = {"format-1.tar.gz", "format-2.tar.gz", "format-3.tar.gz", "format-4.tar.gz"})
  void oldDisksAndBackupsStillWork(String fixture, @TempDir Path lab) throws IOException {
    Programs.run("tar", "-xzf", Path.of("src/test/resources", fixture), "-C", lab).ok();
    String ofBackup = ratchet("export", "--backup", lab.resolve("backup")).ok();
    // The releases that made these fixtures did not mark their exports, or list deleted numbers.
    String deletedNumbers =
        ofBackup
            .lines()
            .filter(line -> line.matches("# A deleted entry had [ug]idNumber [0-9]+"))
            .map(line -> line + "\n")
            .collect(Collectors.joining());
    String expected =
        "# Start of a Ratchet export. It is whole only if its last line says so.\n\n"
            + Files.readString(lab.resolve("expected.ldif"))
            + deletedNumbers
            + "# End of the Ratchet export. It is whole.\n";
    assertThat(expected).contains("uid=zoe", "uid=married").doesNotContain("uid=leaver");
    assertThat(ofBackup).isEqualTo(expected);

    try {
      ratchet("lab", "up", lab).ok();
      for (String server : new String[] {"s0", "s1"}) {
        assertThat(ratchet("export", "--lab", lab, "--server", server).ok()).isEqualTo(expected);
        assertThat(Files.readString(lab.resolve(server + "/log"))).doesNotContain("copying");
      }
      if (fixture.compareTo("format-3") < 0) {
        String logs =
            Files.readString(lab.resolve("s0/log")) + Files.readString(lab.resolve("s1/log"));
        assertThat(logs)
            .as("an older disk is raised at its gate")
            .contains("the cluster now uses format 3");
      }
      String url = Lab.open(lab).server("s1").ldapUrl();
      String zoe = "uid=zoe,ou=people," + Cluster.BASE;
      Programs.run("ldapwhoami", "-x", "-H", url, "-D", zoe, "-w", "format one").ok();
      ratchet("group", "add-member", "night-shift", "married", "--lab", lab).ok();
      ratchet("verify", "--lab", lab).ok();
    } finally {
      Lab.open(lab).down();
    }
  }
}
