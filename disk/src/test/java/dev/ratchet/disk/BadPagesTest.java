package dev.ratchet.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BadPagesTest {
  @TempDir Path temp;

  @Test
  void whatReadsIsCopiedAsItIs() throws IOException {
    byte[] content = new byte[10_000];
    new Random(1).nextBytes(content);
    BadPages.copyAround(Files.write(temp.resolve("sound"), content), temp.resolve("copy"));
    assertThat(temp.resolve("copy")).hasBinaryContent(content);
  }

  /** A directory opens and then fails every read, as a bad sector does. */
  @Test
  void whatDoesNotReadKeepsItsLength() throws IOException {
    Path unreadable = Files.createDirectory(temp.resolve("unreadable"));
    Files.createFile(unreadable.resolve("a name that gives the directory a length"));
    BadPages.copyAround(unreadable, temp.resolve("copy"));
    assertThat(Files.readAllBytes(temp.resolve("copy")))
        .hasSize((int) Files.size(unreadable))
        .containsOnly(-1);
  }
}
