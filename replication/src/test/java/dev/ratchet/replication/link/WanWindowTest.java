package dev.ratchet.replication.link;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WanWindowTest {
  private WanWindow window = new WanWindow();

  @Test
  void fillsARouteThatHasBecomeLonger() {
    send(20, 10_000);
    send(600, 10_000);

    assertThat(window.size()).isGreaterThanOrEqualTo(600 * 10_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 5})
  void keepsTheQueueOfASlowLineShort(int patience) {
    window = new WanWindow(patience, 16 << 20);
    send(20, 10_000);
    send(20, 1000);

    assertThat(window.size()).isLessThan(512 << 10);
  }

  @Test
  void aPatientWindowFillsTheLineThoughAServerKeepsStalling() {
    assertThat(sizeAmidStalls(new WanWindow())).isLessThan(1 << 20);
    assertThat(sizeAmidStalls(new WanWindow(5, 16 << 20))).isGreaterThanOrEqualTo(40 * 125_000);
  }

  /** On 1 Gbit/s over 40 ms, with every fourth timing 80 ms late. */
  private static long sizeAmidStalls(WanWindow stalled) {
    for (int i = 1; i <= 200; i++) {
      stalled.timed(Math.max(40, stalled.size() / 125_000) + (i % 4 == 0 ? 80 : 0), stalled.size());
    }
    return stalled.size();
  }

  private void send(long roundTripMillis, long bytesAMilli) {
    for (int i = 0; i < 200; i++) {
      window.timed(Math.max(roundTripMillis, window.size() / bytesAMilli), window.size());
    }
  }
}
