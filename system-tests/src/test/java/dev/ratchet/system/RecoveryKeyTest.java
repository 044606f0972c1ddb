package dev.ratchet.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Shell functions stand in for the tools of {@code volume create}, and end it at the key. */
class RecoveryKeyTest {
  private static final String KEY = "correct meadow lantern 42";

  @TempDir Path folder;

  @Test
  void aFileFromWindowsGivesTheKeyThatCanBeTyped() throws IOException {
    var _ = create("\uFEFF" + KEY + " \r\n");
    assertThat(folder.resolve("given")).hasContent(KEY).hasSize(KEY.length());
  }

  @Test
  void aKeyThatCannotBeTypedIsRefused() throws IOException {
    create("\b" + KEY + "\n").failsWith("not plain text");
    assertThat(folder.resolve("given")).doesNotExist();
  }

  private Outcome create(String file) throws IOException {
    Path script =
        Files.writeString(
            folder.resolve("script"),
            """
            find() { :; }
            wipefs() { :; }
            clevis() { cat; }
            cryptsetup() { cat >'%s'; exit 1; }
            . '%s' create no-device tang {}
            """
                .formatted(folder.resolve("given"), Programs.ROOT.resolve("packaging/lib/volume")));
    return Programs.run(file, List.of("bash", script));
  }
}
