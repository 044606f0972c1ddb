package dev.ratchet.system;

import static dev.ratchet.system.Cluster.eventually;
import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.lab.Lab;
import dev.ratchet.lab.LabServer;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import org.junit.jupiter.api.Test;

class JoiningRotationTest {
  /** The new server has no room for its copy, so it stays linked and out of the roster. */
  @Test
  void aRotationWaitsForAServerThatIsJoining() throws IOException {
    try (Cluster cluster = Cluster.up("--servers", 2)) {
      Lab lab = cluster.lab();
      List<String> old = List.of("s0", "s1");
      lab.stop(old);
      LabServer joiner = lab.join(List.of("new")).getFirst();
      lab.kill(List.of("new"));
      Files.writeString(joiner.config(), "min-free-space = 1000000G\n", APPEND);
      lab.start(List.of("s0", "s1", "new"));
      cluster.awaitServing("s0");
      cluster.awaitServing("s1");
      eventually(() ->
          assertThat(cluster.ratchet("status", "--json").ok()).contains(joiner.peerAddress()));

      cluster.ratchet("secret", "rotate").failsWith("shut out while joining");
      cluster.ratchet("secret", "rotate", "--without", joiner.peerAddress()).ok();
    }
  }
}
