package dev.ratchet.platform;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class PeriodicTest {
  @Test
  void failedTurnsAreCountedAndRaiseAnAlarmUntilTheTimerEnds() throws InterruptedException {
    long before = Periodic.failures();
    CountDownLatch turns = new CountDownLatch(3);
    try (ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor()) {
      Periodic.schedule(
          timer,
          "sweep",
          1,
          () -> {
            turns.countDown();
            throw new StackOverflowError("too deep");
          });

      assertThat(turns.await(1, TimeUnit.MINUTES)).isTrue();
      assertThat(Periodic.failures()).isGreaterThanOrEqualTo(before + 2);
      assertThat(Periodic.alarms())
          .contains("The background task sweep failed, and will try again: too deep");
    }
    assertThat(Periodic.alarms()).noneMatch(alarm -> alarm.contains("sweep"));
  }

  @Test
  void aTurnThatSucceedsEndsTheAlarm() {
    AtomicBoolean broken = new AtomicBoolean(true);
    Periodic work =
        new Periodic(
            "flush",
            () -> false,
            () -> {
              if (broken.getAndSet(false)) {
                throw new IllegalStateException("once");
              }
            });

    assertThat(work.attempt()).isFalse();
    assertThat(Periodic.alarms()).anyMatch(alarm -> alarm.contains("flush"));
    assertThat(work.attempt()).isTrue();
    assertThat(Periodic.alarms()).noneMatch(alarm -> alarm.contains("flush"));
  }
}
