package dev.ratchet.cli.operator;

import dev.ratchet.admin.api.ClusterReport;
import dev.ratchet.cli.connect.ClusterOptions;
import dev.ratchet.platform.Json;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code ratchet status}. */
@Command(name = "status", description = "Show every server's state by site, and what to do next.")
public final class StatusCommand implements Callable<Integer> {

  @Mixin ClusterOptions target = new ClusterOptions();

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
      description =
          "Exit 0 only if all that these servers hold now is on two other servers, their sites are not cut off, and their witnesses answer.")
  List<String> toRevert = List.of();

  @Option(
      names = "--wait",
      paramLabel = "SECONDS",
      description = "How long to wait for that. Default: 0 for --check, 5 for --safe-to-revert.")
  @Nullable Integer waitSeconds;

  @Override
  public Integer call() throws IOException {
    ClusterOptions.Connection connection = target.connect();
    if (!toRevert.isEmpty()) {
      return RevertSafety.await(connection, toRevert, patience(5)).print(json);
    }
    // The peers answer for a server that is down, also if it has never joined them.
    Optional<String> own = check ? target.ownerOfCredentials() : Optional.empty();
    Predicate<ClusterReport> joined =
        report ->
            own.isEmpty()
                || report.servers().stream().anyMatch(each -> each.server().isCalled(own.get()));
    ClusterReport cluster =
        check
            ? connection.surveyUntil(joined.and(ClusterReport::healthy), patience(0))
            : connection.survey();
    System.out.print(json ? Json.pretty(cluster) + "\n" : new StatusText(cluster).render());
    if (!joined.test(cluster)) {
      throw new IOException(
          "this host's server, "
              + own.orElseThrow()
              + ", is not in the cluster; start it, or see its log");
    }
    return check && !cluster.healthy() ? 1 : 0;
  }

  private Duration patience(int defaultSeconds) {
    return Duration.ofSeconds(waitSeconds == null ? defaultSeconds : waitSeconds);
  }
}
