package dev.ratchet.readonly.link;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.replication.ledger.Marks;
import dev.ratchet.replication.ledger.Timeline;
import dev.ratchet.replication.record.Epochs;
import dev.ratchet.replication.record.Reopenings;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class LastWelcomeTest {
  @Test
  void onlyAnEpochThatWasNotGivenUpCanEndAnEnrolment() {
    Epochs welcomed = Epochs.NONE.begin(10).begin(20).ruleOut(30);
    byte[] knock = new LastWelcome(new Credential.Label("north", 7), welcomed, "pem").encode();
    LastWelcome heard = LastWelcome.in(knock).orElseThrow();

    assertThat(
            LongStream.of(0, 10, 15, 20, 30, 40)
                .filter(epoch -> heard.mayPrecede(new Timeline(epoch, 0))))
        .containsExactly(15L, 40L);
  }

  @Test
  void soCanOnlyAReopeningThatTheWelcomeDidNotKnow() {
    Marks known = new Marks();
    known.take(Marks.record(Reopenings.MARK + "a", 100));
    known.take(Marks.record(Reopenings.MARK + "b", 200));
    known.take(Marks.record(Reopenings.UNHEARD, 50));
    Epochs welcomed = LastWelcome.historyOf(Epochs.NONE, known);
    LastWelcome heard = new LastWelcome(new Credential.Label("north", 7), welcomed, "pem");

    assertThat(
            LongStream.of(0, 100, 150, 200, 300)
                .filter(round -> heard.mayPrecede(new Timeline(0, round))))
        .containsExactly(150L, 300L);
    assertThat(heard.mayPrecede(0, known)).isFalse();
    known.take(Marks.record(Reopenings.UNHEARD, 250));
    assertThat(heard.mayPrecede(0, known)).as("one without the archive's word").isTrue();
  }
}
