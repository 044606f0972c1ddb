package dev.ratchet.fuzz;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** What {@code scripts/fuzz} gives to Jazzer. */
public final class JazzerTarget {
  private static Parser parser;

  private JazzerTarget() {}

  public static void fuzzerInitialize(String[] arguments) throws Exception {
    parser = Parser.named(arguments[0]);
    List<byte[]> samples = parser.samples();
    for (int i = 0; i < samples.size(); i++) {
      Files.write(Path.of("corpus", "sample-" + i), samples.get(i));
    }
  }

  public static void fuzzerTestOneInput(byte[] input) throws Exception {
    parser.check(input);
  }
}
