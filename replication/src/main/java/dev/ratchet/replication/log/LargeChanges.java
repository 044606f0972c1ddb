package dev.ratchet.replication.log;

import dev.ratchet.model.Change;
import dev.ratchet.model.RunId;
import dev.ratchet.replication.record.Position;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The large changes that the tree may still be carrying over a slow line. A server that waits for
 * one sees no progress meanwhile, and must not be led to fetch it over the same line again.
 */
public final class LargeChanges {
  /** From this size a write waits for room on the line before it is journaled. */
  public static final int PACED_BYTES = 8 << 10;

  /** A change of at least that size, and its USN here. */
  public record Journaled(long usn, RunId origin, int weight) {}

  /** 1 Mbit/s. */
  private static final int SLOWEST_BYTES_A_MILLI = 125;

  private static final int LARGE_WEIGHT = 256 << 10;

  /** Leaves time to converge if the tree does not deliver after all. */
  private static final long LONGEST_HEAD_START_MILLIS = 30_000;

  /** {@code before} is the origin's change before it. */
  private record UnderWay(Position before, long until) {}

  private final List<UnderWay> underWay = new ArrayList<>();
  private final Deque<Journaled> fresh = new ArrayDeque<>();

  /** How long the slowest line that is allowed for takes to carry so much, up to a limit. */
  public static long headStartMillis(long weight) {
    return Math.min(Math.ceilDiv(weight, SLOWEST_BYTES_A_MILLI), LONGEST_HEAD_START_MILLIS);
  }

  /** Each is given once, in the journal's order. */
  public @Nullable Journaled nextJournaled() {
    return fresh.poll();
  }

  void journaled(long usn, Change change, long now) {
    if (change.weight() >= PACED_BYTES) {
      fresh.add(new Journaled(usn, change.origin(), change.weight()));
    }
    if (change.weight() >= LARGE_WEIGHT) {
      forget(now);
      long headStart = headStartMillis(change.weight());
      underWay.add(
          new UnderWay(new Position(change.origin(), change.previousUsn()), now + headStart));
    }
  }

  /** The heads, each cut back to what the tree has had time to deliver. */
  public List<Position> due(List<Position> heads, long now) {
    forget(now);
    return heads.stream().map(this::due).toList();
  }

  private Position due(Position head) {
    return underWay.stream()
        .map(UnderWay::before)
        .filter(before -> before.run().equals(head.run()))
        .findFirst()
        .orElse(head);
  }

  private void forget(long now) {
    underWay.removeIf(change -> change.until <= now);
  }
}
