package dev.ratchet.security.signin;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class UpgradePaceTest {
  /** The clock's origin is arbitrary, so it may wrap. */
  private long nowNanos = Long.MAX_VALUE - TimeUnit.SECONDS.toNanos(5);

  private final UpgradePace pace = new UpgradePace(nowNanos);

  @Test
  void aShiftChangeGetsABurstAndThenOneASecond() {
    assertThat(upgradesOfACrowd()).isEqualTo(16);
    for (int second = 0; second < 60; second++) {
      nowNanos += TimeUnit.SECONDS.toNanos(1);
      assertThat(upgradesOfACrowd()).isOne();
    }
  }

  @Test
  void aQuietNightSavesUpNoMoreThanOneBurst() {
    nowNanos += TimeUnit.HOURS.toNanos(8);
    assertThat(upgradesOfACrowd()).isEqualTo(16);
  }

  private int upgradesOfACrowd() {
    int upgrades = 0;
    for (; upgrades < 1_000 && pace.allows(nowNanos); upgrades++) {
      pace.count(nowNanos);
    }
    return upgrades;
  }
}
