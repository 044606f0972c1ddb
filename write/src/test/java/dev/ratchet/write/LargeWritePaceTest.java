package dev.ratchet.write;

import static dev.ratchet.write.LargeWritePace.NANOS_A_BYTE;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LargeWritePaceTest {
  private static final int PHOTO = 200 << 10;

  private long now;
  private final LargeWritePace pace = new LargeWritePace(() -> now);

  @Test
  void aWriteWaitsOnlyForTheBytesBeforeItFromAnyServer() {
    assertThat(pace.takeTurn(PHOTO)).isZero();
    pace.arrived(PHOTO);
    now += 1000;
    assertThat(pace.takeTurn(16 << 20)).isEqualTo(2 * PHOTO * NANOS_A_BYTE - 1000);
    now += 10_000_000_000L;
    assertThat(pace.takeTurn(PHOTO)).isZero();
    assertThat(pace.takeTurn(PHOTO))
        .as("a pause saves up no burst")
        .isEqualTo(PHOTO * NANOS_A_BYTE);
  }

  @Test
  void aBacklogFromElsewhereCostsAboutASecondAtMost() {
    for (int i = 0; i < 100_000; i++) {
      pace.arrived(PHOTO);
    }
    assertThat(pace.takeTurn(PHOTO)).isBetween(1_000_000_000L, 1_100_000_000L);
  }
}
