package dev.ratchet.write;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PausesTest {
  private long wallMillis = 1_800_000_000_000L;
  private long steadyMillis = -5;
  private final Pauses pauses =
      new Pauses(() -> Instant.ofEpochMilli(wallMillis), () -> steadyMillis * 1_000_000);

  @ParameterizedTest
  @CsvSource({"3000,3000,1", "3000,0,1", "0,3000,1", "900,900,0", "-60000,0,0"})
  void aJumpOfEitherClockIsAPause(long wall, long steady, int expected) {
    run(10_000);
    wallMillis += wall;
    steadyMillis += steady;
    assertThat(pauses.count()).isEqualTo(expected);
    run(10_000);
    assertThat(pauses.count()).isEqualTo(expected);
  }

  @Test
  void aJumpInWhichTheSiteCouldGoOnIsAStall() {
    long before = pauses.nanos();
    run(1_000);
    assertThat(pauses.stalls().count()).isZero();
    steadyMillis += 60;
    assertThat(pauses.stalls().count()).isEqualTo(1);
    run(1_000);
    long between = pauses.nanos();
    assertThat(pauses.stalledSince(before)).isTrue();
    assertThat(pauses.stalledSince(between)).isFalse();
    assertThat(pauses.stalledLongSince(before)).isFalse();
    wallMillis += 120;
    assertThat(pauses.stalledLongSince(between)).isTrue();
    assertThat(pauses.stalls().count()).isEqualTo(2);
    assertThat(pauses.stalls().longOnes()).isEqualTo(1);
    assertThat(pauses.count()).isZero();
  }

  @Test
  void pausesThatNoClockShowsAreSeenInTheChangesOfOtherServers() {
    for (int pause = 1; pause <= 3; pause++) {
      for (int second = 0; second < 5; second++) {
        pauses.changeMadeAt(wallMillis + 3_000L * pause);
        pauses.changeMadeAt(wallMillis - 60_000);
        assertThat(pauses.count()).isEqualTo(pause);
        run(1_000);
      }
    }
  }

  @Test
  void aClockThatIsPutRightDoesNotHideTheNextPause() {
    pauses.changeMadeAt(wallMillis + 30_000);
    wallMillis += 30_000;
    int before = pauses.count();
    pauses.changeMadeAt(wallMillis + 3_000);
    assertThat(pauses.count()).isEqualTo(before + 1);
  }

  private void run(long millis) {
    for (long passed = 0; passed < millis; passed += 50) {
      wallMillis += 50;
      steadyMillis += 50;
      var _ = pauses.count();
    }
  }
}
