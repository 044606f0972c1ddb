package dev.ratchet.model;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Every way in which a write gets its place. Each write arrives at 1000. */
class VersionsTest {
  private static final long ARRIVED = 1000;

  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          # case                                  | now  | owner | seen | notice | version
          at once                                 | 1000 | false |    5 |      0 | 1000
          after a short wait                      | 1119 | false |    5 |      0 | 1119
          late                                    | 1120 | false |    5 |      0 | 1000
          at the owner, however short its wait    | 1001 | true  |    5 |      0 | 1000
          after a write of the same millisecond   | 1000 | false | 1000 |      0 | 1001
          after one from a clock that is ahead    | 1000 | false | 3000 |      0 | 3001
          late, after one that was just behind it | 1500 | false | 1100 |      0 | 1101
          after a notice with a later date        | 1000 | false |    5 |   1040 | 1041
          after a notice with an earlier date     | 1000 | false |    5 |    900 | 1000
          """)
  void aChange(String name, long now, boolean byOwner, long seen, long notice, long version) {
    assertThat(Versions.ofChange(Versions.date(ARRIVED, now, byOwner), seen, notice))
        .isEqualTo(version);
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          # case                                      | now  | rival's arrival | its stamp | refused
          it has hardly waited                        | 1119 | 5000 | 5000 | false
          the rival came before anyone could give up  | 1500 | 1120 | 1120 | false
          the rival came later                        | 1500 | 1121 | 1121 | true
          the rival was ahead of it and waited a bit  | 1500 | 1000 | 1119 | false
          the rival was ahead of it and waited long   | 1500 | 1000 | 1400 | false
          a short wait took the rival beyond the span | 1400 | 1100 | 1200 | true
          """)
  void aLateWrite(String name, long now, long rivalArrived, long rivalStamped, boolean refused) {
    long rival = Versions.date(rivalArrived, rivalStamped, false);
    assertThat(Versions.isOvertaken(Versions.date(ARRIVED, now, false), now, rival))
        .isEqualTo(refused);
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          # case                                   | read | shown | change | place | steps
          every site has shown its notice          |    5 |  1000 |   1000 |  1000 | 0
          or a later one                           |    5 |  1300 |   1000 |  1000 | 0
          or only an earlier one                   |    5 |   900 |   1000 |   900 | 1
          a site has shown none                    |    5 |     0 |   1000 |     5 | 1
          it read a write of its own date          | 1000 |  1000 |   1000 |  1000 | 1
          it read a newer write                    | 1400 |  1000 |   1401 |  1400 | 1
          another attribute has raised its version |    5 |  1000 |   1401 |  1000 | 1
          """)
  void aConditionalEdit(String name, long read, long shown, long change, long place, long steps) {
    Stamp before = new Stamp(read, read, new RunId(9, 9), 1);
    Stamp own = new Stamp(change, 2000, new RunId(1, 1), 1);
    Step step = Versions.ofConditional(change, ARRIVED, before.next(), shown);
    Stamp placed = step == null ? own : own.at(step);

    assertThat(placed.beats(before)).isTrue();
    assertThat(placed.placeVersion()).isEqualTo(place);
    assertThat(step == null ? 0 : step.count()).isEqualTo(steps);
  }
}
