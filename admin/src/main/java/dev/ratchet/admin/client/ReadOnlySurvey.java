package dev.ratchet.admin.client;

import dev.ratchet.admin.api.ClusterReport;
import dev.ratchet.admin.api.ClusterReport.Finding;
import dev.ratchet.admin.api.Member;
import dev.ratchet.admin.api.ReadOnlyReport;
import dev.ratchet.admin.api.ReadOnlyReport.Enrolled;
import dev.ratchet.admin.api.ReadOnlyReport.Listing;
import dev.ratchet.admin.api.ServerReport;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Asks the full servers which read-only ones follow them. No command dials a read-only server. */
public final class ReadOnlySurvey {
  private static final Listing NONE = new Listing(List.of(), List.of());

  private ReadOnlySurvey() {}

  /** If {@code first} says that there is no enrolment, it asks no other server. */
  static Listing take(AdminClient client, Member first, List<Member> all) throws IOException {
    List<Member> silent = new ArrayList<>();
    boolean none = ask(client, first, silent::add).enrolled().isEmpty() && silent.isEmpty();
    return none ? NONE : askAll(client, all, _ -> {});
  }

  /** {@code silent} hears, on any thread, of each server whose knowledge the listing lacks. */
  public static Listing askAll(AdminClient client, List<Member> all, Consumer<Member> silent)
      throws IOException {
    List<Listing> answers = AllAtOnce.map(all, source -> ask(client, source, silent));
    Map<String, Enrolled> enrolled = new LinkedHashMap<>();
    answers.forEach(answer -> answer.enrolled().forEach(it -> enrolled.putIfAbsent(it.name(), it)));
    List<ReadOnlyReport> seen =
        answers.stream()
            .flatMap(answer -> answer.servers().stream())
            .sorted(
                Comparator.comparing((ReadOnlyReport report) -> !report.linked())
                    .thenComparing(report -> report.silentSeconds() < 0)
                    .thenComparingLong(ReadOnlyReport::silentSeconds))
            .toList();
    return new Listing(
        List.copyOf(enrolled.values()),
        enrolled.keySet().stream()
            .flatMap(name -> serversOf(name, seen).stream())
            .sorted(Comparator.comparing(report -> report.server().name()))
            .toList());
  }

  private static Collection<ReadOnlyReport> serversOf(String name, List<ReadOnlyReport> seen) {
    Map<String, ReadOnlyReport> latest = new HashMap<>();
    seen.stream()
        .filter(report -> report.enrolment().equals(name))
        .forEach(report -> latest.putIfAbsent(report.server().address(), report));
    Member unheard = new Member(name, "", "", "", "");
    return latest.isEmpty()
        ? List.of(
            new ReadOnlyReport(
                unheard, name, ServerReport.UNREACHABLE, "", 0, 0, -1, List.of(), List.of()))
        : latest.values();
  }

  private static Listing ask(AdminClient client, Member source, Consumer<Member> silent) {
    try {
      Listing its = client.ask(source.adminUrl(), "read-only", Listing.class);
      return new Listing(
          its.enrolled(), its.servers().stream().map(it -> it.through(source)).toList());
    } catch (IOException notServing) {
      silent.accept(source);
      return NONE;
    }
  }

  /** A silent clone leaves the cluster healthy, since clones are thrown away with no command. */
  static ClusterReport addTo(ClusterReport cluster, List<ReadOnlyReport> servers) {
    List<Finding> findings = new ArrayList<>(cluster.attention());
    servers.stream()
        .filter(report -> !report.serving())
        .collect(
            Collectors.groupingBy(
                ReadOnlySurvey::advice,
                TreeMap::new,
                Collectors.mapping(report -> report.server().name(), Collectors.toList())))
        .forEach((advice, names) -> findings.add(new Finding("note", names, advice)));
    Map<Finding, List<String>> troubled = new LinkedHashMap<>();
    for (ReadOnlyReport report : servers) {
      if (report.linked() && report.attention() instanceof List<Finding> its) {
        its.forEach(each ->
            troubled.computeIfAbsent(each, _ -> new ArrayList<>()).add(report.server().name()));
      }
    }
    troubled.forEach((each, names) ->
        findings.add(
            each.kind().equals("alarm") ? 0 : findings.size(),
            new Finding(each.kind(), names, each.text())));
    findings.addAll(SettingDifferences.ofReadOnly(servers, cluster.servers()));
    Set<String> linked =
        servers.stream()
            .filter(ReadOnlyReport::linked)
            .map(ReadOnlyReport::enrolment)
            .collect(Collectors.toSet());
    boolean well =
        servers.stream()
                .allMatch(it -> it.linked() ? it.serving() : linked.contains(it.enrolment()))
            && troubled.keySet().stream().noneMatch(each -> each.kind().equals("alarm"));
    return new ClusterReport(
        cluster.timeMillis(),
        cluster.healthy() && well,
        findings,
        cluster.servers(),
        cluster.timeline(),
        servers,
        cluster.safeguards());
  }

  private static String advice(ReadOnlyReport report) {
    if (report.removed()) {
      return "Read-only and removed, but it has not heard. If it runs, it signs people in until its offline-limit. If it will never run again: ratchet read-only remove --gone";
    }
    String state = report.state();
    return state.equals(ServerReport.UNREACHABLE)
        ? "Read-only, and follows no full server. If it runs, it signs its own people in until its offline-limit. If it and its clones are gone for good: ratchet read-only remove --gone"
        : "Read-only, and not serving: it is " + state + ".";
  }
}
