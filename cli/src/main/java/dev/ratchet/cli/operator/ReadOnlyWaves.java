package dev.ratchet.cli.operator;

import dev.ratchet.admin.api.Messages.Note;
import dev.ratchet.admin.api.ReadOnlyReport;
import dev.ratchet.admin.api.ReadOnlyReport.Enrolled;
import dev.ratchet.admin.api.ReadOnlyReport.Listing;
import dev.ratchet.cli.connect.ClusterOptions;
import dev.ratchet.platform.Wording;
import dev.ratchet.server.Drain;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * The read-only servers' part of {@code ratchet maintain}. No full server waits for any of them.
 */
record ReadOnlyWaves(ClusterOptions.Connection connection, Duration patience) {
  private static final Duration POLL = Duration.ofMillis(500);
  private static final int ONE_IN = 5;

  /**
   * Servers that hold the same people's passwords, or nobody's, may stand in for each other. So
   * they go in different waves.
   */
  static List<List<ReadOnlyReport>> plan(List<ReadOnlyReport> servers, List<Enrolled> enrolled) {
    List<List<ReadOnlyReport>> waves = new ArrayList<>();
    for (List<ReadOnlyReport> left = new ArrayList<>(servers); !left.isEmpty(); ) {
      List<ReadOnlyReport> wave = new ArrayList<>();
      Set<String> away = new HashSet<>();
      for (ReadOnlyReport next : left) {
        List<String> people = peopleOf(next, enrolled);
        if (wave.size() < Math.ceilDiv(servers.size(), ONE_IN)
            && Collections.disjoint(away, people)) {
          wave.add(next);
          away.addAll(people);
        }
      }
      left.removeAll(wave);
      waves.add(wave);
    }
    return waves;
  }

  private static List<String> peopleOf(ReadOnlyReport server, List<Enrolled> enrolled) {
    return enrolled.stream()
        .filter(each -> each.name().equals(server.enrolment()) && !each.members().isEmpty())
        .map(Enrolled::members)
        .findAny()
        .orElse(List.of(""));
  }

  List<List<ReadOnlyReport>> plan(List<ReadOnlyReport> servers) throws IOException {
    if (servers.isEmpty()) {
      return List.of();
    }
    String url = connection.server(null).adminUrl();
    return plan(servers, connection.client().get(url, "read-only", Listing.class).enrolled());
  }

  void drain(List<ReadOnlyReport> wave, Drainer.Notice notice)
      throws IOException, InterruptedException {
    for (ReadOnlyReport report : now(wave)) {
      advance(report, Drain.Stage.ANNOUNCED);
    }
    Thread.sleep(Duration.ofSeconds(notice.seconds));
    for (ReadOnlyReport report : now(wave)) {
      advance(report, Drain.Stage.CLOSED);
    }
    await(wave, report -> !report.serving(), _ -> {});
  }

  /** Ends their drains, where no restart has, and waits until they serve. */
  void bringBack(List<ReadOnlyReport> wave) throws IOException, InterruptedException {
    await(
        wave,
        ReadOnlyReport::serving,
        report -> {
          try {
            advance(report, Drain.Stage.NONE);
          } catch (IOException notBackYet) {
            // It is told again.
          }
        });
  }

  private void await(
      List<ReadOnlyReport> wave, Predicate<ReadOnlyReport> done, Consumer<ReadOnlyReport> otherwise)
      throws IOException, InterruptedException {
    long deadline = System.nanoTime() + patience.toNanos();
    while (true) {
      List<ReadOnlyReport> reports = now(wave);
      if (reports.size() == wave.size() && reports.stream().allMatch(done)) {
        return;
      } else if (System.nanoTime() - deadline > 0) {
        throw new IOException("the wait ran out for " + Wording.some(names(wave)));
      }
      reports.stream().filter(done.negate()).forEach(otherwise);
      Thread.sleep(POLL);
    }
  }

  /** Each may have gone to another source. */
  private List<ReadOnlyReport> now(List<ReadOnlyReport> wave) throws IOException {
    Set<String> addresses =
        wave.stream().map(it -> it.server().address()).collect(Collectors.toSet());
    return connection.survey().readOnly().stream()
        .filter(report -> addresses.contains(report.server().address()))
        .toList();
  }

  private void advance(ReadOnlyReport report, Drain.Stage stage) throws IOException {
    if (!report.linked()) {
      throw new IOException(report.server().name() + " follows no full server");
    }
    connection.client().ask(report.server().adminUrl(), "drain?stage=" + stage, "", Note.class);
  }

  static List<String> names(List<ReadOnlyReport> reports) {
    return reports.stream().map(report -> report.server().name()).toList();
  }
}
