package dev.ratchet.replication.site;

import dev.ratchet.model.RunId;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Finds the servers that lag behind a quorum second after second, and far more often than the rest,
 * though perhaps never for long. Each would set the pace of every write of its site.
 *
 * <p>One that says it still lags is found at once, but only if it misses more often than all the
 * fit members together. Otherwise its clients would wait, and the site's writes gain little. See
 * journal/leases-and-links-on-noisy-hosts.md.
 */
final class Stragglers {
  private static final long PERIOD_MILLIS = 1000;

  /** In a bad period a server misses over one probe in this many. */
  private static final int PROBES_PER_MISS = 25;

  /** It also misses this many times as often as is usual among the members. */
  private static final int TIMES_THE_USUAL = 4;

  /**
   * A server straggles once it has this many more bad periods than good ones, until it has none.
   */
  private static final int BAD_PERIODS = 3;

  private static final class Score {
    final long since;
    int misses;
    int badPeriods;
    boolean straggles;

    Score(long since) {
      this.since = since;
    }
  }

  private final Map<RunId, Score> scores = new LinkedHashMap<>();
  private final long warmUpMillis;
  private final Predicate<RunId> isMember;
  private final Predicate<RunId> lags;
  private int probes;
  private long periodAt;

  Stragglers(long warmUpMillis, Predicate<RunId> isMember, Predicate<RunId> lags) {
    this.isMember = isMember;
    this.lags = lags;
    this.warmUpMillis = warmUpMillis;
  }

  void joined(RunId run, long now) {
    scores.putIfAbsent(run, new Score(now));
  }

  void retain(Collection<RunId> runs) {
    scores.keySet().retainAll(runs);
  }

  /** Those servers lacked what a quorum had shown a moment before. */
  void probed(Collection<RunId> missed, long now) {
    probes++;
    scores.forEach((run, score) -> score.misses += missed.contains(run) ? 1 : 0);
    if (now - periodAt >= PERIOD_MILLIS && !scores.isEmpty()) {
      endPeriod(now);
    }
  }

  private void endPeriod(long now) {
    int[] misses = missesOf(isMember).sorted().toArray();
    int usual = misses.length == 0 ? probes : misses[(misses.length - 1) / 2];
    int allowed = Math.max(probes / PROBES_PER_MISS, TIMES_THE_USUAL * usual);
    int ofTheFit = missesOf(isMember.and(lags.negate())).sum();
    scores.forEach((run, score) -> {
      boolean bad = score.misses > allowed && now - score.since > warmUpMillis;
      score.badPeriods =
          lags.test(run) && score.misses > ofTheFit
              ? BAD_PERIODS
              : Math.clamp(score.badPeriods + (bad ? 1L : -1L), 0, BAD_PERIODS);
      score.straggles = score.badPeriods >= (score.straggles ? 1 : BAD_PERIODS);
      score.misses = 0;
    });
    probes = 0;
    periodAt = now;
  }

  private IntStream missesOf(Predicate<RunId> which) {
    return scores.entrySet().stream()
        .filter(it -> which.test(it.getKey()))
        .mapToInt(it -> it.getValue().misses);
  }

  List<RunId> found() {
    return scores.entrySet().stream()
        .filter(it -> it.getValue().straggles)
        .map(Map.Entry::getKey)
        .toList();
  }
}
