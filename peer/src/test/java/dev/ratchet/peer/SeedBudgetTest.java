package dev.ratchet.peer;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class SeedBudgetTest {
  @Test
  void copiesShareOneRateAndSaveUpOnlyAShortBurst() {
    SeedBudget budget = new SeedBudget();
    long afterAnIdleHour = System.nanoTime() + Duration.ofHours(1).toNanos();

    assertThat(budget.reserve(200 << 20, afterAnIdleHour)).isNegative();
    assertThat(budget.reserve(200 << 20, afterAnIdleHour)).isEqualTo(490_000_000);
    assertThat(budget.reserve(1, afterAnIdleHour + 100_000_000)).isEqualTo(890_000_000);
  }
}
