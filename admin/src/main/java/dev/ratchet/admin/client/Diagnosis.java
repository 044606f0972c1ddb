package dev.ratchet.admin.client;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toList;

import dev.ratchet.admin.api.ClusterReport;
import dev.ratchet.admin.api.ClusterReport.Finding;
import dev.ratchet.admin.api.Names;
import dev.ratchet.admin.api.Reach;
import dev.ratchet.admin.api.RosterReport;
import dev.ratchet.admin.api.ServerReport;
import dev.ratchet.platform.Wording;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** Says what the servers' reports mean for an operator, in the words of status and the console. */
public final class Diagnosis {
  private static final List<String> WORST_FIRST =
      List.of("split", "alarm", "down", "gate", "lagging", "note");

  /** About three seconds of a busy cluster's writes. */
  private static final long LAGGING_CHANGES = 10_000;

  private final List<ServerReport> servers;
  private final Names names;
  private final int format;

  /** Servers with the same trouble share a finding, so 30 clones take one line. */
  private final Map<Trouble, List<String>> found = new LinkedHashMap<>();

  private record Trouble(String kind, String text) {}

  private Diagnosis(List<ServerReport> servers) {
    this.servers = servers;
    this.names = new Names(servers);
    format = servers.stream().mapToInt(report -> report.formats().inUse()).max().orElse(0);
  }

  public static ClusterReport of(List<ServerReport> servers, RosterReport roster) {
    Diagnosis diagnosis = new Diagnosis(servers);
    boolean split = diagnosis.findSplit();
    group(servers, report -> report.server().site()).values().forEach(diagnosis::findSilent);
    servers.stream().filter(ServerReport::answered).forEach(diagnosis::examine);
    diagnosis.findOldSecrets(roster);
    diagnosis.findMixedVersions();
    Outage.of(servers, System.currentTimeMillis())
        .ifPresent(text -> diagnosis.add("note", List.of(), text));
    SettingDifferences.find(
        servers, (server, text) -> diagnosis.add("note", List.of(server), text));
    if (roster.conflicts() > 0) {
      String entries = Wording.count(roster.conflicts(), "entry has", "entries have");
      diagnosis.add(
          "note",
          List.of(),
          entries + " lost a name or parent, or a clashing number: ratchet conflicts list");
    }
    List<Finding> findings =
        diagnosis.found.entrySet().stream()
            .map(each -> new Finding(each.getKey().kind(), each.getValue(), each.getKey().text()))
            .sorted(Comparator.comparingInt(finding -> WORST_FIRST.indexOf(finding.kind())))
            .toList();
    boolean healthy =
        !split
            && servers.stream()
                .allMatch(report -> report.healthy() && !diagnosis.isShutOut(report));
    return new ClusterReport(
        System.currentTimeMillis(),
        healthy,
        findings,
        servers,
        timeline(servers, roster),
        List.of(),
        roster.safeguards());
  }

  /** The cluster hears of a new identity only as its server passes the gate. */
  private static List<RosterReport.IdentityChange> timeline(
      List<ServerReport> servers, RosterReport roster) {
    List<RosterReport.IdentityChange> timeline = new ArrayList<>(roster.timeline());
    long begins =
        timeline.stream().mapToLong(RosterReport.IdentityChange::timeMillis).min().orElse(0);
    for (ServerReport report : servers) {
      if (report.state().equals("at-gate")
          && report.identityChangedMillis() > begins
          && timeline.stream()
              .noneMatch(change -> change.invocationId().equals(report.invocationId()))) {
        boolean known =
            roster.members().stream()
                .anyMatch(member -> member.isCalled(report.server().address()));
        timeline.add(
            new RosterReport.IdentityChange(
                report.identityChangedMillis(),
                report.server(),
                known ? RosterReport.IdentityChange.kindOf(report.reason()) : "joined",
                report.invocationId(),
                report.reason()));
      }
    }
    return timeline;
  }

  private boolean findSplit() {
    Sides parts = new Sides(servers);
    List<ServerReport> serving =
        servers.stream().filter(report -> report.serving() && !isShutOut(report)).toList();
    List<List<ServerReport>> sides =
        new ArrayList<>(group(serving, r -> parts.of(r.server().address())).values());
    sides.sort(Comparator.comparingInt(side -> -side.size()));
    for (List<ServerReport> side : sides.stream().skip(1).toList()) {
      add(
          "split",
          side,
          "Cut off from %s, so no changes pass either way. Check the network between them, and blocked-peers."
              .formatted(Wording.some(namesOf(sides.getFirst()))));
    }
    return sides.size() > 1;
  }

