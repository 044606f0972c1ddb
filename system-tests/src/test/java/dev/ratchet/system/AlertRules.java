package dev.ratchet.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/** The metrics that the packaged alerts use. Each is of one of the two kinds of server. */
final class AlertRules {
  private AlertRules() {}

  static List<String> metricsOfFullServers() throws IOException {
    return metrics(false);
  }

  static List<String> metricsOfReadOnlyServers() throws IOException {
    return metrics(true);
  }

  private static List<String> metrics(boolean readOnly) throws IOException {
    String rules = Files.readString(Programs.ROOT.resolve("packaging/share/alerts.yml"));
    List<String> names =
        Pattern.compile("(?<!site:)ratchet_\\w+")
            .matcher(rules)
            .results()
            .map(MatchResult::group)
            .filter(name -> name.startsWith("ratchet_read_only_") == readOnly)
            .toList();
    assertThat(names).isNotEmpty();
    return names;
  }
}
