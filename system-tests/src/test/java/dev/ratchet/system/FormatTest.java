package dev.ratchet.system;

import static dev.ratchet.system.Programs.ratchet;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.lab.Lab;
import dev.ratchet.model.Format;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Today's servers start on the disks of every released format. Never remake an old fixture. */
class FormatTest {
  @AutoClose final PortRange ports = PortRange.ofFixtures();

  /** The number is that of the deleted user, where the export that was saved does not list it. */
  @ParameterizedTest
  @CsvSource({"1,", "2,106367233", "3,111388929", "4,116433153", "5,", "6,"})
  void oldDisksAndBackupsStillWork(int format, String leaversNumber, @TempDir Path lab)
      throws IOException {
    Programs.run("tar", "-xzf", "src/test/resources/format-" + format + ".tar.gz", "-C", lab).ok();
    String ofBackup = ratchet("export", "--backup", lab.resolve("backup")).ok();
    String expected = Files.readString(lab.resolve("expected.ldif"));
    if (format < 5) {
      expected = withComments(expected, leaversNumber);
    }
    assertThat(expected).contains("uid=zoe", "uid=married").doesNotContain("uid=leaver");
    assertThat(ofBackup).isEqualTo(expected);

    try {
      ratchet("lab", "up", lab).ok();
      for (String server : new String[] {"s0", "s1"}) {
        assertThat(ratchet("export", "--lab", lab, "--server", server).ok()).isEqualTo(expected);
        assertThat(Files.readString(lab.resolve(server + "/log"))).doesNotContain("copying");
      }
      if (format < 6) {
        String logs =
            Files.readString(lab.resolve("s0/log")) + Files.readString(lab.resolve("s1/log"));
        assertThat(logs)
            .as("an older disk is raised at its gate")
            .contains("the cluster now uses format 6");
      }
      String url = Lab.open(lab).server("s1").ldapUrl();
      String zoe = "uid=zoe,ou=people," + Cluster.BASE;
      Programs.run("ldapwhoami", "-x", "-H", url, "-D", zoe, "-w", "format one").ok();
      ratchet("group", "add-member", "night-shift", "married", "--lab", lab).ok();
      ratchet("verify", "--lab", lab).ok();
      Cluster.eventually(() ->
          assertThat(
                  Files.readString(lab.resolve("s0/log")) + Files.readString(lab.resolve("s1/log")))
              .contains("the cluster now uses format " + Format.NEWEST));
    } finally {
      Lab.open(lab).down();
    }
  }

  /** Exports from before format 5 had no marks, and listed no deleted numbers. */
  private static String withComments(String entries, String leaversNumber) {
    String numbers = "# A deleted entry had gidNumber 100\n# A deleted entry had uidNumber ";
    return "# Start of a Ratchet export. It is whole only if its last line says so.\n\n"
        + entries
        + (leaversNumber == null ? "" : numbers + leaversNumber + "\n")
        + "# End of the Ratchet export. It is whole.\n";
  }
}
