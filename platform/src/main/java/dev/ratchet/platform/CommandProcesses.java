package dev.ratchet.platform;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;

/**
 * The processes of one run of a {@link ShellCommand}: all that have its ID in their environment,
 * and their descendants. A process group would cost the command its terminal, on which ssh and sudo
 * ask for passwords.
 */
public record CommandProcesses(String id) {
  static final String VARIABLE = "RATCHET_COMMAND_ID";
  private static final Duration GRACE = Duration.ofSeconds(3);
  private static final Duration POLL = Duration.ofMillis(50);

  /** What a {@link #guard} runs. */
  public static void main(String[] arguments) {
    new CommandProcesses(arguments[0]).end();
  }

  /**
   * Starts a process that ends them once this one has gone, as after SIGKILL. Kill it to cancel.
   */
  Process guard() throws IOException {
    return new ProcessBuilder(
            "sh",
            "-c",
            "trap '' HUP INT QUIT TERM; read -r _; exec \"$@\"",
            "sh",
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-cp",
            System.getProperty("java.class.path"),
            CommandProcesses.class.getName(),
            id)
        .redirectOutput(Redirect.DISCARD)
        .redirectError(Redirect.DISCARD)
        .start();
  }

  /** Sends SIGTERM and then SIGKILL, and returns only when none is left. */
  public void end(ProcessHandle... known) {
    Set<ProcessHandle> left = new LinkedHashSet<>(Set.of(known));
    update(left);
    // Parents first, or a shell would go on to its next step when its child ends.
    left.stream()
        .filter(each -> each.parent().filter(left::contains).isEmpty())
        .flatMap(root -> Stream.concat(Stream.of(root), root.descendants()))
        .toList()
        .forEach(ProcessHandle::destroy);
    long began = System.nanoTime();
    Set<ProcessHandle> named = new LinkedHashSet<>();
    for (; !left.isEmpty(); update(left)) {
      if (System.nanoTime() - began > GRACE.toNanos()) {
        for (ProcessHandle each : left) {
          if (!each.destroyForcibly() && each.isAlive() && named.add(each)) {
            System.err.println(
                "Waiting for process " + each.pid() + ", which this user cannot stop.");
          }
        }
      }
      LockSupport.parkNanos(POLL.toNanos());
    }
  }

  private void update(Set<ProcessHandle> found) {
    ProcessHandle.allProcesses()
        .filter(each -> read(each, "environ").contains(VARIABLE + "=" + id + "\0"))
        .forEach(found::add);
    found.removeIf(each -> !runs(each));
    found.addAll(found.stream().flatMap(ProcessHandle::descendants).toList());
  }

  /** Java counts one as alive that has ended, until its parent collects it. */
  static boolean runs(ProcessHandle process) {
    return !read(process, "status").contains("\nState:\tZ") && process.isAlive();
  }

  private static String read(ProcessHandle process, String file) {
    try (InputStream in = new FileInputStream("/proc/" + process.pid() + "/" + file)) {
      return new String(in.readAllBytes(), ISO_8859_1);
    } catch (IOException goneOrAnotherUsers) {
      return "";
    }
  }
}
