package dev.ratchet.cli.operator;

import dev.ratchet.admin.api.ClusterReport;
import dev.ratchet.admin.api.Json;
import dev.ratchet.admin.api.Member;
import dev.ratchet.admin.api.ServerReport;
import dev.ratchet.admin.api.Text;
import dev.ratchet.admin.client.Coverage;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code ratchet status}. */
@Command(name = "status", description = "Show every server's state by site, and what to do next.")
public final class StatusCommand implements Callable<Integer> {
  private static final int COPIES = 2;
  private static final Duration POLL = Duration.ofMillis(500);

  @Mixin Target target = new Target();

  @Option(names = "--json", description = "Print JSON.")
  boolean json;

  @Option(
      names = "--check",
      description = "Exit 1 unless all serve, take writes, replicate and have no alarm.")
  boolean check;

  @Option(
      names = "--safe-to-revert",
      arity = "1..*",
      split = ",",
      paramLabel = "SERVER",
      description = "Exit 0 only if all that these servers hold now is on two other servers.")
  List<String> toRevert = List.of();

  @Option(
      names = "--wait",
      paramLabel = "SECONDS",
      description = "How long to wait for that. Default: 0 for --check, 5 for --safe-to-revert.")
  @Nullable Integer waitSeconds;

  /** The answer to {@code --safe-to-revert}. */
  public record Safety(boolean safe, List<Copies> servers) {}

  /** Who holds all that a server does. If it did not answer, nobody is known to. */
  public record Copies(String server, boolean answered, List<String> heldBy) {}

  @Override
  public Integer call() throws IOException {
    Target.Connection connection = target.connect();
    ClusterReport cluster = check ? onceHealthy(connection) : connection.survey();
    if (toRevert.isEmpty()) {
      System.out.print(json ? Json.pretty(cluster) + "\n" : new StatusText(cluster).render());
      return check && !cluster.healthy() ? 1 : 0;
    }
    Safety safety = safety(connection, cluster);
    if (json) {
      System.out.println(Json.pretty(safety));
    } else {
      safety.servers().forEach(copies -> System.out.println(describe(copies)));
    }
    return safety.safe() ? 0 : 1;
  }

  private Duration patience(int defaultSeconds) {
    return Duration.ofSeconds(waitSeconds == null ? defaultSeconds : waitSeconds);
  }

  /** The first healthy report, or the last one of the wait. */
  private ClusterReport onceHealthy(Target.Connection connection) throws IOException {
    long deadline = System.nanoTime() + patience(0).toNanos();
    while (System.nanoTime() - deadline < 0) {
      try {
        ClusterReport cluster = connection.survey();
        if (cluster.healthy()) {
          return cluster;
        }
      } catch (IOException nobodyAnswersYet) {
        // The last try reports it.
      }
      LockSupport.parkNanos(POLL.toNanos());
    }
    return connection.survey();
  }

  private Safety safety(Target.Connection connection, ClusterReport cluster) throws IOException {
    List<ServerReport> named = toRevert.stream().map(cluster::server).distinct().toList();
    List<Member> sources =
        named.stream().filter(r -> !r.invocationId().isEmpty()).map(ServerReport::server).toList();
    List<Member> others =
        cluster.servers().stream()
            .filter(report -> report.serving() && !named.contains(report))
            .map(ServerReport::server)
            .toList();
    List<List<Member>> holders =
        Coverage.holders(connection.client(), sources, others, COPIES, patience(5));
    List<Copies> copies = new ArrayList<>();
    for (ServerReport report : named) {
      int index = sources.indexOf(report.server());
      List<Member> heldBy = index < 0 ? List.of() : holders.get(index);
      copies.add(
          new Copies(
              report.server().name(), index >= 0, heldBy.stream().map(Member::name).toList()));
    }
    return new Safety(copies.stream().allMatch(c -> c.heldBy().size() >= COPIES), copies);
  }

  private static String describe(Copies copies) {
    if (!copies.answered()) {
      return copies.server() + ": NOT safe: it does not answer, so what it holds is unknown.";
    }
    return copies.server()
        + switch (copies.heldBy().size()) {
          case 0 -> ": NOT safe: no other server has all that it holds.";
          case 1 -> ": NOT safe: only " + copies.heldBy().getFirst() + " has all that it holds.";
          default -> ": safe: all that it holds is on " + Text.some(copies.heldBy()) + ".";
        };
  }
}
