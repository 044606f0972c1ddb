package dev.ratchet.platform;

import java.io.File;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/**
 * An operator's own line for {@code sh}. Values reach it as variables, never as part of its text.
 */
public record ShellCommand(String line, Duration limit) {
  /**
   * Returns if it succeeds. Otherwise nothing that it started is left running, even if this process
   * is killed. Its output is this process's, and it has no input.
   */
  public void run(Map<String, String> variables) throws IOException {
    run(variables, new CommandProcesses(UUID.randomUUID().toString()));
  }

  /** For a caller that notes the ID beforehand. */
  public void run(Map<String, String> variables, CommandProcesses processes) throws IOException {
    ProcessBuilder builder =
        new ProcessBuilder("sh", "-c", line).inheritIO().redirectInput(new File("/dev/null"));
    builder.environment().putAll(variables);
    builder.environment().put(CommandProcesses.VARIABLE, processes.id());
    Thread runner = Thread.currentThread();
    CompletableFuture<Void> over = new CompletableFuture<>();
    Thread atExit =
        new Thread(() -> {
          runner.interrupt();
          over.join();
        });
    Process guard = processes.guard();
    try {
      Runtime.getRuntime().addShutdownHook(atExit);
      Process process = builder.start();
      try {
        await(process);
      } catch (IOException e) {
        processes.end(process.toHandle());
        throw e;
      } catch (InterruptedException e) {
        processes.end(process.toHandle());
        runner.interrupt();
        throw new InterruptedIOException("the command was stopped");
      }
    } finally {
      guard.destroyForcibly();
      over.complete(null);
      forget(atExit);
    }
  }

  private void await(Process process) throws IOException, InterruptedException {
    if (!process.waitFor(limit)) {
      throw new IOException("the command was stopped after " + limit.toSeconds() + " s");
    } else if (process.exitValue() != 0) {
      throw new IOException("the command failed with exit code " + process.exitValue());
    }
  }

  private static void forget(Thread hook) {
    try {
      Runtime.getRuntime().removeShutdownHook(hook);
    } catch (IllegalStateException exiting) {
      // It has run.
    }
  }
}
