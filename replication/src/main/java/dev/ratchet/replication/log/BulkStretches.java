package dev.ratchet.replication.log;

import dev.ratchet.replication.record.Position;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The stretches that a serving server has lately journaled as packed blocks, oldest first. */
public final class BulkStretches {
  /** So many stay after they are applied, for the streams that have yet to pass them. */
  private static final int KEPT = 16;

  /** The ticket of blocks that were not staged. */
  static final long UNSTAGED = 0;

  /**
   * The journal after one USN and up to another.
   *
   * @param heads those of the staged round, or none
   */
  public record Stretch(long afterUsn, long lastUsn, long ticket, List<Position> heads) {}

  private final Deque<Stretch> stretches = new ArrayDeque<>();

  /** Unstaged blocks join an unstaged stretch that is still being dispatched, with all between. */
  void add(Stretch next, long dispatchedUsn, long appliedUsn) {
    Stretch last = stretches.peekLast();
    if (next.heads.isEmpty()
        && last != null
        && last.heads.isEmpty()
        && (last.lastUsn > dispatchedUsn || last.lastUsn == next.afterUsn)) {
      stretches.removeLast();
      stretches.add(new Stretch(last.afterUsn, next.lastUsn, UNSTAGED, List.of()));
    } else {
      stretches.add(next);
    }
    while (stretches.size() > KEPT && stretches.element().lastUsn <= appliedUsn) {
      stretches.remove();
    }
  }

  /** The first one that ends after that USN. */
  public @Nullable Stretch endingAfter(long usn) {
    if (!stretches.isEmpty() && stretches.getLast().lastUsn > usn) {
      for (Stretch stretch : stretches) {
        if (stretch.lastUsn > usn) {
          return stretch;
        }
      }
    }
    return null;
  }

  /** How many of the changes after one USN and up to another lie in none of them. */
  long countOutside(long afterUsn, long untilUsn) {
    long count = untilUsn - afterUsn;
    for (Stretch stretch : stretches.reversed()) {
      if (stretch.lastUsn <= afterUsn) {
        break;
      }
      count -=
          Math.max(0, Math.min(untilUsn, stretch.lastUsn) - Math.max(afterUsn, stretch.afterUsn));
    }
    return count;
  }
}
