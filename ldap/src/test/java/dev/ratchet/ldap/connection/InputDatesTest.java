package dev.ratchet.ldap.connection;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class InputDatesTest {
  @Test
  void aRequestAfterOneThatCameInManyPiecesHasItsOwnDate() {
    InputDates dates = new InputDates();
    for (int piece = 1; piece <= 2000; piece++) {
      dates.read(1);
      dates.arrivedBy(piece, piece);
    }
    assertThat(dates.ofRequestAt(2000)).isEqualTo(1);

    dates.read(10);
    dates.arrivedBy(9000, 10);

    assertThat(dates.ofRequestAt(10)).isEqualTo(9000);
  }
}
