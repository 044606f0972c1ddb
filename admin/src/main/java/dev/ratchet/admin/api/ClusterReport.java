package dev.ratchet.admin.api;

import java.util.List;

/** Every server's report, ordered by site and name. It is what {@code status --json} prints. */
public record ClusterReport(
    long timeMillis,
    boolean healthy,
    List<ServerReport> servers,
    List<Roster.IdentityChange> timeline) {

  public ServerReport server(String nameOrAddress) {
    return servers.stream()
        .filter(report -> report.server().isCalled(nameOrAddress))
        .findFirst()
        .orElseThrow(() ->
            new IllegalArgumentException(
                "the cluster has no server '" + nameOrAddress + "'; see 'ratchet status'"));
  }
}
