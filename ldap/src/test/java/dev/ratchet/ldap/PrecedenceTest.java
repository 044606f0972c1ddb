package dev.ratchet.ldap;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;

class PrecedenceTest {
  private static final int NICE_FIELD = 16;

  @Test
  void onlyBulkThreadsAreLoweredAndOnlyOnce() throws Exception {
    int normal = nice();
    try (ExecutorService bulk =
        Executors.newSingleThreadExecutor(Thread.ofPlatform().name("ldap-search-9").factory())) {
      bulk.submit(PrecedenceTest::nice).get();
      Precedence.lowerBulkThreads();
      Precedence.lowerBulkThreads();
      assertThat(bulk.submit(PrecedenceTest::nice).get()).isEqualTo(Math.min(19, normal + 10));
      assertThat(nice()).isEqualTo(normal);
    }
  }

  private static int nice() throws IOException {
    String stat = Files.readString(Path.of("/proc/thread-self/stat"));
    return Integer.parseInt(stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1)[NICE_FIELD]);
  }
}
