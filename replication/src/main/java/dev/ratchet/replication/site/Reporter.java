package dev.ratchet.replication.site;

import dev.ratchet.model.RunId;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Set;

/**
 * What a gatherer knows of one server. Origins go by the gatherer's numbers for them, since it
 * looks at every server's head of each origin many times in a round.
 */
final class Reporter {
  final Mate mate;

  /**
   * Its holders, and with any itself. Reporters with equal sets share one, which is then weighed
   * once.
   */
  Set<RunId> holders = Set.of();

  /** Those to which it has referred holders. Equal lists are shared too. */
  List<List<RunId>> panels = List.of();

  boolean vouches;
  boolean queued;
  long queuedUntil = Long.MIN_VALUE / 2;

  /** The origins that it has reported, or been asked for. */
  final BitSet known = new BitSet();

  /** The origins of which it has reported more than it has been told is common. */
  final BitSet owed = new BitSet();

  long toldAt;
  int unanswered;
  private long[] heads = new long[0];
  private long[] told = new long[0];

  Reporter(Mate mate) {
    this.mate = mate;
  }

  long head(int origin) {
    return origin < heads.length ? heads[origin] : 0;
  }

  void reported(int origin, long usn) {
    if (origin >= heads.length) {
      heads = Arrays.copyOf(heads, 2 * origin + 1);
      told = Arrays.copyOf(told, heads.length);
    }
    heads[origin] = Math.max(heads[origin], usn);
    known.set(origin);
    owed.set(origin);
  }

  /** Notes how much of an owed origin is common. Returns whether that is news to this server. */
  boolean learns(int origin, long commonUsn) {
    boolean news = commonUsn > told[origin];
    told[origin] = commonUsn;
    owed.set(origin, commonUsn < heads[origin]);
    return news;
  }
}
