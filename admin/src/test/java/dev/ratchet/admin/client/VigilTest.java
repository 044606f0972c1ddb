package dev.ratchet.admin.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class VigilTest {
  private final CompletableFuture<String> work = new CompletableFuture<>();

  @Test
  void itGivesUpOnAServerThatAnswersNothing() {
    Vigil.Request<?> unanswered =
        () -> {
          throw new IOException("s2: timed out");
        };
    assertThatThrownBy(() -> Vigil.keep(work::join, unanswered, Duration.ZERO))
        .hasMessage("s2: timed out");
    work.complete("too late");
  }

  @Test
  void itWaitsForOneThatAnswersWhileItWorks() throws IOException {
    assertThat(Vigil.keep(work::join, () -> work.complete("done"), Duration.ZERO))
        .isEqualTo("done");
  }
}
