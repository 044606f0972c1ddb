package dev.ratchet.directory.upkeep;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FoldingPaceTest {
  private static final double PAID_A_SECOND_OF_WORK = 50_000;
  private static final long SPELL = 1000;

  @ParameterizedTest
  @ValueSource(ints = {3_000, 15_000, 30_000})
  void aRoundLeavesAThirdLessDebtWhateverClientsWrite(int writesASecond) {
    long debt = 2_000_000;
    double seconds = 0;
    for (long paid = SPELL; paid <= debt; paid += SPELL) {
      int rest = FoldingPace.rest(debt, paid, (long) (seconds * writesASecond), false);
      seconds += (1 + rest) * SPELL / PAID_A_SECOND_OF_WORK;
    }
    assertThat(seconds * writesASecond).isLessThan(0.67 * debt);
  }

  @Test
  void aLargeDebtGetsMoreOfACoreOnlyInQuietHours() {
    assertThat(FoldingPace.rest(43_000_000, 25_000, 100, false))
        .isLessThan(FoldingPace.rest(43_000_000, 25_000, 3_000, false));
  }

  @Test
  void theDebtOfACatchUpDoesNotMakeItHurry() {
    assertThat(FoldingPace.rest(43_000_000, 25_000, 3_000, false)).isPositive();
  }
}
