package dev.ratchet.system;

import static dev.ratchet.system.Cluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Commands that get a signal while they wait for a pipe, which nobody writes to. */
class EndedCommandTest {
  private static final String UNPACKED = "glob:**/ratchet-export*";

  @TempDir private Path folder;

  @ParameterizedTest
  @ValueSource(strings = {"TERM", "KILL"})
  void anEndedInitCanBeRunAgain(String signal) throws Exception {
    Path data = folder.resolve("data");
    Path credentials = folder.resolve("credentials");
    Process first = startInit(data, credentials);
    try {
      eventually(() -> assertThat(credentials.resolve("ldap.key")).exists());
      init(data, credentials).failsWith("is using");
    } finally {
      end(first, signal);
    }
    init(data, credentials).ok();
    init(folder.resolve("other"), credentials).failsWith("already holds a cluster's credentials");
  }

  @Test
  void aKilledInitGivesNoRightToAnotherClustersCredentials() throws Exception {
    Path data = folder.resolve("data");
    Path live = folder.resolve("live");
    Process killed = startInit(data, folder.resolve("credentials"));
    try {
      init(folder.resolve("other"), live).ok();
      eventually(() -> assertThat(folder.resolve("credentials/ldap.key")).exists());
    } finally {
      end(killed, "KILL");
    }
    init(data, live).failsWith("already holds a cluster's credentials");
  }

  /** The first has found no credentials, and waits for its password while the second runs. */
  @Test
  void anInitThatLosesARaceLeavesTheWinnersCredentials() throws Exception {
    Path credentials = folder.resolve("credentials");
    String data = folder.resolve("data").toString();
    Process loser =
        start(
            "init",
            "--data",
            data,
            "--credentials",
            "" + credentials,
            "--base",
            "dc=x",
            "--admin-password-file");
    try (var password = Files.newBufferedWriter(folder.resolve("pipe"))) {
      init(folder.resolve("other"), credentials).ok();
      password.write("a-password");
    }
    assertThat(loser.waitFor()).isEqualTo(1);
    assertThat(credentials.resolve("cluster-secret.pem")).exists();
    assertThat(credentials.resolve("ldap.key")).exists();
  }

  @Test
  void anEndedExportLeavesNothingUnpacked() throws Exception {
    Process export = start("export", "--backup");
    try {
      eventually(() -> assertThat(unpacked()).hasSize(1));
    } finally {
      end(export, "TERM");
    }
    assertThat(folder.resolve("tmp")).isDirectoryNotContaining(UNPACKED);
  }

  @Test
  void anExportClearsAwayAKilledOneButNotARunningOne() throws Exception {
    Process first = start("export", "--backup");
    try {
      eventually(() -> assertThat(unpacked()).hasSize(1));
      exportNoBackup();
      assertThat(unpacked()).hasSize(1);
    } finally {
      end(first, "KILL");
    }
    exportNoBackup();
    assertThat(folder.resolve("tmp")).isDirectoryNotContaining(UNPACKED);
  }

  @Test
  void anExportLeavesTheOperatorsOwnFoldersAlone() throws Exception {
    Path own = Files.createDirectories(folder.resolve("tmp/ratchet-export2027/data"));
    exportNoBackup();
    assertThat(own.getParent().toFile().list()).containsExactly("data");
  }

  private void exportNoBackup() throws IOException, InterruptedException {
    Path empty = Files.writeString(folder.resolve("empty"), "");
    assertThat(command("export", "--backup", empty.toString()).start().waitFor()).isEqualTo(1);
  }

  /** The folders that are ready for a backup's files. */
  private List<File> unpacked() {
    return Stream.of(folder.resolve("tmp").toFile().listFiles())
        .filter(scratch -> new File(scratch, "scratch-that-ratchet-may-delete").exists())
        .toList();
  }

  private Process startInit(Path data, Path credentials) throws IOException {
    return start(
        "init", "--data", data.toString(), "--credentials", credentials.toString(), "--ldif");
  }

  private static Outcome init(Path data, Path credentials) {
    return Programs.ratchet("init", "--data", data, "--credentials", credentials, "--base", "dc=x");
  }

  private Process start(String... words) throws IOException {
    Path pipe = folder.resolve("pipe");
    Programs.run("mkfifo", pipe).ok();
    ProcessBuilder command = command(words);
    command.command().add(pipe.toString());
    return command.start();
  }

  private ProcessBuilder command(String... words) throws IOException {
    ProcessBuilder command = new ProcessBuilder(words).redirectErrorStream(true);
    command.command().addFirst(Programs.ROOT.resolve("ratchet").toString());
    command.environment().put("TMPDIR", Files.createDirectories(folder.resolve("tmp")).toString());
    return command;
  }

  private static void end(Process process, String signal) throws InterruptedException {
    assertThat(process.isAlive()).isTrue();
    if (signal.equals("KILL")) {
      process.destroyForcibly();
    } else {
      process.destroy();
    }
    process.waitFor();
  }
}
