package dev.ratchet.system;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** A revert behind a backlog that takes the bulk path, checked against what it must leave. */
class GeneratedBacklogTest {
  @Test
  void everyAnswerIsRight() {
    String trial = "revert --entries 5000 --backlog 60000 --generate --seconds 1 --writes 20";
    Object[] command = ("bench " + trial + " --warm-up 1 --json").split(" ");
    JsonNode report = JsonMapper.shared().readTree(Programs.ratchet(command).ok());
    assertThat(report.findValuesAsString("promise")).contains("First answers", "Backlog");
    assertThat(report.findValuesAsString("kept")).containsOnly("true");
  }
}
