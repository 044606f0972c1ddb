package dev.ratchet.ldap.operation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.write.Pauses;
import java.time.Instant;
import java.time.InstantSource;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RemoteRequesterTest {
  @ParameterizedTest
  @CsvSource({"4,0", "5,2000"})
  void aPassedOnWriteHasAnAgeOnlyOnceChangesCanSayTheirDates(int format, long millis) {
    try (Pauses pauses = new Pauses(InstantSource.fixed(Instant.EPOCH), () -> 2_000_000_000L)) {
      assertThat(new RemoteRequester(pauses, 0, 0, format, () -> false).waitedMillis())
          .isEqualTo(millis);
    }
  }
}
