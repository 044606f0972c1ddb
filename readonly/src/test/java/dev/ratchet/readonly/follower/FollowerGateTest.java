package dev.ratchet.readonly.follower;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class FollowerGateTest {
  @Test
  void itIsOpenOnlyWhileThePermitHolds(@TempDir Path copy) throws IOException {
    AtomicBoolean permitted = new AtomicBoolean();
    FollowerGate gate =
        new FollowerGate(
            copy,
            "clinic:7389",
            new byte[1],
            _ -> true,
            new SourceClock(),
            () -> Duration.ofDays(3),
            permitted::get);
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
}
