package dev.ratchet.cli.operator;

import dev.ratchet.admin.api.ClusterReport;
import dev.ratchet.admin.api.ReadOnlyReport;
import dev.ratchet.admin.api.ServerReport;
import dev.ratchet.cli.connect.ClusterOptions;
import dev.ratchet.platform.Wording;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code ratchet drain}. */
@Command(
    name = "drain",
    description = {
      "Move clients off these servers, and return when they are safe to revert.",
      "They fail /ready, finish their writes and close their LDAP ports, but go on replicating.",
      "A revert or a restart ends the drain."
    })
public final class DrainCommand implements Callable<Integer> {
  @Mixin ClusterOptions target = new ClusterOptions();

  @Parameters(paramLabel = "SERVER", split = ",", description = "Their names or addresses.")
  List<String> servers = List.of();

  @Option(names = "--site", paramLabel = "SITE", description = "All servers of this site.")
  @Nullable String site;

  @Option(names = "--end", description = "Let them serve again. Default: all that are drained.")
  boolean end;

  @Mixin Drainer.Notice notice = new Drainer.Notice();

  @Option(
      names = "--wait",
      paramLabel = "SECONDS",
      description = "How long to wait until they are safe. Default: ${DEFAULT-VALUE}.")
  int waitSeconds = 60;

  @Override
  public Integer call() throws IOException, InterruptedException {
    boolean unnamed = servers.isEmpty() && site == null;
    if (unnamed && !end) {
      throw new IllegalArgumentException("name the servers to drain, or their --site");
    }
    ClusterOptions.Connection connection = target.connect();
    ClusterReport cluster = connection.survey();
    List<String> full = end ? cluster.withoutReadOnly(servers) : servers;
    List<ServerReport> chosen = unnamed ? cluster.servers() : cluster.choose(full, site);
    Drainer drainer = new Drainer(connection);
    if (end) {
      List<ServerReport> missed = drainer.end(chosen);
      List<ServerReport> drained =
          chosen.stream().filter(report -> report.drained() && !missed.contains(report)).toList();
      for (ServerReport report : missed) {
        String name = report.server().name();
        System.err.println(name + " is " + report.state() + ", and any drain of it goes on.");
      }
      List<ReadOnlyReport> named = cluster.readOnlyAmong(servers);
      List<ReadOnlyReport> readOnly =
          cluster.readOnly().stream()
              .filter(it ->
                  named.contains(it)
                      ? !it.serving()
                      : it.drained() && (unnamed || it.server().site().equals(site)))
              .toList();
      if (!readOnly.isEmpty()) {
        new ReadOnlyWaves(connection, Duration.ofSeconds(waitSeconds)).bringBack(readOnly);
      }
      List<String> back =
          Stream.concat(Drainer.names(drained).stream(), ReadOnlyWaves.names(readOnly).stream())
              .toList();
      if (!back.isEmpty()) {
        System.out.println("Serving again: " + Wording.some(back) + ".");
      } else if (missed.isEmpty()) {
        System.out.println("No server is drained.");
      }
      return missed.stream().anyMatch(report -> !unnamed || report.drained()) ? 1 : 0;
    }
    return drainer.drain(cluster, chosen, notice, Duration.ofSeconds(waitSeconds)).print(false);
  }
}
