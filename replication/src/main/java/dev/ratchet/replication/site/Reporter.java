package dev.ratchet.replication.site;

import dev.ratchet.model.RunId;
import dev.ratchet.replication.identity.LocalRun;
import dev.ratchet.replication.ledger.MemberLists;
import dev.ratchet.replication.link.AwakeClock;
import dev.ratchet.replication.link.Peer;
import dev.ratchet.replication.log.Beat;
import dev.ratchet.replication.record.Position;
import dev.ratchet.replication.wire.Message.Common;
import dev.ratchet.replication.wire.Message.Late;
import dev.ratchet.replication.wire.Message.Report;
import dev.ratchet.replication.wire.Message.Vouching;
import dev.ratchet.replication.wire.Message.Wanted;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToLongFunction;
import dev.ratchet.replication.link.Tempo;
import java.util.BitSet;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/**
 * What a gatherer knows of one server. Origins go by the gatherer's numbers for them, since it looks
 * at every server's head of each origin many times in a round.
 */
final class Reporter {
  final Mate mate;

  /** Itself and its holders. Reporters with equal sets share one, which is then weighed once. */
  Set<RunId> holders = Set.of();

  boolean vouches;
  boolean queued;
  long queuedUntil = Long.MIN_VALUE / 2;

  /** The origins that it has reported, or been asked for. */
  final BitSet known = new BitSet();

  /** The origins of which it has reported more than it has been told is common. */
  final BitSet owed = new BitSet();

  long toldAt;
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
