package dev.ratchet.ldap.capacity;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class RoomQueueTest {
  private final RoomQueue queue = new RoomQueue();

  @Test
  void aFloodGetsOneTurnBeforeAnotherClient() {
    for (String client : List.of("flood", "flood", "flood", "ann", "flood")) {
      assertThat(queue.takeTurn(client, false, 0)).isFalse();
    }

    assertThat(List.of("ann", "flood", "flood", "ann", "flood", "flood"))
        .map(client -> queue.takeTurn(client, true, 0))
        .containsExactly(false, true, false, true, true, true);
  }

  @Test
  void aClientThatNoLongerAsksHoldsNobodyUp() {
    assertThat(queue.isNext("gone", false, 0)).isFalse();

    assertThat(queue.isNext("ann", true, 1)).isFalse();
    assertThat(queue.isNext("ann", true, 1_000_000_000)).isTrue();
  }
}
