package dev.ratchet.admin.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.admin.api.Member;
import dev.ratchet.admin.api.ReadOnlyReport;
import dev.ratchet.server.config.SettingReport;
import java.util.List;
import org.junit.jupiter.api.Test;

class SettingDifferencesTest {
  @Test
  void aReadOnlyServerIsNamedForTheSettingsThatItUses() {
    var servers =
        List.of(
            readOnly("plain"),
            readOnly("alike"),
            readOnly("unused", new SettingReport("when-cut-off", "save", "refuse", false)),
            readOnly("own", new SettingReport("size-limit", "77", "5000", true)),
            readOnly("rare", new SettingReport("offline-limit", "1h", "", true)));
    assertThat(SettingDifferences.ofReadOnly(servers, List.of()))
        .map(Object::toString)
        .satisfiesExactly(
            text -> assertThat(text).contains("[rare]", "offline-limit is 1h, but other servers'"),
            text ->
                assertThat(text).contains("[own]", "size-limit is 77, but the cluster's is 5000"));
  }

  private static ReadOnlyReport readOnly(String name, SettingReport... settings) {
    return new ReadOnlyReport(
        new Member(name, "", "", "", ""),
        name,
        "serving",
        "s0",
        0,
        0,
        0,
        List.of(settings),
        List.of());
  }
}
