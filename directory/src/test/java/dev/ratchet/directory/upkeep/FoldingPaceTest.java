package dev.ratchet.directory.upkeep;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FoldingPaceTest {
  private static final double PAID_A_SECOND_OF_WORK = 50_000;
  private static final long SPELL = 1000;
  private static final double LONGEST_REST = 1 / SpareTime.LEAST_SHARE - 1;

  @ParameterizedTest
  @ValueSource(ints = {3_000, 15_000, 30_000})
  void aRoundLeavesAThirdLessDebtWhateverClientsWrite(int writesASecond) {
    long debt = 2_000_000;
    double seconds = 0;
    for (long paid = SPELL; paid <= debt; paid += SPELL) {
      double rest = FoldingPace.rest(paid, (long) (seconds * writesASecond), false, LONGEST_REST);
      seconds += (1 + rest) * SPELL / PAID_A_SECOND_OF_WORK;
    }
    assertThat(seconds * writesASecond).isLessThan(0.67 * debt);
  }

  @Test
  void clientsThatHaveLeftDoNotSlowIt() {
    assertThat(FoldingPace.rest(5_000_000, 900_000, false, 0)).isZero();
  }

  @Test
  void whileItIsAheadItRestsAsLongAsClientsNeed() {
    assertThat(FoldingPace.rest(25_000, 3_000, false, LONGEST_REST)).isEqualTo(LONGEST_REST);
  }
}
