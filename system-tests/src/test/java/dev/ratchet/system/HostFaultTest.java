package dev.ratchet.system;

import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.bench.probe.RejoinProbe;
import dev.ratchet.lab.Disks;
import dev.ratchet.lab.Lab;
import dev.ratchet.lab.LabServer;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a host can do to a server during a shift change. The clients' history is the judge. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
final class HostFaultTest {
  private static final List<String> VICTIM = List.of("s2");

  @AutoClose private Cluster cluster;
  private Lab lab;
  private LabServer victim;
  private Shift shift;
  private int logStart;

  @BeforeAll
  void start(@TempDir Path scratch) throws IOException {
    cluster = Shift.cluster(scratch);
    lab = cluster.lab();
    victim = lab.server("s2");
  }

  @BeforeEach
  void startShift() throws IOException {
    cluster.awaitServing("s0", "s1", "s2");
    logStart = cluster.log("s2").length();
    shift = new Shift(cluster);
    lab.snapshot("s2", "before");
    shift.saves(100);
  }

  @AfterEach
  void judge() {
    try (Shift ending = shift) {
      ending.endWithAllPromisesKept();
    }
  }

  @Test
  void tokenRewrittenUnderARunningServer() throws Exception {
    String pid = pid();
    RejoinProbe probe = shift.probe("s2");
    newToken();
    shift.rejoins("s2", probe);
    assertThat(pid()).isEqualTo(pid);
    awaitStory("the generation token changed", "new invocation ID");
  }

  @ParameterizedTest(name = "with a new token: {0}")
  @ValueSource(booleans = {true, false})
  void directorySwappedUnderAPausedServer(boolean withNewToken) throws Exception {
    RejoinProbe probe = shift.probe("s2");
    lab.pause(VICTIM);
    restoreData();
    if (withNewToken) {
      newToken();
    }
    lab.resume(VICTIM);
    // With its old token, the old run may still answer from its old files for a moment.
    Cluster.eventually(() -> assertThat(withNewToken || story().contains("a copy")).isTrue());
    shift.rejoins("s2", probe);
    awaitStory("fetched back");
    assertThat(story()).doesNotContain("damaged");
  }

  @ParameterizedTest
  @ValueSource(strings = {".sst", "identity", ".log"})
  void tornCopyIsRepaired(String cutShort) throws Exception {
    // A clean stop stores the entries, so that they are ahead of a shortened journal.
    lab.stop(VICTIM);
    lab.snapshot("s2", "before");
    lab.start(VICTIM);
    cluster.awaitServing("s2");
    RejoinProbe probe = shift.probe("s2");
    lab.kill(VICTIM);
    restoreData();
    try (FileChannel file = FileChannel.open(largest(cutShort), WRITE)) {
      file.truncate(30);
    }
    lab.start(VICTIM);
    shift.rejoins("s2", probe);
    if (cutShort.equals("identity")) {
      awaitStory("is damaged", "are kept");
      assertThat(story()).doesNotContain("copying the directory");
      return;
    }
    awaitStory("is damaged", "set aside", "copying the directory");
    try (var kept = Files.newDirectoryStream(victim.data(), "damaged-*")) {
      assertThat(kept).hasSize(1);
    }
  }

  @Test
  void crashDuringACatchUpLeavesTheServerSuspect() throws Exception {
    shift.saves(500);
    RejoinProbe probe = shift.probe("s2");
    // Without s1 the gate cannot open, so the crash is sure to fall before it does.
    lab.pause(List.of("s1"));
    lab.revert("s2", "before", false);
    awaitStory("begins at USN");
    Thread.sleep(100);
    lab.kill(VICTIM);
    logStart = cluster.log("s2").length();
    lab.start(VICTIM);
    awaitStory("Waiting for", lab.server("s1").peerAddress());
    assertThat(victim.serving()).isFalse();
    assertThat(story()).doesNotContain("new invocation ID");
    lab.resume(List.of("s1"));
    shift.rejoins("s2", probe);
  }

  @Test
  void witnessRevertedAndThenTheWriter() throws Exception {
    lab.snapshot("s1", "before");
    // From here on s1 and s2 confirm each other's writes, and s0 gets none of them.
    lab.partition(List.of(List.of("s0")));
    RejoinProbe onWitness = shift.probe("s1");
    RejoinProbe onWriter = shift.probe("s2");
    shift.saves(20);
    lab.revert("s1", "before", false);
    lab.heal();
    shift.rejoins("s1", onWitness);
    lab.revert("s2", "before", false);
    shift.rejoins("s2", onWriter);
  }

  private void awaitStory(String... parts) {
    Cluster.eventually(() -> assertThat(story()).contains(parts));
  }

  private String story() throws IOException {
    return cluster.log("s2").substring(logStart);
  }

  private String pid() throws IOException {
    return Files.readString(victim.directory().resolve("pid"));
  }

  private void newToken() throws IOException {
    Files.writeString(victim.generation(), UUID.randomUUID().toString());
  }

  /** As a script would: delete, then copy with no shared files. */
  private void restoreData() throws IOException {
    Disks.delete(victim.data());
    Disks.copy(victim.directory().resolve("snapshots/before"), victim.data(), _ -> false);
  }

  private Path largest(String ending) throws IOException {
    try (var files = Files.walk(victim.data())) {
      return files
          .filter(file -> file.toString().endsWith(ending) && file.toString().contains("/state-"))
          .max(Comparator.comparingLong(file -> file.toFile().length()))
          .orElseThrow();
    }
  }
}
