package dev.ratchet.system;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Runs programs as a user would. */
public final class Programs {
  /** The checkout. Maven runs the tests in the module's directory. */
  public static final Path ROOT = Path.of("..").toAbsolutePath().normalize();

  private static final int LIMIT_MINUTES = 10;

  private Programs() {}

  /** Runs {@code ./ratchet}, which builds first if it has to. */
  public static Outcome ratchet(Object... arguments) {
    return ratchetWithInput("", arguments);
  }

  public static Outcome ratchetWithInput(String input, Object... arguments) {
    List<Object> command = new ArrayList<>(List.of(ROOT.resolve("ratchet")));
    command.addAll(Arrays.asList(arguments));
    return run(input, command);
  }

  public static Outcome run(Object... command) {
    return run("", Arrays.asList(command));
  }

  public static Outcome run(String input, List<?> words) {
    List<String> command = words.stream().map(Object::toString).toList();
    try {
      Path in = Files.writeString(Files.createTempFile("ratchet", ".in"), input);
      Path out = Files.createTempFile("ratchet", ".out");
      Path err = Files.createTempFile("ratchet", ".err");
      try {
        Process process =
            new ProcessBuilder(command)
                .redirectInput(in.toFile())
                .redirectOutput(out.toFile())
                .redirectError(err.toFile())
                .start();
        if (!process.waitFor(LIMIT_MINUTES, TimeUnit.MINUTES)) {
          process.destroyForcibly();
          throw new AssertionError(command + " hung after printing: " + read(out) + read(err));
        }
        return new Outcome(command, process.exitValue(), read(out), read(err));
      } finally {
        for (Path file : List.of(in, out, err)) {
          Files.delete(file);
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (InterruptedException e) {
      throw new AssertionError(e);
    }
  }

  private static String read(Path file) throws IOException {
    return new String(Files.readAllBytes(file), UTF_8);
  }
}
