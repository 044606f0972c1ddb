package dev.ratchet.disk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.FileInputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs out of file descriptors, in a process of its own. */
final class FewDescriptorsTest {
  private static final int ENOUGH = 12;

  @Test
  void anOpeningThatFailsAtAnyStepKeepsNeitherLockNorDescriptor(@TempDir Path place)
      throws Exception {
    Process child =
        new ProcessBuilder(
                "sh",
                "-c",
                "ulimit -n 256 && exec \"$@\"",
                "sh",
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:-UseContainerSupport",
                "-Xmx64m",
                "-cp",
                System.getProperty("java.class.path"),
                FewDescriptorsTest.class.getName(),
                place.toString())
            .redirectErrorStream(true)
            .start();
    String output = new String(child.getInputStream().readAllBytes(), UTF_8);
    assertThat(child.waitFor()).as(output).isZero();
  }

  static void main(String[] arguments) throws IOException {
    Path place = Path.of(arguments[0]);
    DiskLimits limits = DiskLimits.of(Long.MAX_VALUE, 0);
    new DataDirectory(place, "ours", limits).close();
    Deque<FileInputStream> held = new ArrayDeque<>();
    try {
      while (true) {
        held.add(new FileInputStream("/dev/null"));
      }
    } catch (IOException noneLeft) {
      for (int free = 1; free < ENOUGH; free++) {
        held.remove().close();
        for (int i = 0; i < ENOUGH; i++) {
          try {
            new DataDirectory(place, "ours", limits).close();
          } catch (IOException tooFew) {
            // A refusal is unchecked, and ends the process.
          }
        }
      }
    }
    new DataDirectory(place, "ours", limits).close();
  }
}
