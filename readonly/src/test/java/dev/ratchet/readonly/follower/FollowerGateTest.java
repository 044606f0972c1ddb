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
    FollowerGate.resume(resumed, next);
    assertThat(resumed.millis()).isGreaterThanOrEqualTo(told);
    assertThat(gate(next, resumed, () -> true).isSuspect()).isFalse();
  }

  private static FollowerGate gate(Path copy, SourceClock clock, BooleanSupplier permitted)
      throws IOException {
    return new FollowerGate(
        copy, "clinic:7389", new byte[1], _ -> true, clock, () -> Duration.ofDays(3), permitted);
  }
}
