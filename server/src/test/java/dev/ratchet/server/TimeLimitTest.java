package dev.ratchet.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.model.SessionWaiter;
import java.time.Duration;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class TimeLimitTest {
  private final BlockingQueue<Boolean> outcomes = new LinkedBlockingQueue<>();

  @Test
  void aWaitThatNobodyEndsFailsOnce() throws InterruptedException {
    SessionWaiter limited = TimeLimit.on(outcomes::add, Duration.ofMillis(1));

    assertThat(outcomes.poll(1, TimeUnit.MINUTES)).isFalse();
    limited.finish(true);
    assertThat(outcomes).isEmpty();
  }

  @Test
  void anAnswerInTimeIsPassedOn() {
    TimeLimit.on(outcomes::add, Duration.ofHours(1)).finish(true);

    assertThat(outcomes).containsExactly(true);
  }
}
