package dev.ratchet.platform;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(300)
final class ShellCommandTest {
  /** Leaves a process that has no parent and ignores SIGTERM, and prints its number. */
  private static final String ORPHAN = "(trap '' TERM; sleep 900 & echo $!)";

  @TempDir Path scratch;

  /** A program that runs a command. */
  static final class Runner {
    private Runner() {}

    public static void main(String[] line) throws IOException {
      new ShellCommand(line[0], Duration.ofHours(1)).run(Map.of());
    }
  }

  @Test
  void aCommandThatFailsLeavesNothingRunning() throws IOException {
    Path pid = scratch.resolve("pid");
    ShellCommand command = new ShellCommand(ORPHAN + " >$PID 2>&1; exit 3", Duration.ofHours(1));
    assertThatThrownBy(() -> command.run(Map.of("PID", pid.toString())))
        .hasMessageContaining("exit code 3");
    assertThat(
            ProcessHandle.of(Long.parseLong(Files.readString(pid).strip()))
                .filter(CommandProcesses::runs))
        .isEmpty();
  }

  @Test
  void theTimeLimitEndsACommandThatIgnoresSigterm() {
    String line = "trap '' TERM; sleep 900; : " + UUID.randomUUID();
    assertThatThrownBy(() -> new ShellCommand(line, Duration.ofSeconds(1)).run(Map.of()))
        .hasMessageContaining("stopped after 1 s");
    assertThat(ProcessHandle.current().children())
        .noneMatch(child -> child.info().commandLine().orElse("").contains(line));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCommandEndsWithTheProgramThatRunsIt(boolean killed) throws Exception {
    Process runner =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xlog:disable",
                "-cp",
                System.getProperty("java.class.path"),
                Runner.class.getName(),
                ORPHAN + "; sleep 900")
            .start();
    ProcessHandle orphan =
        ProcessHandle.of(Long.parseLong(runner.inputReader().readLine())).orElseThrow();
    if (killed) {
      runner.destroyForcibly();
      while (CommandProcesses.runs(orphan)) {
        Thread.sleep(50);
      }
    } else {
      runner.destroy();
    }
    runner.waitFor();
    assertThat(CommandProcesses.runs(orphan)).isFalse();
  }
}
