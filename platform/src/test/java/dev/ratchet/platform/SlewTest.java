package dev.ratchet.platform;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SlewTest {
  private static final long MILLISECOND = 1_000_000;

  private long slewed = 77_000 * MILLISECOND;
  private long raw;
  private long stall;
  private final Slew slew = new Slew(this::readSlewed, () -> raw);

  private long readSlewed() {
    pass(stall, stall);
    return slewed;
  }

  private void pass(long rawMillis, long slewedMillis) {
    raw += rawMillis * MILLISECOND;
    slewed += slewedMillis * MILLISECOND;
  }

  @Test
  void itAddsUpWhatTheClockGainsAndLoses() {
    assertThat(slew.gainedMillis()).isZero();
    pass(1000, 1083);
    assertThat(slew.gainedMillis()).isEqualTo(83);
    pass(2000, 1800);
    assertThat(slew.gainedMillis()).isEqualTo(-117);
  }

  @Test
  void neitherAJumpNorAStallBetweenTwoReadsIsSlewing() {
    assertThat(slew.gainedMillis()).isZero();
    pass(50, 60_050);
    assertThat(slew.gainedMillis()).isZero();
    pass(50, 50);
    stall = 30;
    assertThat(slew.gainedMillis()).isZero();
  }
}
