package dev.ratchet.server.config;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class HistorySizeTest {
  @Test
  void theDefaultHoldsTheWholeRetentionOfABusyCluster() {
    long bytesASecond = 3000 * 50;
    assertThat(Values.size(Setting.HISTORY_SIZE.defaultValue()) / bytesASecond)
        .isGreaterThan(Duration.ofDays(90).toSeconds());
  }
}
