package dev.ratchet.ldap.capacity;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class OverloadTest {
  private long now = -MILLISECONDS.toNanos(700);
  private final Overload overload = new Overload(now);

  @Test
  void aQueueThatStaysLongLosesOnlyItsOldestReads() {
    assertThat(refused(900, 25, 400)).isZero();
    assertThat(refused(200, 25, 400)).isPositive();
    assertThat(refused(1_000, 25, 400)).isEqualTo(25_000);
    assertThat(refused(1_000, 25, 200)).isZero();
  }

  @Test
  void refusalsEndWithTheQueue() {
    assertThat(refused(2_000, 25, 400)).isPositive();
    assertThat(refused(600, 25, 1)).isZero();
    assertThat(refused(1, 1, 400)).isZero();
  }

  @Test
  void anOverloadIsNotRememberedThroughAQuietTime() {
    assertThat(refused(2_000, 25, 400)).isPositive();
    now += MILLISECONDS.toNanos(10_000);
    assertThat(refused(1, 1, 400)).isZero();
  }

  @Test
  void theBacklogOfAPauseIsAnswered() {
    for (int pause = 0; pause < 10; pause++) {
      now += MILLISECONDS.toNanos(5_000);
      assertThat(refused(600, 25, 5_000)).isZero();
      assertThat(refused(600, 5, 1)).isZero();
    }
  }

  @Test
  void aShortQueueIsAnsweredHoweverSlowly() {
    assertThat(refused(60_000, 1, 1_500)).isZero();
  }

  @Test
  void aLongQueueBeforeASlowDiskIsAnOverload() {
    assertThat(refused(2_000, 1, 3_000)).isPositive();
  }

  /** Takes reads from the queue at a steady rate for some time. */
  private int refused(int millis, int readsEachMilli, int waitedMillis) {
    int refused = 0;
    for (int i = 0; i < millis * readsEachMilli; i++) {
      now += MILLISECONDS.toNanos(1) / readsEachMilli;
      refused += overload.refuses(now - MILLISECONDS.toNanos(waitedMillis), now) ? 1 : 0;
    }
    return refused;
  }
}
