package dev.ratchet.server.setup;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ScratchTest {
  @TempDir Path temporary;

  @Test
  void oneThatEndsIsNotFailedByAnotherThatBegins() throws Exception {
    try (var threads = Executors.newCachedThreadPool()) {
      for (var run : threads.invokeAll(Collections.<Callable<Void>>nCopies(4, this::use))) {
        run.get();
      }
    }
  }

  private Void use() throws IOException {
    for (int round = 0; round < 300; round++) {
      Path file;
      try (Scratch scratch = new Scratch(temporary, "export")) {
        file = Files.writeString(scratch.folder.resolve("entries"), "secret");
      }
      assertThat(file).doesNotExist();
    }
    return null;
  }
}
