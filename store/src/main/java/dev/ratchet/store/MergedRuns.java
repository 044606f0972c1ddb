package dev.ratchet.store;

import java.util.Arrays;
import java.util.List;

/** Reads many sorted runs as one. Equal keys come together, in no particular order. */
public final class MergedRuns<R extends SortedRun> {
  private static final int ENDED = Integer.MAX_VALUE;
  private static final int HEAD_BYTES = 2 * Long.BYTES;

  private final List<R> runs;

  // Of each run's key: the first sixteen bytes, which decide most comparisons, and the length.
  private final long[] highs;
  private final long[] lows;
  private final int[] lengths;

  /** A tournament: each inner node holds the run that lost there, and node 0 the winner. */
  private final int[] losers;

  /** The runs must not have been advanced yet. */
  public MergedRuns(List<R> runs) {
    this.runs = List.copyOf(runs);
    int count = Math.max(1, runs.size());
    highs = new long[count];
    lows = new long[count];
    lengths = new int[count];
    losers = new int[count];
    lengths[0] = ENDED;
    for (int run = 0; run < runs.size(); run++) {
      step(run);
    }
    losers[0] = play(1);
  }

  public boolean hasMore() {
    return lengths[losers[0]] != ENDED;
  }

  /** The run that stands at the lowest key. */
  public R lowest() {
    return runs.get(losers[0]);
  }

  /** Passes the lowest key, and says whether the next one is equal to it. */
  public boolean advance() {
    int run = losers[0];
    long high = highs[run];
    long low = lows[run];
    int length = lengths[run];
    byte[] bytes = lowest().bytes();
    int start = lowest().keyStart();
    step(run);
    int next = replay(run);
    return highs[next] == high
        && lows[next] == low
        && lengths[next] == length
        && (length <= HEAD_BYTES || compare(lowest(), bytes, start, start + length) == 0);
  }

  private void step(int number) {
    R run = runs.get(number);
    if (run.advance()) {
      highs[number] = KeyOrder.digit(run.bytes(), run.keyStart(), run.keyEnd());
      lows[number] = KeyOrder.digit(run.bytes(), run.keyStart() + Long.BYTES, run.keyEnd());
      lengths[number] = run.keyEnd() - run.keyStart();
    } else {
      highs[number] = -1;
      lows[number] = -1;
      lengths[number] = ENDED;
    }
  }

  /** Plays all matches below a node, and returns their winner. */
  private int play(int node) {
    if (node >= losers.length) {
      return node - losers.length;
    }
    int left = play(2 * node);
    int right = play(2 * node + 1);
    boolean leftWins = precedes(left, right);
    losers[node] = leftWins ? right : left;
    return leftWins ? left : right;
  }

  /** Plays the last winner's matches again, with its next key. */
  private int replay(int run) {
    int winner = run;
    for (int node = (run + losers.length) / 2; node > 0; node /= 2) {
      int rival = losers[node];
      boolean beaten = precedes(rival, winner);
      losers[node] = beaten ? winner : rival;
      winner = beaten ? rival : winner;
    }
    losers[0] = winner;
    return winner;
  }

  private boolean precedes(int a, int b) {
    return highs[a] != highs[b] ? Long.compareUnsigned(highs[a], highs[b]) < 0 : breakTie(a, b);
  }

  private boolean breakTie(int a, int b) {
    if (lows[a] != lows[b]) {
      return Long.compareUnsigned(lows[a], lows[b]) < 0;
    } else if (Math.min(lengths[a], lengths[b]) <= HEAD_BYTES
        || Math.max(lengths[a], lengths[b]) == ENDED) {
      return lengths[a] < lengths[b];
    }
    R other = runs.get(b);
    return compare(runs.get(a), other.bytes(), other.keyStart(), other.keyEnd()) < 0;
  }

  private static int compare(SortedRun run, byte[] bytes, int start, int end) {
    return Arrays.compareUnsigned(run.bytes(), run.keyStart(), run.keyEnd(), bytes, start, end);
  }
}
