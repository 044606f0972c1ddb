package dev.ratchet.cli.operator;

import dev.ratchet.admin.api.ClusterReport;
import dev.ratchet.admin.api.Member;
import dev.ratchet.admin.api.ReadOnlyReport;
import dev.ratchet.admin.api.ServerReport;
import dev.ratchet.admin.client.AllAtOnce;
import dev.ratchet.cli.connect.ClusterOptions;
import dev.ratchet.platform.ShellCommand;
import dev.ratchet.platform.Wording;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code ratchet maintain}. */
@Command(
    name = "maintain",
    sortOptions = false,
    description = {
      "Run your snapshot, revert or upgrade command for each server, in waves that are safe.",
      "Each wave is drained first, and is back before the next begins. Any trouble stops it."
    })
public final class MaintainCommand implements Callable<Integer> {
  private static final Duration POLL = Duration.ofMillis(500);

  @Option(
      names = "--run",
      required = true,
      paramLabel = "COMMAND",
      description =
          "A line for sh, which returns when its work is done. It gets RATCHET_SERVER, RATCHET_HOST, RATCHET_ADDRESS and RATCHET_SITE.")
  String command = "";

  @Parameters(paramLabel = "SERVER", split = ",", description = "Only these. Default: all.")
  List<String> servers = List.of();

  @Option(names = "--site", paramLabel = "SITE", description = "Only the servers of this site.")
  @Nullable String site;

  @Option(
      names = "--without",
      paramLabel = "SERVER",
      split = ",",
      description = "Leave these out, and go on though they are down.")
  List<String> without = new ArrayList<>();

  @Option(names = "--dry-run", description = "Only print the waves, as they would be now.")
  boolean dryRun;

  @Option(names = "--resume", description = "Go on with a run that stopped.")
  boolean resume;

  @Option(
      names = "--progress",
      paramLabel = "FILE",
      description = "Where a run notes what it has done. Default: ${DEFAULT-VALUE}.")
  Path progressFile = Path.of("ratchet-maintain.progress");

  @Option(
      names = "--wait",
      paramLabel = "SECONDS",
      description = "The limit for the command, and for each wait. Default: ${DEFAULT-VALUE}.")
  int waitSeconds = 600;

