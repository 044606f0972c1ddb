package dev.ratchet.replication.link;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class WanWindowTest {
  private final WanWindow window = new WanWindow();

  @Test
  void fillsARouteThatHasBecomeLonger() {
    send(20, 10_000);
    send(600, 10_000);

    assertThat(window.size()).isGreaterThanOrEqualTo(600 * 10_000);
  }

  @Test
  void keepsTheQueueOfASlowLineShort() {
    send(20, 10_000);
    send(20, 1000);

    assertThat(window.size()).isLessThan(512 << 10);
  }

  private void send(long roundTripMillis, long bytesAMilli) {
    for (int i = 0; i < 200; i++) {
      window.timed(Math.max(roundTripMillis, window.size() / bytesAMilli), window.size());
    }
  }
}
