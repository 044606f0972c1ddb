package dev.ratchet.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class ServersTest {
  @Test
  void aSessionPausesOnlyWhenEveryServerHasFailed() {
    assertThat(failuresThatPause(Servers.of("ldap://a", "ldap://b"))).containsExactly(2, 4);
  }

  @Test
  void aBalancerIsTriedAgainAtOnceButOnlyOnce() {
    assertThat(failuresThatPause(Servers.of("ldap://balancer"))).containsExactly(2, 3, 4);
  }

  private static List<Integer> failuresThatPause(Servers servers) {
    return IntStream.rangeClosed(0, 4).filter(n -> servers.pauseMillis(n) > 0).boxed().toList();
  }
}
