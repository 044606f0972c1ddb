package dev.ratchet.system;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** What an upgrade does to a cluster: each server restarts in turn, during a shift change. */
class RollingRestartTest {
  @Test
  void noSignInFails() {
    String json =
        Programs.ratchet(
                "bench", "restart", "--entries", 2000, "--writes", 20, "--warm-up", 1, "--json")
            .ok();
    JsonNode report = JsonMapper.shared().readTree(json);
    assertThat(report.at("/sign_ins/per_s").asDouble()).isPositive();
    assertThat(report.at("/sign_ins/failed").asInt()).isZero();
    assertThat(report.findValuesAsString("cause")).containsExactly("RESTART", "RESTART", "RESTART");
  }
}