  /** A silent site is more often cut off than dead, and removing it would be the wrong step. */
  private void findSilent(List<ServerReport> site) {
    List<ServerReport> silent = new ArrayList<>();
    for (ServerReport report : site) {
      if (report.hasOtherSecret()) {
        add("down", List.of(report), "The secrets differ (" + report.nextStep() + ").");
      } else if (!report.answered()) {
        silent.add(report);
      }
    }
    if (site.size() > 1 && silent.size() == site.size()) {
      add(
          "down",
          silent,
          "No server of the site %s answers (%s). Check the network first: they may be serving on their own."
              .formatted(site.getFirst().server().site(), site.getFirst().nextStep()));
      return;
    }
    for (ServerReport report : silent) {
      String step =
          report.linkedFrom(servers)
              ? "Its peers still have links to it, so check the way to its admin port."
              : "Start it, or if it will never return: ratchet remove " + report.server().name();
      add("down", List.of(report), "No answer (" + report.nextStep() + "). " + step);
    }
  }

  /** One that answers raises that alarm itself. */
  private void findOldSecrets(RosterReport roster) {
    for (ServerReport report : servers) {
      if (!report.answered() && roster.withOldSecret().contains(report.server().address())) {
        add(
            "alarm",
            List.of(report),
            "ALARM. It may still accept the cluster secret of a removed server, until it is back in touch.");
      }
    }
  }

  private void examine(ServerReport report) {
    List<ServerReport> it = List.of(report);
    report.alarms().forEach(alarm -> add("alarm", it, "ALARM. " + alarm));
    report.warnings().forEach(warning -> add("note", it, "WARNING. " + warning));
    if (isShutOut(report)) {
      add(
          "alarm",
          it,
          "Version %s cannot join, because the cluster has moved to format %d. Upgrade it and start it again; its data can stay."
              .formatted(report.version(), format));
      return;
    }
    if (report.serving() && !report.witnessInReach()) {
      add(
          "alarm",
          it,
          "No witness that counts is in reach, so writes are refused. A new one counts once an old one, or most voters, can be reached.");
    }
    examineReach(report);
    if (!report.serving()) {
      add("gate", it, names.in(report.nextStep()));
    } else if (!report.nextStep().isEmpty()) {
      add(report.reach().behind() ? "split" : "lagging", it, names.in(report.nextStep()));
    } else if (report.lagChanges() >= LAGGING_CHANGES) {
      add("lagging", it, Wording.number(report.lagChanges()) + " changes behind.");
    }
    if (report.serving() && report.idsInReserve() == 0) {
      add("note", it, "No free IDs, so adds need an answer from a majority of the voters.");
    }
  }

  /** Such a server knows only that its links fail, so its own advice would mislead. */
  private boolean isShutOut(ServerReport report) {
    return !report.version().isEmpty() && report.formats().newest() < format;
  }

  private void examineReach(ServerReport report) {
    List<ServerReport> it = List.of(report);
    Reach reach = report.reach();
    // One that reaches nobody saves nothing, and its own network is the likelier cause.
    if (reach.cutOff() && !reach.alone()) {
      boolean othersServe =
          servers.stream()
              .anyMatch(other ->
                  other.serving() && !other.server().site().equals(report.server().site()));
      String step = othersServe ? "check the WAN link" : "see to the other sites first";
      add(
          "split",
          it,
          "The site %s is cut off from the other sites, so %s. Revert none of its servers, and %s. If the link is back and its writes wait for the backlog, see: ratchet save-alone --help"
              .formatted(
                  report.server().site(),
                  reach.refusesWrites()
                      ? "it refuses writes"
                      : "its writes are saved in this site only",
                  step));
    }
    if (reach.alone()) {
      add("split", it, "Reaches no other server, so it hears of no changes and /ready fails.");
    } else if (!reach.missing().isEmpty()) {
      String missing = names.in(Wording.some(reach.missing()));
      if (servers.stream()
          .anyMatch(
              other -> other.serving() && reach.missing().contains(other.server().address()))) {
        add("split", it, "The site is split: this part does not reach " + missing + ".");
      } else {
        add("note", it, "Does not reach " + missing + ", because of a stop or a split site.");
      }
    }
    if (reach.behind() && report.nextStep().isEmpty()) {
      add(
          "lagging",
          it,
          "Lacks writes that its site has saved, so requests wait and /ready fails.");
    }
  }

  private void findMixedVersions() {
    Map<String, List<ServerReport>> versions =
        group(servers.stream().filter(r -> !r.version().isEmpty()).toList(), ServerReport::version);
    if (versions.size() > 1) {
      add(
          "note",
          List.of(),
          versions.entrySet().stream()
              .map(each -> each.getKey() + " on " + Wording.some(namesOf(each.getValue())))
              .collect(joining("; ", "The versions differ: ", ". Finish the upgrade.")));
    }
  }

  private void add(String kind, List<ServerReport> about, String text) {
    found.computeIfAbsent(new Trouble(kind, text), _ -> new ArrayList<>()).addAll(namesOf(about));
  }

  private static List<String> namesOf(Collection<ServerReport> reports) {
    return reports.stream().map(report -> report.server().name()).toList();
  }

  private static Map<String, List<ServerReport>> group(
      List<ServerReport> reports, Function<ServerReport, String> key) {
    return reports.stream().collect(groupingBy(key, LinkedHashMap::new, toList()));
  }
}
