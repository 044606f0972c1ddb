package dev.ratchet.cli.operator;

import dev.ratchet.admin.api.ClusterReport;
import dev.ratchet.admin.api.Member;
import dev.ratchet.admin.api.ReadOnlyReport;
import dev.ratchet.admin.api.ServerReport;
import dev.ratchet.admin.client.Comparison;
import dev.ratchet.cli.connect.ClusterOptions;
import dev.ratchet.directory.verify.EntryDigests;
import dev.ratchet.platform.Wording;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Predicate;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code ratchet verify}. */
@Command(
    name = "verify",
    description = "Compare the servers' entries, also under load, and name any that differ.")
public final class VerifyCommand implements Callable<Integer> {
  private static final int SLICE_ENTRIES = 128 * 1024;
  private static final int MAX_LISTED = 1000;
  private static final Duration PROGRESS_EVERY = Duration.ofSeconds(5);
  private static final int MOST_SOURCES = 3;
  private static final Duration POLL = Duration.ofMillis(500);

  @Mixin ClusterOptions target = new ClusterOptions();

  @Parameters(paramLabel = "SERVER", description = "The servers to compare. Default: all.")
  List<String> names = List.of();

  @Option(
      names = "--wait",
      paramLabel = "SECONDS",
      description =
          "How long to wait for servers that are starting, behind or silent. Default: 20.")
  int waitSeconds = 20;

  @Option(
      names = "--all-keys",
      description = "Look up every entry in the attribute and member indexes, not a sample. Slow.")
  boolean allKeys;

  @Override
  public Integer call() throws IOException, InterruptedException {
    ClusterOptions.Connection connection = target.connect();
    Duration wait = Duration.ofSeconds(waitSeconds);
    long deadline = System.nanoTime() + wait.toNanos();
    ClusterReport cluster = connection.survey();
    while (!allServe(cluster) && System.nanoTime() - deadline < 0) {
      Thread.sleep(POLL);
      cluster = connection.survey();
    }
    List<ReadOnlyReport> readOnly = chosenReadOnly(cluster);
    boolean equal =
        (chosen(cluster).size() < 2 && !readOnly.isEmpty())
            || areEqual(connection, chosen(cluster), wait);
    for (ReadOnlyReport report : readOnly) {
      equal &= equalsASource(connection, report, wait);
    }
    return equal ? 0 : 1;
  }

  private boolean allServe(ClusterReport cluster) {
    return chosen(cluster).stream().allMatch(ServerReport::serving)
        && chosenReadOnly(cluster).stream().allMatch(ReadOnlyReport::serving);
  }

  /** It can be reached only through its source, which it may change at any time. */
  private boolean equalsASource(
      ClusterOptions.Connection connection, ReadOnlyReport report, Duration wait)
      throws IOException, InterruptedException {
    Predicate<ReadOnlyReport> back =
        it -> it.serving() && it.server().address().equals(report.server().address());
    ReadOnlyReport latest = report;
    for (int tries = 1; ; tries++) {
      try {
        return equalsItsSource(connection, latest, wait);
      } catch (IOException e) {
        if (tries == MOST_SOURCES) {
          throw e;
        }
        latest =
            connection
                .surveyUntil(now -> now.readOnly().stream().anyMatch(back), wait)
                .readOnly()
                .stream()
                .filter(back)
                .findAny()
                .orElseThrow(() -> e);
      }
    }
  }

  private boolean equalsItsSource(
      ClusterOptions.Connection connection, ReadOnlyReport report, Duration wait)
      throws IOException {
    String name = Wording.safe(report.server().name());
    if (!report.serving()) {
      System.out.println(name + " was not compared: it is " + Wording.safe(report.state()));
      return false;
    }
    System.out.println(
        name + ", which is read-only, and " + report.source() + " without its secrets:");
    List<Member> both = List.of(report.redactedSource(), report.server());
    Comparison.Result result =
        compare(new Comparison(connection.client(), both, wait), () -> false);
    print(result);
    return result.differences().isEmpty() && result.behind().isEmpty();
  }

