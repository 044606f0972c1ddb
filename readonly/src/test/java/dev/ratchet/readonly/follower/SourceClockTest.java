package dev.ratchet.readonly.follower;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

final class SourceClockTest {
  @Test
  void aSlowClockThatIsPutRightCountsUntilASourceHasToldTheTime() {
    long day = Duration.ofDays(1).toMillis();
    AtomicLong wall = new AtomicLong();
    SourceClock clock = new SourceClock(() -> Instant.ofEpochMilli(wall.get()));
    clock.resume(5);
    wall.set(day);
    assertThat(clock.millis()).isEqualTo(day + 5);
  }

  @Test
  void aJumpOfTheMachinesClockCountsOnlyTowardsTheOfflineLimit() {
    long day = Duration.ofDays(1).toMillis();
    AtomicLong wall = new AtomicLong();
    SourceClock clock = new SourceClock(() -> Instant.ofEpochMilli(wall.get()));
    clock.set(0, System.nanoTime());
    wall.set(day);
    assertThat(clock.millis()).isLessThan(day / 2);
    assertThat(clock.latestMillis()).isEqualTo(day);
  }

  @Test
  void anAnswerThatHasWaitedDoesNotTurnTheTimeBack() {
    SourceClock clock = new SourceClock();
    clock.set(1000, System.nanoTime() - Duration.ofHours(1).toNanos());
    assertThat(clock.millis()).isGreaterThanOrEqualTo(1000 + Duration.ofHours(1).toMillis());
  }
}
