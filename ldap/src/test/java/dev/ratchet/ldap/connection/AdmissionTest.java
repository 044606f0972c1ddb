package dev.ratchet.ldap.connection;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.ldap.serving.LdapMetrics;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class AdmissionTest {
  @Test
  void aBurstBetweenTwoPassesIsRefusedOnceTheReserveIsUsedUp() throws Exception {
    LdapMetrics metrics = new LdapMetrics();
    Admission admission = new Admission(List.of(), metrics, () -> 4);

    int admitted = (int) IntStream.range(0, 2000).filter(_ -> admission.admits()).count();
    assertThat(admitted).isBetween(5, 4 + 1024);
    assertThat(metrics.open.get()).isEqualTo(admitted);
    assertThat(metrics.refused.sum()).isEqualTo(2000 - admitted);

    metrics.open.decrementAndGet();
    assertThat(admission.admits()).isTrue();
    assertThat(admission.admits()).isFalse();
  }
}
