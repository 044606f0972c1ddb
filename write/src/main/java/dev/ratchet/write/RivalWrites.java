package dev.ratchet.write;

import dev.ratchet.model.Change;
import dev.ratchet.model.Versions;
import dev.ratchet.state.change.Op;
import dev.ratchet.state.change.Payload;
import dev.ratchet.state.change.PlainOp;
import dev.ratchet.state.change.Provenance;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.LongPredicate;

/**
 * The date of the newest change that has touched each of the {@link RivalKeys}. A write that was
 * ahead in a queue is not newer for having got its stamp late, so a change says its date if that is
 * not the time in its stamp.
 *
 * <p>Changes are decoded only when a late write asks, so others pay just for a queue. A photo has
 * few keys and would crowd them out of it, so it is read at once. Confined to the replica's thread.
 */
final class RivalWrites {
  private static final int CHANGES_KEPT = 1 << 14;
  private static final int BYTES_KEPT = 8 << 20;
  private static final int KEYS_KEPT = 1 << 16;

  private static final int MOST_SMALL_BYTES = 2 << 10;

  /** Finding the keys of a larger change could hold up the replica's thread. */
  private static final int MOST_READ_BYTES = 2 << 20;

  /** No change is newer than its coming here, whatever the clock that dated it. */
  private record Unread(Change change, long cameMillis) {}

  private final RivalKeys keys;
  private final Deque<Unread> unread = new ArrayDeque<>();

  /** The least recently touched come first. */
  private final SequencedMap<ReadKey, Long> dates = new LinkedHashMap<>();

  private final PlainOp scratch = new PlainOp();
  private long unreadBytes;
  private long forgottenMillis;

  RivalWrites(RivalKeys keys) {
    this.keys = keys;
  }

  void journaled(Change change, long nowMillis) {
    if (change.weight() > MOST_SMALL_BYTES) {
      List<Op> ops = Payload.decode(change.payload());
      if (RivalKeys.areQuickToFind(ops)) {
        read(new Unread(change, nowMillis), ops);
        return;
      }
    }
    if (change.weight() > MOST_READ_BYTES) {
      forget(Math.min(change.stamp().timeMillis(), nowMillis));
      return;
    }
    unread.add(new Unread(change, nowMillis));
    unreadBytes += change.weight();
    while (unread.size() > CHANGES_KEPT || unreadBytes > BYTES_KEPT) {
      Unread oldest = unread.remove();
      unreadBytes -= oldest.change.weight();
      forget(Math.min(oldest.change.stamp().timeMillis(), oldest.cameMillis));
    }
  }

  /** Changes up to that date may be missing here, such as those that came as layers. */
  void forget(long untilMillis) {
    forgottenMillis = Math.max(forgottenMillis, untilMillis);
  }

  /** The changes that a client could have made after giving up a write of that date. */
  Newer newerThan(long dateMillis, long nowMillis) {
    Newer newer = new Newer(dateMillis, nowMillis);
    while (!unread.isEmpty() && newer.has(unread.getLast().cameMillis)) {
      Unread next = unread.removeLast();
      unreadBytes -= next.change.weight();
      read(next, Payload.decode(next.change.payload()));
    }
    return newer;
  }

  private void read(Unread next, List<Op> ops) {
    Provenance said = Payload.provenance(next.change.payload(), scratch);
    long waited = said == null ? 0 : said.waitedMillis();
    long date = Math.min(next.change.stamp().timeMillis() - waited, next.cameMillis);
    keys.touchedBy(ops, said, key -> touch(key, date));
  }

  private void touch(ReadKey key, long date) {
    dates.putLast(key, Math.max(date, dates.getOrDefault(key, 0L)));
    if (dates.size() > KEYS_KEPT) {
      forget(dates.pollFirstEntry().getValue());
    }
  }

  /** The changes after a late write's date. */
  final class Newer {
    private final long dateMillis;
    private final long nowMillis;

    private Newer(long dateMillis, long nowMillis) {
      this.dateMillis = dateMillis;
      this.nowMillis = nowMillis;
    }

    boolean touched(ReadKey key) {
      return has(dates.getOrDefault(key, 0L));
    }

    /** Whether one has touched the contents of any of these entries, which may be very many. */
    boolean touchedAny(LongPredicate entries) {
      return dates.entrySet().stream()
          .anyMatch(each ->
              each.getKey().kind() == ReadKey.Kind.CONTENTS
                  && has(each.getValue())
                  && entries.test(each.getKey().id()));
    }

    /** Whether the table may lack one. */
    boolean anyForgotten() {
      return has(forgottenMillis);
    }

    /** Whether one that the table lacks may have been made at any time in this span. */
    boolean mayLack(long fromMillis, long untilMillis) {
      return has(Math.min(untilMillis, forgottenMillis)) && fromMillis <= forgottenMillis;
    }

    private boolean has(long rivalsDate) {
      return Versions.isOvertaken(dateMillis, nowMillis, rivalsDate);
    }
  }
}