  @Mixin Drainer.Notice notice = new Drainer.Notice();
  @Mixin ClusterOptions target = new ClusterOptions();

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (command.isBlank() || waitSeconds <= 0) {
      throw new IllegalArgumentException("--run needs a command, and --wait a number above 0");
    }
    ClusterOptions.Connection connection = target.connect();
    ClusterReport cluster = connection.survey();
    List<String> excused =
        Drainer.addresses(cluster.withoutReadOnly(without).stream().map(cluster::server).toList());
    boolean all = servers.isEmpty() && site == null;
    List<String> chosen =
        new ArrayList<>(
            Drainer.addresses(
                all ? cluster.servers() : cluster.choose(cluster.withoutReadOnly(servers), site)));
    chosen.removeAll(excused);
    ReadOnlyWaves waves = new ReadOnlyWaves(connection, patience());
    List<List<ReadOnlyReport>> readOnly = waves.plan(chosenReadOnly(cluster));
    if (dryRun) {
      readOnly.forEach(wave ->
          System.out.println(
              Wording.safe("Read-only: " + String.join(", ", ReadOnlyWaves.names(wave)))));
      printWaves(cluster, chosen, HistoryKeepers.of(connection.client(), cluster));
      return 0;
    }
    String run = ClusterOptions.hostName() + ":" + progressFile.toAbsolutePath().normalize();
    try (var lock = MaintenanceLock.on(connection.client(), cluster, run, patience())) {
      if (!resume) {
        MaintenanceProgress.requireNone(progressFile);
        awaitTurn(connection, cluster, now -> unready(now, excused, readOnly), lock);
      }
      MaintenanceProgress progress = MaintenanceProgress.open(progressFile, command, resume);
      try (progress) {
        // First, since a read-only server must know the format that an upgrade ends in.
        for (List<ReadOnlyReport> wave : readOnly) {
          lock.hold();
          walk(waves, wave, progress);
        }
        walk(connection, chosen, excused, progress, lock);
        progress.end();
      } catch (MaintenanceLock.Taken e) {
        throw new IOException(e.getMessage() + ". After it, run this again with --resume", e);
      } catch (IOException e) {
        throw new IOException(
            e.getMessage()
                + ". Put that right, and run this again with --resume. To let the drained servers serve meanwhile: ratchet drain --end",
            e);
      }
    }
    System.out.printf(
        "Done: %d of %d servers, and all are back.%n",
        chosen.size() + readOnly.stream().mapToInt(List::size).sum(),
        cluster.servers().size() + cluster.readOnly().size());
    return 0;
  }

  /**
   * A new run begins only if the cluster is healthy while it has the claims, since the run before
   * it may have failed and left a wave drained. It waits without them, for that run may be resumed.
   */
  private void awaitTurn(
      ClusterOptions.Connection connection,
      ClusterReport first,
      Function<ClusterReport, List<String>> unready,
      MaintenanceLock lock)
      throws IOException, InterruptedException {
    ClusterReport cluster = first;
    do {
      lock.release();
      unready
          .apply(cluster)
          .forEach(
              name -> System.err.println(Wording.safe("Waiting for " + name + " to be healthy.")));
      cluster = connection.surveyUntil(now -> unready.apply(now).isEmpty(), patience());
      requireNone(unready.apply(cluster), cluster);
      lock.hold();
      cluster = connection.surveyUntil(_ -> true, patience());
    } while (!unready.apply(cluster).isEmpty());
  }

  /** The full servers that are not healthy, and those of these read-only ones that are drained. */
  private static List<String> unready(
      ClusterReport cluster, List<String> excused, List<List<ReadOnlyReport>> readOnly) {
    Set<String> chosen =
        readOnly.stream()
            .flatMap(List::stream)
            .map(report -> report.server().address())
            .collect(Collectors.toSet());
    return Stream.concat(
            Drainer.names(troubled(cluster, excused)).stream(),
            cluster.readOnly().stream()
                .filter(report -> report.drained() && chosen.contains(report.server().address()))
                .map(report -> report.server().name()))
        .toList();
  }

  private List<ReadOnlyReport> chosenReadOnly(ClusterReport cluster) throws IOException {
    List<ReadOnlyReport> named = cluster.readOnlyAmong(servers);
    List<ReadOnlyReport> chosen = new ArrayList<>(cluster.readOnly());
    if (!servers.isEmpty() || site != null) {
      chosen.removeIf(report -> !named.contains(report) && !report.server().site().equals(site));
    }
    chosen.removeIf(ReadOnlyReport::removed);
    for (String name : without) {
      List<ReadOnlyReport> called =
          cluster.readOnlyAmong(List.of(name)).stream().filter(chosen::contains).toList();
      Member.called(name, called, ReadOnlyReport::server).ifPresent(chosen::remove);
    }
    for (ReadOnlyReport report : chosen) {
      Member said = report.server();
      if (!report.linked()) {
        boolean shared = cluster.readOnlyAmong(List.of(said.name())).size() > 1;
        throw new IOException(
            Wording.safe(shared ? said.address() : said.name())
                + " follows no full server; start it, or leave it out with --without");
      }
      // These words reach the operator's shell, and are the read-only server's own.
      if (!Stream.of(said.name(), said.address(), said.site())
              .allMatch(word -> word.matches("[\\w\\[][\\w.:\\]-]*"))
          || !cluster.isReadOnly(said.name())
          || !cluster.isReadOnly(said.address())) {
        throw new IOException(
            "the read-only server "
                + report.enrolment()
                + " gives a name, address or site that is not safe to act on; leave it out with --without");
      }
    }
    return chosen;
  }

  private static void printWaves(
      ClusterReport cluster, List<String> chosen, HistoryKeepers keepers) {
    List<ServerReport> left = new ArrayList<>(among(cluster, chosen));
    for (int number = 1; !left.isEmpty(); number++) {
      List<ServerReport> wave = Waves.next(cluster.servers(), left, keepers);
      System.out.println(
          Wording.safe("Wave " + number + ": " + String.join(", ", Drainer.names(wave))));
      left.removeAll(wave);
    }
  }

  private void walk(
      ClusterOptions.Connection connection,
      List<String> chosen,
      List<String> excused,
      MaintenanceProgress progress,
      MaintenanceLock lock)
      throws IOException, InterruptedException {
    Drainer drainer = new Drainer(connection);
    // A run that stopped may have left any of them drained.
    List<String> away = chosen;
    while (true) {
      lock.hold();
      ClusterReport cluster = bringBack(drainer, away, excused);
      List<String> left = new ArrayList<>(chosen);
      left.removeAll(progress.done());
      System.err.printf("%d of %d are done.%n", chosen.size() - left.size(), chosen.size());
      if (left.isEmpty()) {
        return;
      }
      List<ServerReport> wave =
          Waves.next(
              cluster.servers(),
              left.stream().map(cluster::server).toList(),
              HistoryKeepers.of(connection.client(), cluster));
      RevertSafety safety = drainer.drain(cluster, wave, notice, patience());
      if (!safety.safe()) {
        safety.print(false);
        throw new IOException("the command was not run for " + Wording.some(Drainer.names(wave)));
      }
      away = AllAtOnce.map(wave, report -> runFor(report.server(), progress));
    }
  }

  private void walk(ReadOnlyWaves waves, List<ReadOnlyReport> wave, MaintenanceProgress progress)
      throws IOException, InterruptedException {
    waves.bringBack(wave);
    var done = progress.done();
    List<ReadOnlyReport> left =
        wave.stream().filter(it -> !done.contains(it.server().address())).toList();
    if (!left.isEmpty()) {
      waves.drain(left, notice);
      var _ = AllAtOnce.map(left, report -> runFor(report.server(), progress));
      waves.bringBack(left);
    }
  }

  private String runFor(Member server, MaintenanceProgress progress) throws IOException {
    System.err.println(Wording.safe("Running the command for " + server.name() + "."));
    try {
      new ShellCommand(command, patience())
          .run(
              Map.of(
                  "RATCHET_SERVER", server.name(),
                  "RATCHET_HOST", server.host(),
                  "RATCHET_ADDRESS", server.address(),
                  "RATCHET_SITE", server.site()),
              progress.start(server.address()));
    } catch (IOException e) {
      throw new IOException(server.name() + ": " + e.getMessage(), e);
    }
    progress.add(server.address());
    return server.address();
  }

  /** Ends these servers' drains, where no revert has, and waits until the cluster is healthy. */
  private ClusterReport bringBack(Drainer drainer, List<String> away, List<String> excused)
      throws IOException, InterruptedException {
    long deadline = System.nanoTime() + patience().toNanos();
    while (true) {
      Duration left = Duration.ofNanos(deadline - System.nanoTime());
      ClusterReport cluster = drainer.connection().surveyUntil(_ -> true, left);
      if (troubled(cluster, excused).isEmpty() || left.isNegative()) {
        requireNone(Drainer.names(troubled(cluster, excused)), cluster);
        return cluster;
      }
      var _ = drainer.end(among(cluster, away));
      Thread.sleep(POLL);
    }
  }

  private static void requireNone(List<String> names, ClusterReport cluster) throws IOException {
    if (!names.isEmpty()) {
      cluster.attention().forEach(finding -> System.err.println(Wording.safe(finding.text())));
      throw new IOException("the cluster is not healthy; look at " + Wording.some(names));
    }
  }

  private static List<ServerReport> troubled(ClusterReport cluster, List<String> excused) {
    return cluster.servers().stream()
        .filter(report ->
            !report.healthyWithout(excused) && !excused.contains(report.server().address()))
        .toList();
  }

  private static List<ServerReport> among(ClusterReport cluster, List<String> addresses) {
    return cluster.servers().stream()
        .filter(report -> addresses.contains(report.server().address()))
        .toList();
  }

  private Duration patience() {
    return Duration.ofSeconds(waitSeconds);
  }
}
