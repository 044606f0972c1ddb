package dev.ratchet.lab;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.File;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;

/**
 * A server's process, as /proc shows it. It is known by its ID and its start time together, so an
 * ID that another program has since been given is never signalled.
 */
record ServerProcess(long pid, String startTime) {
  private static final Duration SIGNAL_TAKES_EFFECT = Duration.ofSeconds(60);
  private static final int STATE = 0;
  private static final int FLAGS = 6;
  private static final int EXITING = 0x4;
  private static final int THREADS = 17;
  private static final int START_TIME = 19;

  /**
   * Starts a command in a session of its own, so that it outlives the caller and its terminal. It
   * is not left as the caller's child, because a JVM that has one takes 300 ms longer to exit.
   */
  static void launch(LabServer server, ProcessBuilder builder) throws IOException {
    builder.command().addAll(0, List.of("sh", "-c", "setsid \"$@\" >>log 2>&1 & echo $!", "sh"));
    Process shell = builder.directory(server.directory().toFile()).start();
    long pid =
        Long.parseLong(new String(shell.getInputStream().readAllBytes(), ISO_8859_1).strip());
    String startTime = stat(Path.of("/proc/" + pid)).map(f -> f.get(START_TIME)).orElse("0");
    Disks.replace(server.directory().resolve("started"), pid + " " + startTime);
    Disks.replace(server.directory().resolve("pid"), pid + "\n");
  }

  /** The server's process, if it is alive. One that a script has just killed is waited out. */
  static Optional<ServerProcess> of(LabServer server) throws IOException {
    Path file = server.directory().resolve("started");
    if (!Files.exists(file)) {
      return Optional.empty();
    }
    String[] fields = Files.readString(file).split(" ", 2);
    ServerProcess process = new ServerProcess(Long.parseLong(fields[0]), fields[1]);
    if (stat(process.proc())
        .filter(f -> (Long.parseLong(f.get(FLAGS)) & EXITING) != 0)
        .isPresent()) {
      process.awaitDeath();
    }
    return Optional.of(process).filter(ServerProcess::alive);
  }

  /** A zombie is dead once its other threads have gone: they hold the ports and file locks. */
  boolean alive() {
    return stat(proc())
        .filter(f -> f.get(START_TIME).equals(startTime))
        .filter(f -> !f.get(STATE).equals("Z") || Integer.parseInt(f.get(THREADS)) > 1)
        .isPresent();
  }

  /** Whether every thread has stopped. One inside a system call finishes that first. */
  boolean paused() {
    File[] threads = proc().resolve("task").toFile().listFiles();
    for (File thread : threads == null ? new File[0] : threads) {
      if (stat(thread.toPath()).filter(f -> !"TtZX".contains(f.get(STATE))).isPresent()) {
        return false;
      }
    }
    return true;
  }

  void pause() throws IOException {
    signal("STOP");
    require(this::paused, "pause");
  }

  void resume() throws IOException {
    signal("CONT");
  }

  void askToStop() throws IOException {
    ProcessHandle.of(pid).ifPresent(ProcessHandle::destroy);
    resume();
  }

  void sendKill() {
    ProcessHandle.of(pid).ifPresent(ProcessHandle::destroyForcibly);
  }

  void awaitDeath() throws IOException {
    require(() -> !alive(), "die");
  }

  /** The files that the process has open for writing. Call it while the process is paused. */
  Set<Path> filesBeingWritten() throws IOException {
    Set<Path> files = new HashSet<>();
    try (var descriptors = Files.newDirectoryStream(proc().resolve("fd"))) {
      for (Path descriptor : descriptors) {
        if (Files.getPosixFilePermissions(descriptor, LinkOption.NOFOLLOW_LINKS)
            .contains(PosixFilePermission.OWNER_WRITE)) {
          files.add(Files.readSymbolicLink(descriptor));
        }
      }
    }
    return files;
  }

  /** Polls until the condition holds, and says whether it did in time. */
  static boolean await(BooleanSupplier condition, Duration limit) throws InterruptedIOException {
    long start = System.nanoTime();
    while (!condition.getAsBoolean()) {
      long waited = System.nanoTime() - start;
      if (waited > limit.toNanos()) {
        return false;
      }
      try {
        Thread.sleep(Math.clamp(waited / 20_000_000, 1, 50));
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException("interrupted");
      }
    }
    return true;
  }

  private void require(BooleanSupplier condition, String verb) throws IOException {
    if (!await(condition, SIGNAL_TAKES_EFFECT)) {
      throw new IOException("process " + pid + " did not " + verb);
    }
  }

  private void signal(String name) throws IOException {
    Process kill = new ProcessBuilder("sh", "-c", "kill -s " + name + " " + pid).start();
    if (kill.onExit().join().exitValue() != 0 && alive()) {
      throw new IOException("cannot send SIG" + name + " to process " + pid);
    }
  }

  private Path proc() {
    return Path.of("/proc/" + pid);
  }

  /** The fields after the command name, or nothing if the task has gone. */
  private static Optional<List<String>> stat(Path task) {
    try {
      String line = Files.readString(task.resolve("stat"), ISO_8859_1);
      return Optional.of(List.of(line.substring(line.lastIndexOf(')') + 2).split(" ", -1)));
    } catch (IOException e) {
      return Optional.empty();
    }
  }
}
