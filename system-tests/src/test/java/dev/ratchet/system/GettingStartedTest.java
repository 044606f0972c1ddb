package dev.ratchet.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.lab.Lab;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the guide's {@code sh} blocks as they are printed, but in a directory of its own. */
class GettingStartedTest {
  @Test
  void theCommandsWork(@TempDir Path scratch) throws IOException {
    Path lab = scratch.resolve("lab");
    String script = Manual.commands("getting-started.md").replace("/tmp/lab", lab.toString());
    try {
      assertThat(Programs.run("", List.of("env", "-C", Programs.ROOT, "bash", "-ec", script)).ok())
          .contains("dn:uid=ada,", "Identical", "generation token", "dn: uid=bo,", "uidNumber: ");
    } finally {
      if (Lab.exists(lab)) {
        Lab.open(lab).destroy();
      }
    }
  }
}
