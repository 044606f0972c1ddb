package dev.ratchet.cli.connect;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

class ClusterOptionsTest {
  @Test
  void aUrlMayFollowASpace() {
    assertThat(ClusterOptions.checked(" https://ldap2:7390 ")).isEqualTo("https://ldap2:7390");
  }

  @ParameterizedTest
  @ValueSource(strings = {"ldap2:7390", "https://ldap2:7390 https://ldap3:7390", "https://ldap 2"})
  void aBadUrlIsRefusedAtOnceThoughTheFirstIsGood(String bad) {
    ClusterOptions options =
        CommandLine.populateCommand(new ClusterOptions(), "--url", "https://ldap1:7390," + bad);
    assertThatThrownBy(options::connect).hasMessageContainingAll(bad, "not an admin URL");
  }
}
