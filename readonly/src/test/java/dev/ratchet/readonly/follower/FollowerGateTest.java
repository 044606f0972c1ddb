package dev.ratchet.readonly.follower;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class FollowerGateTest {
  @Test
  void itIsOpenOnlyWhileThePermitHolds(@TempDir Path copy) throws IOException {
    AtomicBoolean permitted = new AtomicBoolean();
    FollowerGate gate = gate(copy, new SourceClock(), permitted::get);
    gate.caughtUp();
    gate.passUnlessSuspect();
    assertThat(gate.hasPassed()).isFalse();

    permitted.set(true);
    gate.caughtUp();
    assertThat(gate.hasPassed()).isTrue();
    assertThat(gate.hasExpired()).isFalse();

    permitted.set(false);
    assertThat(gate.hasExpired()).isTrue();
  }

  @Test
  void theClockOfANewCopyIsResumedBeforeThatHasAGate(@TempDir Path copy, @TempDir Path next)
      throws IOException {
    InstantSource slow = InstantSource.fixed(Instant.EPOCH);
    long told = Duration.ofDays(10).toMillis();
    SourceClock clock = new SourceClock(slow);
    FollowerGate gate = gate(copy, clock, () -> true);
    SourceClockTest.tell(clock, told);
    gate.caughtUp();
    gate.handOverTo(next);

    SourceClock resumed = new SourceClock(slow);
    FollowerGate.resumeToOpen(resumed, next, /* justSaved= */ true);
    assertThat(resumed.millis()).isGreaterThanOrEqualTo(told);
    assertThat(gate(next, resumed, () -> true).isSuspect()).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"12,10,false,10,8", "8,8,false,10,10", "12,12,true,10,10"})
  void aCopyIsNeverOpenedWithAnEarlyTime(
      long wallDay, long nextWallDay, boolean justSaved, long openDay, long day, @TempDir Path copy)
      throws IOException {
    SourceClock clock = SourceClockTest.startedOnDay(wallDay);
    FollowerGate gate = gate(copy, clock, () -> true);
    SourceClockTest.tell(clock, Duration.ofDays(10).toMillis());
    gate.caughtUp();

    SourceClock resumed = SourceClockTest.startedOnDay(nextWallDay);
    FollowerGate.resumeToOpen(resumed, copy, justSaved);
    assertThat(Duration.ofMillis(resumed.millis()).toDays()).isEqualTo(openDay);
    var _ = gate(copy, resumed, () -> true);
    assertThat(Duration.ofMillis(resumed.millis()).toDays()).isEqualTo(day);
  }

  private static FollowerGate gate(Path copy, SourceClock clock, BooleanSupplier permitted)
      throws IOException {
    return new FollowerGate(
        copy, "clinic:7389", new byte[1], _ -> true, clock, () -> Duration.ofDays(3), permitted);
  }
}
