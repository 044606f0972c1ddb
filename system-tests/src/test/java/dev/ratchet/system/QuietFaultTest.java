package dev.ratchet.system;

import static dev.ratchet.system.Cluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.lab.Lab;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;

/** Faults on two servers with no other traffic, where nothing else can cover for a mistake. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
final class QuietFaultTest {
  @AutoClose private Cluster cluster;
  private Lab lab;

  @BeforeAll
  void start() throws IOException {
    cluster = Cluster.up("--servers", 2);
    lab = cluster.lab();
  }

  @Test
  void oneLostChangeComesBackThoughNoTrafficFollows() throws IOException {
    lab.snapshot("s1", "before");
    add("s1", "only").ok();
    lab.revert("s1", "before", false);
    cluster.awaitServing("s1");
    assertThat(cluster.values("s1", "(ou=only)", "ou")).containsExactly("only");
    cluster.awaitLog("s1", "fetched back 1 write");
  }

  /** A file size limit makes the kernel refuse writes while the disk still looks roomy. */
  @Test
  void aWitnessThatCannotWriteConfirmsNothingAndRecovers() throws IOException {
    String pid = Files.readString(lab.server("s1").directory().resolve("pid")).strip();
    String invocationId = cluster.invocationId("s1");
    Programs.run("prlimit", "--pid", pid, "--fsize=1:").ok();
    try {
      // timeLimitExceeded for a write that was journaled, then unavailable.
      assertThat(add("s0", "unconfirmed").exitCode()).isIn(3, 52);
      eventually(() -> assertThat(add("s0", "refused").exitCode()).isEqualTo(52));
      assertThat(cluster.values("s0", "(ou=unconfirmed)", "ou")).isEmpty();
    } finally {
      Programs.run("prlimit", "--pid", pid, "--fsize=unlimited:").ok();
    }
    cluster.awaitServing("s1");
    eventually(() -> add("s1", "afterwards").ok());
    assertThat(cluster.invocationId("s1")).isEqualTo(invocationId);
    eventually(() -> cluster.ratchet("verify").ok());
  }

  @Test
  void anUnreadableTokenStopsTheServerUntilItIsBack() throws IOException {
    var generation = lab.server("s1").generation();
    byte[] token = Files.readAllBytes(generation);
    Files.delete(generation);
    assertThat(add("s1", "blind").exitCode()).isNotZero();
    cluster.awaitLog("s1", "cannot read the generation token");
    Files.write(generation, token);
    lab.awaitServing(List.of("s1"), Cluster.PATIENCE);
    eventually(() -> add("s1", "blind").ok());
  }

  private Outcome add(String server, String name) throws IOException {
    return cluster.modify(
        server,
        "dn: ou=%s,%s\nobjectClass: organizationalUnit\nou: %s\n"
            .formatted(name, Cluster.BASE, name));
  }
}
