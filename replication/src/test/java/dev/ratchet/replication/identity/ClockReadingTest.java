package dev.ratchet.replication.identity;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ClockReadingTest {
  @Test
  void anAnswerThatSeemsToComeBeforeItsQuestionStillGivesBoundsInOrder() {
    assertThat(ClockReading.between(5000, 5000, 101, 100))
        .isEqualTo(new ClockReading(4900, 4900, 100));
  }
}
