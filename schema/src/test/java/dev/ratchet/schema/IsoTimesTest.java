package dev.ratchet.schema;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class IsoTimesTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = ' ',
      value = {
        "2027-01-10T17:29:01Z 2027-01-10T17:29:01Z",
        "2027-01-10t17:29:01.5z 2027-01-10T17:29:01.500Z",
        "2027-01-10T18:29+01:00 2027-01-10T17:29:00Z",
        "2027-01-10T17:29:01,497000001+00:00 2027-01-10T17:29:01.497000001Z",
        "2027-01-10T22:59:01+0530 2027-01-10T17:29:01Z",
        "2027-01-10T12:29:01-05 2027-01-10T17:29:01Z",
        "20270110T172901.497Z 2027-01-10T17:29:01.497Z"
      })
  void eachUsualFormIsRead(String text, String meant) {
    assertThat(Times.ofIso(text)).hasToString(meant);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "Z",
        "2027-01-10",
        "2027-01-10T17:29:01",
        "2027-02-30T00:00Z",
        "2027-01-10T17:29.5Z"
      })
  void whatCouldBeMisreadIsRefused(String text) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Times.ofIso(text))
        .withMessageContaining("is not a time");
  }
}
