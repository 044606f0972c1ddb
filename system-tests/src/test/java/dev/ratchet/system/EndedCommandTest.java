package dev.ratchet.system;

import static dev.ratchet.system.Cluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Commands that get SIGTERM while they wait for a pipe, which nobody writes to. */
class EndedCommandTest {
  @TempDir private Path folder;

  @Test
  void anEndedInitCanBeRunAgain() throws Exception {
    Path data = folder.resolve("data");
    Path credentials = folder.resolve("credentials");
    end(
        () -> assertThat(credentials.resolve("cluster-secret.pem")).exists(),
        "init",
        "--data",
        data.toString(),
        "--credentials",
        credentials.toString(),
        "--ldif");
    Programs.ratchet("init", "--data", data, "--credentials", credentials, "--base", "dc=x").ok();
  }

  @Test
  void anEndedExportLeavesNothingUnpacked() throws Exception {
    Path temporary = Files.createDirectory(folder.resolve("tmp"));
    String unpacked = "glob:**/ratchet-export*";
    end(() -> assertThat(temporary).isDirectoryContaining(unpacked), "export", "--backup");
    assertThat(temporary).isDirectoryNotContaining(unpacked);
  }

  private void end(Runnable started, String... words) throws IOException, InterruptedException {
    Path pipe = folder.resolve("pipe");
    Programs.run("mkfifo", pipe).ok();
    ProcessBuilder command = new ProcessBuilder(words).redirectErrorStream(true);
    command.command().addFirst(Programs.ROOT.resolve("ratchet").toString());
    command.command().add(pipe.toString());
    command.environment().put("TMPDIR", folder.resolve("tmp").toString());
    Process process = command.start();
    try {
      eventually(started::run);
      assertThat(process.isAlive()).isTrue();
    } finally {
      process.destroy();
      process.waitFor();
    }
  }
}
