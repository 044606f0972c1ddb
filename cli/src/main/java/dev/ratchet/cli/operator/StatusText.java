package dev.ratchet.cli.operator;

import static java.util.stream.Collectors.groupingBy;

import dev.ratchet.admin.api.ClusterReport;
import dev.ratchet.admin.api.Member;
import dev.ratchet.admin.api.ServerReport;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** A cluster's status for people: a table by site, then what needs attention, then a summary. */
final class StatusText {
  private static final Pattern ADDRESS = Pattern.compile("(\\[[\\w:.%]+]|[\\w.-]+):\\d+");
  private static final List<String> HEADINGS =
      List.of("SERVER", "STATE", "LAG", "WITNESSES", "FREE IDS", "INVOCATION", "SINCE", "BECAUSE");

  private final ClusterReport cluster;
  private final Map<String, String> names = new HashMap<>();

  StatusText(ClusterReport cluster) {
    this.cluster = cluster;
    for (ServerReport report : cluster.servers()) {
      names.put(report.server().address(), report.server().name());
    }
  }

  String render() {
    List<List<String>> rows = new ArrayList<>(List.of(HEADINGS));
    cluster.servers().forEach(report -> rows.add(row(report)));
    Iterator<String> lines = Text.table(rows).iterator();
    StringBuilder out = new StringBuilder("  " + lines.next() + "\n");
    Map<String, List<ServerReport>> sites =
        cluster.servers().stream()
            .collect(groupingBy(r -> r.server().site(), LinkedHashMap::new, Collectors.toList()));
    sites.forEach((site, servers) -> {
      out.append(Text.safe(site)).append(": ").append(serving(servers)).append('\n');
      servers.forEach(_ -> out.append("  ").append(lines.next()).append('\n'));
    });
    out.append('\n');
    for (ServerReport report : cluster.servers()) {
      for (String problem : problems(report)) {
        out.append(Text.safe(report.server().name() + ": " + problem)).append('\n');
      }
    }
    out.append(serving(cluster.servers()))
        .append(" in ")
        .append(Text.count(sites.size(), "site", "sites"));
    cluster.servers().stream()
        .filter(ServerReport::serving)
        .findFirst()
        .ifPresent(any ->
            out.append(", with about ")
                .append(Text.count(any.entries(), "entry", "entries"))
                .append(". Voters: ")
                .append(named(any.voters())));
    return out.append(".\n").toString();
  }

  private List<String> row(ServerReport r) {
    if (r.invocationId().isEmpty()) {
      return List.of(r.server().name(), r.state(), "-", "-", "-", "-", "-", "-");
    }
    return List.of(
        r.server().name(),
        r.state(),
        Text.number(r.lagChanges()),
        r.witnesses().isEmpty() ? "-" : named(r.witnesses()),
        Text.number(r.idsInReserve()),
        r.invocationId().substring(0, 8),
        Text.duration((cluster.timeMillis() - r.identityChangedMillis()) / 1000),
        withNames(r.reason()));
  }

  private List<String> problems(ServerReport r) {
    List<String> problems = new ArrayList<>();
    Member server = r.server();
    if (r.state().equals(ServerReport.UNREACHABLE)) {
      problems.add(
          "No answer (%s). Start it, or if it will never return: ratchet remove %s"
              .formatted(r.nextStep(), server.name()));
    } else if (!r.nextStep().isEmpty()) {
      problems.add(withNames(r.nextStep()));
    }
    if (r.secondsLeft() >= 0) {
      String behind = r.lagChanges() > 0 ? Text.number(r.lagChanges()) + " changes behind, " : "";
      problems.add(behind + "about " + Text.duration(r.secondsLeft()) + " left.");
    }
    if (r.serving() && !r.witnessInReach()) {
      problems.add("No witness is in reach, so it refuses writes. Reconnect it to other servers.");
    }
    if (r.serving() && r.idsInReserve() == 0) {
      problems.add("No free IDs, so it adds no entries until a majority of the voters answer.");
    }
    r.alarms().forEach(alarm -> problems.add("ALARM. " + alarm));
    return problems;
  }

  private static String serving(List<ServerReport> servers) {
    return servers.stream().filter(ServerReport::serving).count()
        + " of "
        + servers.size()
        + " serving";
  }

  private String named(List<String> addresses) {
    return withNames(String.join(",", addresses));
  }

  private String withNames(String text) {
    return ADDRESS
        .matcher(text)
        .replaceAll(m -> Matcher.quoteReplacement(names.getOrDefault(m.group(), m.group())));
  }
}
