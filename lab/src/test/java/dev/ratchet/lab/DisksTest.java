package dev.ratchet.lab;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DisksTest {
  @TempDir Path directory;

  @Test
  void linksOnlyFinishedImmutableFiles() throws IOException {
    Path from = Files.createDirectories(directory.resolve("from/store"));
    for (String name : List.of("1.sst", "2.sst", "MANIFEST", "sealed")) {
      Files.writeString(from.resolve(name), name);
    }
    assertThat(from.resolve("sealed").toFile().setReadOnly()).isTrue();

    Disks.copy(directory.resolve("from"), directory.resolve("to"), file -> !file.endsWith("2.sst"));

    Path to = directory.resolve("to/store");
    for (String name : List.of("1.sst", "2.sst", "MANIFEST", "sealed")) {
      assertThat(to.resolve(name)).hasContent(name);
      assertThat(Files.isSameFile(from.resolve(name), to.resolve(name)))
          .as(name)
          .isEqualTo(name.equals("1.sst") || name.equals("sealed"));
    }
  }
}