  private boolean areEqual(
      ClusterOptions.Connection connection, List<ServerReport> reports, Duration wait)
      throws IOException {
    List<Member> servers =
        reports.stream().filter(ServerReport::serving).map(ServerReport::server).toList();
    for (ServerReport report : reports) {
      if (!report.serving()) {
        System.out.println(report.server().name() + " was not compared: it is " + report.state());
      }
    }
    if (servers.size() < 2) {
      throw new IOException("there are not two serving servers to compare");
    }
    Comparison comparison = new Comparison(connection.client(), servers, wait);
    Comparison.Result result = compare(comparison, () -> leaveOutFailed(connection, comparison));
    print(result);
    boolean equal = result.differences().isEmpty() && result.behind().isEmpty();
    return equal && result.servers().size() == reports.size();
  }

  /** False if none has failed, or too few are left. */
  private static boolean leaveOutFailed(ClusterOptions.Connection connection, Comparison comparison)
      throws IOException {
    List<Member> before = comparison.servers();
    for (ServerReport report : connection.survey().servers()) {
      for (Member server : before) {
        if (!report.serving() && server.address().equals(report.server().address())) {
          System.out.println(
              server.name() + " was not compared to the end: it is " + report.state());
          comparison.leaveOut(server);
        }
      }
    }
    int left = comparison.servers().size();
    return left >= 2 && left < before.size();
  }

  private List<ServerReport> chosen(ClusterReport cluster) {
    return names.isEmpty()
        ? cluster.servers()
        : cluster.withoutReadOnly(names).stream().map(cluster::server).distinct().toList();
  }

  private List<ReadOnlyReport> chosenReadOnly(ClusterReport cluster) {
    return names.isEmpty() ? cluster.readOnly() : cluster.readOnlyAmong(names);
  }

  /** Says whether a comparison that has failed can go on. */
  private interface Remedy {
    boolean helps() throws IOException;
  }

  private Comparison.Result compare(Comparison comparison, Remedy remedy) throws IOException {
    comparison.hurry();
    if (allKeys) {
      comparison.checkAllKeys();
    }
    long reported = System.nanoTime();
    for (long last = -1; ; ) {
      try {
        if (last == Long.MAX_VALUE) {
          return comparison.finish();
        }
        if (last < 0) {
          comparison.catchUp();
        }
        last = comparison.compare(last + 1, SLICE_ENTRIES);
      } catch (IOException e) {
        if (!remedy.helps()) {
          throw e;
        }
      }
      if (System.nanoTime() - reported > PROGRESS_EVERY.toNanos()) {
        reported = System.nanoTime();
        System.err.println("Compared " + Wording.number(comparison.entriesSoFar()) + " entries...");
      }
    }
  }

  private static void print(Comparison.Result result) {
    result
        .behind()
        .forEach((server, sources) ->
            System.out.println(server.name() + " still lacks changes from " + list(sources)));
    for (var difference : result.differences().stream().limit(MAX_LISTED).toList()) {
      System.out.println(Wording.safe(difference.dn()));
      difference
          .versions()
          .forEach((hash, holders) ->
              System.out.printf("  %-24s on %s%n", describe(hash), list(holders)));
    }
    if (result.changing() > 0) {
      System.out.println(
          "Skipped "
              + Wording.count(result.changing(), "entry", "entries")
              + " that kept being rewritten.");
    }
    String differing =
        Wording.count(result.differences().size(), "entry differs", "entries differ");
    if (!result.behind().isEmpty()) {
      System.out.println("NOT converged: " + differing + ", perhaps only until servers catch up.");
    } else if (!result.differences().isEmpty()) {
      System.out.println("DIVERGED: " + differing + " although the servers hold the same changes.");
      System.out.println(
          "Compare with 'ratchet show DN --server SERVER'. To repair a server, stop");
      System.out.println("it, move its data directory aside and start it: it copies a fresh one.");
    } else {
      System.out.printf(
          "Identical: %s on each of %d servers, configuration included.%n",
          Wording.count(result.entries(), "entry", "entries"), result.servers().size());
      if (result.keyShares() > 1) {
        System.out.printf(
            "The indexes were checked for a sample of one entry in %d. --all-keys checks all.%n",
            result.keyShares());
      }
    }
  }

  private static String describe(long hash) {
    return hash == Comparison.ABSENT
        ? "absent"
        : EntryDigests.isFaulty(hash) ? "wrong index or cache" : "content %016x".formatted(hash);
  }

  private static String list(List<Member> servers) {
    return Wording.some(servers.stream().map(Member::name).toList());
  }
}
