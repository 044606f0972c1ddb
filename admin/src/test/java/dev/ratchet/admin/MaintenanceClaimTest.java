package dev.ratchet.admin;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class MaintenanceClaimTest {
  private static final long SECOND = 1_000_000_000;

  @Test
  void itPassesToAnotherRunOnlyIfItIsGivenBackOrNotRenewed() {
    MaintenanceClaim claim = new MaintenanceClaim();
    assertThat(claim.take("first", 0)).isEqualTo("first");
    assertThat(claim.take("first", 20 * SECOND)).isEqualTo("first");
    assertThat(claim.giveBack("second")).isEqualTo("first");
    assertThat(claim.take("second", 40 * SECOND)).isEqualTo("first");
    assertThat(claim.take("second", 60 * SECOND)).isEqualTo("second");
    assertThat(claim.giveBack("second")).isEmpty();
    assertThat(claim.take("third", 61 * SECOND)).isEqualTo("third");
  }
}
