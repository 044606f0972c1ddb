package dev.ratchet.security.route;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.write.Pauses;
import java.time.Instant;
import java.time.InstantSource;
import org.junit.jupiter.api.Test;

class RemoteRequesterTest {
  @Test
  void aPassedOnWriteKeepsItsAge() {
    try (Pauses pauses = new Pauses(InstantSource.fixed(Instant.EPOCH), () -> 2_000_000_000L)) {
      assertThat(new RemoteRequester(pauses, 0, 0, () -> false).waitedMillis()).isEqualTo(2000);
    }
  }
}
