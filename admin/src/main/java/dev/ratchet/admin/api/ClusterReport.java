package dev.ratchet.admin.api;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Every server's report, ordered by site and name. It is what {@code status --json} prints.
 *
 * @param healthy whether all serve, take writes, replicate with each other and have no alarm
 * @param attention what an operator should know, the worst first; some of it leaves all healthy
 * @param servers the full ones
 */
public record ClusterReport(
    long timeMillis,
    boolean healthy,
    List<Finding> attention,
    List<ServerReport> servers,
    List<RosterReport.IdentityChange> timeline,
    List<ReadOnlyReport> readOnly,
    Safeguards safeguards) {

  /**
   * One thing that needs attention, with the next step.
   *
   * @param kind {@code split}, {@code alarm}, {@code down}, {@code gate}, {@code lagging} or {@code
   *     note}
   * @param servers the names of those that it is about; none if it is about the whole cluster
   */
  public record Finding(String kind, List<String> servers, String text) {}

  public ServerReport server(String nameOrAddress) {
    if (isReadOnly(nameOrAddress)) {
      throw new IllegalArgumentException(
          nameOrAddress + " is a read-only server; see 'ratchet read-only --help'");
    }
    return Member.called(nameOrAddress, servers, ServerReport::server)
        .orElseThrow(() ->
            new IllegalArgumentException(
                "the cluster has no server '" + nameOrAddress + "'; see 'ratchet status'"));
  }

  /** Throws unless it is listed, and nothing shows that it runs. */
  public Member deadServer(String nameOrAddress) {
    ServerReport report = server(nameOrAddress);
    if (report.answered()
        || report.hasOtherSecret()
        || report.turnedAway()
        || report.linkedFrom(servers)) {
      throw new IllegalArgumentException(
          report.server().name()
              + " is still running, or its peers still have links to it; stop it first");
    }
    return report.server();
  }

  public boolean isReadOnly(String nameOrAddress) {
    return !readOnlyAmong(List.of(nameOrAddress)).isEmpty();
  }

  /** A read-only server chooses its own name, so a full server's comes first. */
  public List<ReadOnlyReport> readOnlyAmong(List<String> names) {
    List<Member> full = servers.stream().map(ServerReport::server).toList();
    List<Member> all =
        Stream.concat(full.stream(), readOnly.stream().map(ReadOnlyReport::server)).toList();
    List<Member> called =
        names.stream()
            .map(name -> Member.allCalled(name, all, member -> member))
            .filter(members -> members.stream().noneMatch(full::contains))
            .flatMap(List::stream)
            .toList();
    return readOnly.stream().filter(report -> called.contains(report.server())).toList();
  }

  public List<String> withoutReadOnly(List<String> names) {
    return names.stream().filter(name -> !isReadOnly(name)).toList();
  }

  /** Whether any server has a link to that address, as to one that is still joining. */
  public boolean isLinked(String address) {
    return servers.stream()
        .flatMap(server -> server.links().stream())
        .anyMatch(link -> link.address().equals(address));
  }

  /** The servers of those names, and all of that site if one is given. */
  public List<ServerReport> choose(List<String> names, @Nullable String site) {
    List<ServerReport> inSite =
        servers.stream().filter(report -> report.server().site().equals(site)).toList();
    if (site != null && inSite.isEmpty()) {
      throw new IllegalArgumentException(
          "the cluster has no site '" + site + "'; see 'ratchet status'");
    }
    return Stream.concat(names.stream().map(this::server), inSite.stream()).distinct().toList();
  }
}
