package dev.ratchet.readonly.link;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.replication.record.Epochs;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class LastWelcomeTest {
  @Test
  void onlyAnEpochThatWasNotGivenUpCanEndAnEnrolment() {
    Epochs welcomed = Epochs.NONE.begin(10).begin(20).ruleOut(30);
    byte[] knock = new LastWelcome(new Credential.Label("north", 7), welcomed, "pem").encode();
    LastWelcome heard = LastWelcome.in(knock).orElseThrow();

    assertThat(LongStream.of(0, 10, 15, 20, 30, 40).filter(heard::mayPrecede))
        .containsExactly(15L, 40L);
  }
}
