package dev.ratchet.admin.client;

import dev.ratchet.admin.api.ClusterReport;
import dev.ratchet.admin.api.Member;
import dev.ratchet.admin.api.RosterReport;
import dev.ratchet.admin.api.ServerReport;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/** Gathers every server's report, starting from a few whose admin URLs are known. */
public final class Survey {
  private static final Pattern NUMBER = Pattern.compile("\\d+");

  private Survey() {}

  /** The report of each contact, or one that says why there is none. */
  public static List<ServerReport> ask(AdminClient client, List<Member> contacts)
      throws IOException {
    return AllAtOnce.map(contacts, member -> ask(client, member));
  }

  /** A contact's address may be empty, if only its URL is known. */
  public static ClusterReport take(AdminClient client, List<Member> contacts) throws IOException {
    List<ServerReport> first = ask(client, contacts);

    Map<String, ServerReport> reports = new HashMap<>();
    for (ServerReport report : first) {
      if (!report.server().address().isEmpty()) {
        reports.put(report.server().address(), report);
      }
    }
    RosterReport roster = askAllKnownTo(best(first), client, reports);
    if (!best(first).serving()) {
      // A server at the gate may have an old roster.
      roster = askAllKnownTo(best(List.copyOf(reports.values())), client, reports);
    }

    for (ServerReport report : List.copyOf(reports.values())) {
      askAwaitedBy(report, client, reports);
    }
    for (ServerReport supplier : List.copyOf(reports.values())) {
      for (ServerReport.Link link : supplier.links()) {
        reports.computeIfPresent(
            link.address(), (_, puller) -> puller.withLagAtLeast(link.lagChanges()));
      }
    }
    List<ServerReport> servers = new ArrayList<>(reports.values());
    servers.sort(
        Comparator.comparing((ServerReport report) -> padded(report.server().site()))
            .thenComparing(report -> padded(report.server().name())));
    List<Member> sources =
        servers.stream().filter(ServerReport::answered).map(ServerReport::server).toList();
    return ReadOnlySurvey.addTo(
        Diagnosis.of(servers, roster),
        ReadOnlySurvey.take(client, best(servers).server(), sources).servers());
  }

  private static RosterReport askAllKnownTo(
      ServerReport source, AdminClient client, Map<String, ServerReport> reports)
      throws IOException {
    RosterReport roster = client.ask(source.server().adminUrl(), "roster", RosterReport.class);
    List<Member> rest =
        roster.members().stream().filter(member -> !reports.containsKey(member.address())).toList();
    ask(client, rest).forEach(report -> reports.put(report.server().address(), report));
    return roster;
  }

  /** A gate may wait for a clone that has expired, and that nobody else lists. */
  private static void askAwaitedBy(
      ServerReport waiting, AdminClient client, Map<String, ServerReport> reports)
      throws IOException {
    List<String> unknown =
        waiting.waitingFor().stream().filter(address -> !reports.containsKey(address)).toList();
    if (unknown.isEmpty()) {
      return;
    }
    List<Member> members;
    try {
      members = client.ask(waiting.server().adminUrl(), "roster", RosterReport.class).members();
    } catch (IOException stoppedMeanwhile) {
      return;
    }
    ask(client, members.stream().filter(member -> unknown.contains(member.address())).toList())
        .forEach(report -> reports.put(report.server().address(), report));
  }

  /**
   * The first that serves, keeps up with its site and reaches the most voters, or else the next
   * best that answers.
   */
  public static ServerReport best(List<ServerReport> reports) throws IOException {
    Sides sides = new Sides(reports);
    return reports.stream()
        .filter(ServerReport::answered)
        .min(
            Comparator.comparing((ServerReport report) -> !report.serving())
                .thenComparing(report -> report.reach().behind() || report.reach().alone())
                .thenComparingLong(report -> -sides.votersBeside(report))
                .thenComparing(report -> !report.alarms().isEmpty()))
        .orElseThrow(() -> new IOException("no server answered. " + reports.getFirst().nextStep()));
  }

  private static ServerReport ask(AdminClient client, Member member) {
    try {
      ServerReport report = client.ask(member.adminUrl(), "status", ServerReport.class);
      String address = report.server().address();
      if (!member.address().isEmpty() && !member.address().equals(address)) {
        throw new IOException(member.adminUrl() + " leads to " + address + " instead");
      }
      return report.reachedAt(member.adminUrl());
    } catch (IOException e) {
      String cause = member.adminUrl().isEmpty() ? "It has no admin-listen" : "" + e.getMessage();
      return ServerReport.without(member, ServerReport.UNREACHABLE, cause);
    }
  }

  /** Sorts s2 before s10. */
  private static String padded(String name) {
    return NUMBER.matcher(name).replaceAll(n -> "%12s".formatted(n.group()));
  }
}
