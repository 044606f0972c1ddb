package dev.ratchet.cli.operator;

import static java.util.stream.Collectors.groupingBy;

import dev.ratchet.admin.api.ClusterReport;
import dev.ratchet.admin.api.Names;
import dev.ratchet.admin.api.ReadOnlyReport;
import dev.ratchet.admin.api.Safeguards;
import dev.ratchet.admin.api.ServerReport;
import dev.ratchet.platform.Wording;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A cluster's status for people: a table by site, then what needs attention, then a summary. */
final class StatusText {
  private static final List<String> HEADINGS =
      List.of("SERVER", "STATE", "LAG", "WITNESSES", "FREE IDS", "INVOCATION", "SINCE", "BECAUSE");

  private final ClusterReport cluster;
  private final Names names;

  StatusText(ClusterReport cluster) {
    this.cluster = cluster;
    this.names = new Names(cluster.servers());
  }

  String render() {
    List<List<String>> rows = new ArrayList<>(List.of(HEADINGS));
    cluster.servers().forEach(report -> rows.add(row(report)));
    Iterator<String> lines = Wording.table(rows).iterator();
    StringBuilder out = new StringBuilder("  " + lines.next() + "\n");
    Map<String, List<ServerReport>> sites =
        cluster.servers().stream()
            .collect(groupingBy(r -> r.server().site(), LinkedHashMap::new, Collectors.toList()));
    sites.forEach((site, servers) -> {
      out.append(Wording.safe(site)).append(": ").append(serving(servers)).append('\n');
      servers.forEach(_ -> out.append("  ").append(lines.next()).append('\n'));
    });
    out.append(readOnlyTable());
    out.append(largestUsers());
    out.append('\n');
    for (ClusterReport.Finding finding : cluster.attention()) {
      String about = finding.servers().isEmpty() ? "" : Wording.some(finding.servers()) + ": ";
      out.append(Wording.safe(about + finding.text())).append('\n');
    }
    out.append(safeguards(cluster.safeguards()));
    out.append(serving(cluster.servers()))
        .append(" in ")
        .append(Wording.count(sites.size(), "site", "sites"));
    cluster.servers().stream()
        .filter(ServerReport::serving)
        .findFirst()
        .ifPresent(any ->
            out.append(", with about ")
                .append(Wording.count(any.entries(), "entry", "entries"))
                .append(". Voters: ")
                .append(named(any.voters())));
    return out.append(".\n").toString();
  }

  private static String safeguards(Safeguards has) {
    String text =
        has.lastBackupMillis() == 0
            ? ""
            : "Last good backup: %s.\n".formatted(time(has.lastBackupMillis()));
    if (has.restoredMillis() > 0) {
      text +=
          "A snapshot from before %s stays closed, since the whole directory was restored or forked then.\n"
              .formatted(time(has.restoredMillis()));
    }
    if (has.revertsNeedSecretBeforeMillis() > has.restoredMillis()) {
      text += needsSecret("A snapshot", has.revertsNeedSecretBeforeMillis());
    }
    if (has.clonesNeedSecretBeforeMillis()
        > Math.max(has.revertsNeedSecretBeforeMillis(), has.restoredMillis())) {
      text += needsSecret("A clone of a snapshot", has.clonesNeedSecretBeforeMillis());
    }
    return text;
  }

  private static String needsSecret(String what, long beforeMillis) {
    return what
        + " from before "
        + time(beforeMillis)
        + " needs cluster-secret.pem copied to it.\n";
  }

  private static String time(long millis) {
    return Instant.ofEpochSecond(Math.ceilDiv(millis, 1000)).toString();
  }

  /** Of all servers together. A few connections are not worth a line. */
  private String largestUsers() {
    record Held(String server, ServerReport.Clients.User user) {}
    List<List<String>> rows =
        new ArrayList<>(List.of(List.of("SERVER", "CONNECTIONS", "ACCOUNT OR ADDRESS")));
    cluster.servers().stream()
        .flatMap(r -> r.clients().largest().stream().map(user -> new Held(r.server().name(), user)))
        .filter(held -> held.user.connections() >= 10)
        .sorted(Comparator.comparingInt(held -> -held.user.connections()))
        .limit(6)
        .map(held ->
            Stream.of(held.server, Wording.number(held.user.connections()), held.user.name()))
        .forEach(row -> rows.add(row.map(Wording::safe).toList()));
    return rows.size() == 1
        ? ""
        : "\nLargest users:\n  " + String.join("\n  ", Wording.table(rows)) + "\n";
  }

  private String readOnlyTable() {
    List<ReadOnlyReport> servers = cluster.readOnly();
    if (servers.isEmpty()) {
      return "";
    }
    List<List<String>> rows =
        new ArrayList<>(
            List.of(List.of("SERVER", "STATE", "LAG", "SOURCE", "PASSWORDS", "ADDRESS")));
    servers.forEach(report -> rows.add(row(report).stream().map(Wording::safe).toList()));
    return "\nRead-only: %d of %d serving\n  %s\n"
        .formatted(
            servers.stream().filter(ReadOnlyReport::serving).count(),
            servers.size(),
            String.join("\n  ", Wording.table(rows)));
  }

  private static List<String> row(ReadOnlyReport r) {
    if (r.silentSeconds() < 0) {
      String address = r.server().address().isEmpty() ? "-" : r.server().address();
      return List.of(r.server().name(), r.state(), "-", "-", "-", address);
    }
    return List.of(
        r.server().name(),
        r.state(),
        r.linked() ? Wording.number(r.lagChanges()) : Wording.duration(r.silentSeconds()),
        r.linked() ? r.source() : "-",
        Wording.number(r.passwords()),
        r.server().address());
  }

  private List<String> row(ServerReport r) {
    if (r.invocationId().isEmpty()) {
      return List.of(r.server().name(), r.state(), "-", "-", "-", "-", "-", "-");
    }
    return List.of(
        r.server().name(),
        r.closed() ? "closed" : r.state(),
        Wording.number(r.lagChanges()),
        r.witnesses().isEmpty() ? "-" : named(r.witnesses()),
        Wording.number(r.idsInReserve()),
        r.invocationId().substring(0, 8),
        Wording.duration((cluster.timeMillis() - r.identityChangedMillis()) / 1000),
        names.in(r.reason()));
  }

  private static String serving(List<ServerReport> servers) {
    return servers.stream().filter(report -> report.serving() && !report.closed()).count()
        + " of "
        + servers.size()
        + " serving";
  }

  private String named(List<String> addresses) {
    return names.in(String.join(",", addresses));
  }
}
