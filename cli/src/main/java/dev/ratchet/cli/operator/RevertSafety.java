package dev.ratchet.cli.operator;

import dev.ratchet.admin.api.ClusterReport;
import dev.ratchet.admin.api.Member;
import dev.ratchet.admin.api.Names;
import dev.ratchet.admin.api.RevertRehearsal;
import dev.ratchet.admin.api.ServerReport;
import dev.ratchet.admin.client.AdminClient;
import dev.ratchet.admin.client.AllAtOnce;
import dev.ratchet.admin.client.Coverage;
import dev.ratchet.cli.connect.ClusterOptions;
import dev.ratchet.platform.Json;
import dev.ratchet.platform.Wording;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;

/** Whether some servers may be reverted together. It is what {@code --safe-to-revert} prints. */
public record RevertSafety(boolean safe, List<Copies> servers) {
  static final int COPIES = 2;
  private static final Duration RETRY = Duration.ofMillis(500);

  /**
   * Who holds all that a server does. If it did not answer, nobody is known to.
   *
   * @param cutOff whether its site is cut off, so that what it saves next is in no other site
   * @param obstacles why it would stay closed after the revert, by its own rehearsal of that, or
   *     why its history or its journal is needed
   */
  public record Copies(
      String server,
      boolean answered,
      boolean cutOff,
      List<String> heldBy,
      List<String> obstacles) {
    boolean suffice() {
      return !cutOff && heldBy.size() >= COPIES && obstacles.isEmpty();
    }

    String describe() {
      if (!answered) {
        return server + ": NOT safe: it does not answer, so what it holds is unknown.";
      }
      if (suffice()) {
        return server + ": safe: all that it holds is on " + Wording.some(heldBy) + ".";
      }
      List<String> reasons = new ArrayList<>();
      if (heldBy.size() < COPIES) {
        reasons.add(
            (heldBy.isEmpty() ? "no other server" : "only " + heldBy.getFirst())
                + " has all that it holds");
      }
      if (cutOff) {
        reasons.add("its site is cut off from the other sites");
      }
      reasons.addAll(obstacles);
      return server + ": NOT safe: " + String.join(", and ", reasons) + ".";
    }
  }

  /** Returns as soon as they are safe, or after the wait. */
  static RevertSafety await(ClusterOptions.Connection connection, List<String> names, Duration wait)
      throws IOException {
    long began = System.nanoTime();
    while (true) {
      ClusterReport cluster =
          connection.surveyUntil(
              report -> names.stream().map(report::server).noneMatch(each -> each.reach().cutOff()),
              wait.minusNanos(System.nanoTime() - began));
      List<ServerReport> named = names.stream().map(cluster::server).distinct().toList();
      List<List<String>> obstacles = rehearse(connection.client(), cluster, named);
      if (obstacles.stream().allMatch(List::isEmpty)
          || System.nanoTime() - began >= wait.toNanos()) {
        return judge(
            connection, cluster, named, obstacles, wait.minusNanos(System.nanoTime() - began));
      }
      LockSupport.parkNanos(RETRY.toNanos());
    }
  }

  private static RevertSafety judge(
      ClusterOptions.Connection connection,
      ClusterReport cluster,
      List<ServerReport> named,
      List<List<String>> obstacles,
      Duration wait)
      throws IOException {
    List<Member> sources =
        named.stream().filter(r -> !r.invocationId().isEmpty()).map(ServerReport::server).toList();
    List<Member> others = staying(cluster, named);
    List<List<Member>> holders =
        Coverage.holders(connection.client(), sources, others, COPIES, wait);
    List<Copies> copies = new ArrayList<>();
    for (ServerReport report : named) {
      int index = sources.indexOf(report.server());
      List<Member> heldBy = index < 0 ? List.of() : holders.get(index);
      copies.add(
          new Copies(
              report.server().name(),
              index >= 0,
              report.reach().cutOff(),
              heldBy.stream().map(Member::name).toList(),
              obstacles.get(named.indexOf(report))));
    }
    return new RevertSafety(copies.stream().allMatch(Copies::suffice), copies);
  }

  /** For each server, what would keep it closed, or be lost with it. */
  private static List<List<String>> rehearse(
      AdminClient client, ClusterReport cluster, List<ServerReport> named) throws IOException {
    Names names = new Names(cluster.servers());
    HistoryKeepers keepers = HistoryKeepers.of(client, cluster);
    Optional<String> history = keepers.obstacle(client, named, cluster.servers());
    var plan =
        new RevertRehearsal.Plan(named.stream().map(report -> report.server().address()).toList());
    return AllAtOnce.map(
        named,
        report -> {
          List<String> found = new ArrayList<>();
          if (report.answered()) {
            found.addAll(obstacles(client, names, report.server(), plan));
            history.filter(_ -> keepers.include(report)).ifPresent(found::add);
          }
          return found;
        });
  }

  private static List<Member> staying(ClusterReport cluster, List<ServerReport> named) {
    return cluster.servers().stream()
        .filter(report -> report.serving() && !named.contains(report))
        .map(ServerReport::server)
        .toList();
  }

  private static List<String> obstacles(
      AdminClient client, Names names, Member server, RevertRehearsal.Plan plan) {
    RevertRehearsal rehearsal;
    try {
      rehearsal = client.post(server.adminUrl(), "revert-rehearsal", plan, RevertRehearsal.class);
    } catch (IOException e) {
      return List.of("it cannot say whom it would need (" + e.getMessage() + ")");
    }
    if (rehearsal.opens()) {
      return rehearsal.archiveNeedsThem()
          ? List.of(
              "the archive is behind, and no other server may have what it lacks (start it, or if it is gone for good: ratchet archive --retire)")
          : List.of();
    } else if (rehearsal.allReverted() || rehearsal.missing().isEmpty()) {
      return List.of("no other server that answers it could vouch for it");
    }
    return List.of(
        "it would wait for an answer from " + names.in(Wording.some(rehearsal.missing())));
  }

  /** Returns the exit code. */
  int print(boolean json) {
    if (json) {
      System.out.println(Json.pretty(this));
    } else {
      servers.forEach(copies -> System.out.println(copies.describe()));
    }
    return safe ? 0 : 1;
  }
}
