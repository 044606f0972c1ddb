package dev.ratchet.cli.operator;

import dev.ratchet.admin.api.ServerReport;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Chooses servers that a healthy cluster can do without together. */
final class Waves {
  /** A site that is cut off survives the loss of a third, so this leaves room for a fault. */
  private static final int ONE_IN = 5;

  private Waves() {}

  /** At least one of those that are left, of which there must be some. */
  static List<ServerReport> next(
      List<ServerReport> cluster, List<ServerReport> left, HistoryKeepers keepers) {
    Set<String> voters =
        cluster.stream().flatMap(report -> report.voters().stream()).collect(Collectors.toSet());
    Predicate<ServerReport> votes = report -> voters.contains(report.server().address());
    List<ServerReport> serving = cluster.stream().filter(ServerReport::takesClients).toList();
    // The only keeper that serves cannot be drained, so it comes last and holds up no other.
    List<ServerReport> ordered =
        left.stream()
            .sorted(Comparator.comparing(each -> keepers.allGoWith(List.of(each), cluster)))
            .toList();
    List<ServerReport> wave = new ArrayList<>(ordered.subList(0, 1));
    for (ServerReport next : ordered.subList(1, ordered.size())) {
      Predicate<ServerReport> inSite = other -> other.server().site().equals(next.server().site());
      long siteSpares = Math.max(1, serving.stream().filter(inSite).count() / ONE_IN);
      if (wave.size() < (serving.size() - 1) / 2
          && wave.stream().filter(inSite).count() < siteSpares
          && !keepers.allGoWith(Stream.concat(wave.stream(), Stream.of(next)).toList(), cluster)
          && !(votes.test(next) && wave.stream().anyMatch(votes))
          && wave.stream().noneMatch(other -> needs(other, next) || needs(next, other))) {
        wave.add(next);
      }
    }
    return wave;
  }

  private static boolean needs(ServerReport reverted, ServerReport other) {
    return reverted.witnesses().contains(other.server().address());
  }
}
