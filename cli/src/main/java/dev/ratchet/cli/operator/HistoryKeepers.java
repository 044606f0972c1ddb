package dev.ratchet.cli.operator;

import dev.ratchet.admin.api.ClusterReport;
import dev.ratchet.admin.api.HistoryPage;
import dev.ratchet.admin.api.Member;
import dev.ratchet.admin.api.ServerReport;
import dev.ratchet.admin.client.AdminClient;
import java.io.IOException;
import java.util.List;
import java.util.Optional;

/** The servers that keep the history of changes. One that has all of it must outlast a revert. */
record HistoryKeepers(List<String> addresses) {
  private static final String NONE_STAYS =
      "no other server that keeps the history of changes would go on serving";

  /** It has none if no serving server answers, and then no revert is safe anyway. */
  static HistoryKeepers of(AdminClient client, ClusterReport cluster) {
    for (ServerReport report : cluster.servers().stream().filter(ServerReport::serving).toList()) {
      try {
        var keepers =
            client.ask(report.server().adminUrl(), "history/keepers", HistoryPage.Keepers.class);
        return new HistoryKeepers(keepers.members().stream().map(Member::address).toList());
      } catch (IOException stoppedMeanwhile) {
        // The next one knows them too.
      }
    }
    return new HistoryKeepers(List.of());
  }

  boolean include(ServerReport report) {
    return addresses.contains(report.server().address());
  }

  /** Whether a keeper is among these, and no other serves. */
  boolean allGoWith(List<ServerReport> going, List<ServerReport> cluster) {
    return going.stream().anyMatch(this::include) && staying(going, cluster).isEmpty();
  }

  /** Why the keepers among these may not be reverted now. */
  Optional<String> obstacle(
      AdminClient client, List<ServerReport> going, List<ServerReport> cluster) {
    if (going.stream().noneMatch(this::include)) {
      return Optional.empty();
    }
    String obstacle = NONE_STAYS;
    for (Member other : staying(going, cluster)) {
      try {
        if (!client
            .get(other.adminUrl(), "history/progress", HistoryPage.Progress.class)
            .fetching()) {
          return Optional.empty();
        }
        obstacle = "another server is still fetching the history of changes from it";
      } catch (IOException e) {
        obstacle =
            other.name()
                + " cannot say whether it has the history of changes ("
                + e.getMessage()
                + ")";
      }
    }
    return Optional.of(obstacle);
  }

  private List<Member> staying(List<ServerReport> going, List<ServerReport> cluster) {
    return cluster.stream()
        .filter(report -> include(report) && report.serving() && !going.contains(report))
        .map(ServerReport::server)
        .toList();
  }
}
