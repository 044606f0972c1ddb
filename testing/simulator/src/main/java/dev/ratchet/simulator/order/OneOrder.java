package dev.ratchet.simulator.order;

import static dev.ratchet.simulator.world.Scheduler.MILLISECOND;

import dev.ratchet.model.Cell;
import dev.ratchet.model.Versions;
import dev.ratchet.simulator.order.Request.Kind;
import dev.ratchet.simulator.order.Request.Result;
import dev.ratchet.simulator.world.Violation;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Looks for one order of a cell's writes that explains all that clients saw. It has every answered
 * write and condition, and any of the unanswered writes. It agrees with real time, up to the
 * clocks' error for plain writes, and with what each site's readers saw. And no plain write follows
 * one that began after its client could have given it up.
 */
public final class OneOrder {
  public static final String NAME = "OneOrder";

  /** Which parts of the contract a history's faults suspend. */
  interface Excuses {
    /** Whether the owner may have gone on without that write's site. */
    boolean unheard(Request plain, Request conditional);

    /** Whether a site may have been too slow to show its notice. */
    boolean unannounced(Request conditional);
  }

  private record Point(long left, int value) {}

  private final Cell cell;
  private final Excuses excuses;
  private final List<Request> writes;
  private final List<Request> reads;
  private final long slack;
  private final int finalValue;
  private final Set<Point> tried = new HashSet<>();

  /** For each write, those that come before it if they happen at all, as bits. */
  private final long[] earlier;

  private long required;

  private OneOrder(List<Request> all, Cell cell, int finalValue, Excuses excuses, boolean dated) {
    this.cell = cell;
    this.excuses = excuses;
    this.finalValue = finalValue;
    writes =
        all.stream()
            .filter(it -> it.result != Result.REFUSED && (it.writes(cell) || tests(it)))
            .toList();
    reads = all.stream().filter(it -> it.kind == Kind.READ && it.result == Result.SAVED).toList();
    long error =
        all.stream().mapToLong(it -> it.mostError).max().orElse(0)
            - all.stream().mapToLong(it -> it.leastError).min().orElse(0);
    // Each write may add one to a version, and both ends of a span are rounded.
    slack = (error + writes.size() + 2) * MILLISECOND;
    earlier = new long[writes.size()];
    for (Request write : writes) {
      required |= write.result == Result.UNKNOWN ? 0 : bit(write.number);
      for (Request other : writes) {
        if (endsBefore(write, other) || (dated && isGivenUpBefore(write, other))) {
          order(write.number, other.number);
        }
      }
    }
    reads.forEach(this::agreeWith);
  }

  static void check(List<Request> all, Cell cell, int finalValue, Excuses excuses) {
    if (!new OneOrder(all, cell, finalValue, excuses, true).exists()) {
      boolean late = new OneOrder(all, cell, finalValue, excuses, false).exists();
      throw new Violation(
          NAME,
          "%s in cell %s, which ends as %d"
              .formatted(
                  late ? "a late write has won" : "no order fits", Request.name(cell), finalValue));
    }
  }

  private boolean tests(Request request) {
    return request.isConditional() && request.tested.equals(cell);
  }

  private boolean endsBefore(Request one, Request next) {
    if (one.result == Result.UNKNOWN) {
      return false;
    } else if (one.equals(next.earlier) && one.result == Result.SAVED) {
      return true;
    }
    // Only what was written binds a later plain write, which is ordered by its stamp.
    boolean wrote = one.result == Result.SAVED && one.writes(cell);
    return isKnownTo(one, one.site, one.endedAt, next, wrote);
  }

  private boolean isKnownTo(Request write, String site, long at, Request next, boolean wrote) {
    if (next.isByOwner() && excuses.unheard(write, next)) {
      return wrote && !next.rests(cell) && next.writes(cell) && at + slack < next.sentAt;
    }
    boolean exact = next.isByOwner() || (wrote && site.equals(next.site));
    return at + (exact ? 0 : slack) < next.sentAt;
  }

  private boolean isGivenUpBefore(Request plain, Request next) {
    return plain.writes(cell)
        && !plain.rests(cell)
        && next.result == Result.SAVED
        && next.writes(cell)
        && !(next.rests(cell) && excuses.unannounced(next))
        && plain.sentAt + Versions.GIVING_UP_MILLIS * MILLISECOND + slack < next.sentAt;
  }

  private void agreeWith(Request read) {
    int seen = valueIn(read);
    Request write = writes.stream().filter(it -> it.number == seen).findFirst().orElse(null);
    if (write == null && seen != Stored.FIRST) {
      throw new Violation(NAME, "the refused write " + seen + " was read");
    } else if (write == null) {
      return;
    }
    required |= bit(seen);
    for (Request other : writes) {
      if (other.result == Result.SAVED && other.writes(cell) && isEarlierInSite(other, read)) {
        order(other.number, seen);
      }
      if (isKnownTo(write, read.site, read.endedAt, other, true)) {
        order(seen, other.number);
      }
    }
    reads.stream().filter(it -> isEarlierInSite(it, read)).forEach(it -> order(valueIn(it), seen));
  }

  private int valueIn(Request read) {
    return read.seen == null ? Stored.FIRST : read.seen.last(cell).request();
  }

  private static boolean isEarlierInSite(Request one, Request read) {
    return one.site.equals(read.site) && one.endedAt < read.sentAt;
  }

  private void order(int first, int second) {
    if (first != second) {
      earlier[Long.numberOfTrailingZeros(bit(second))] |= bit(first);
    }
  }

  private long bit(int number) {
    for (int i = 0; i < writes.size(); i++) {
      if (writes.get(i).number == number) {
        return 1L << i;
      }
    }
    return 0;
  }

  private boolean exists() {
    return goesOn((1L << writes.size()) - 1, Stored.FIRST);
  }

  private boolean goesOn(long left, int value) {
    if (value == finalValue && (left & required) == 0) {
      return true;
    } else if (!tried.add(new Point(left, value))) {
      return false;
    }
    for (int i = 0; i < writes.size(); i++) {
      Request next = writes.get(i);
      boolean failed = next.result == Result.FAILED;
      if ((left >> i & 1) == 1
          && (earlier[i] & left & required) == 0
          && (!tests(next) || (value == next.found) != failed)
          && goesOn(
              left & ~earlier[i] & ~(1L << i),
              failed || !next.writes(cell) ? value : next.number)) {
        return true;
      }
    }
    return false;
  }
}
