package dev.ratchet.disk;

import dev.ratchet.model.Change;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The journal's newest changes, in a ring by USN. Only the replica's thread uses it. */
final class RecentChanges {
  // A few seconds at 3,000 writes a second, for peers. More would only lengthen young collections.
  private static final long KEPT_WEIGHT = 1 << 20;
  // Changes that the store has yet to apply: what a catch-up has in flight.
  private static final long UNAPPLIED_WEIGHT =
      Math.min(48 << 20, Runtime.getRuntime().maxMemory() / 32);

  private @Nullable Change[] ring = new Change[1024];
  private long afterUsn;
  private long lastUsn;
  private long weight;

  RecentChanges(long lastUsn) {
    this.afterUsn = lastUsn;
    this.lastUsn = lastUsn;
  }

  long afterUsn() {
    return afterUsn;
  }

  long lastUsn() {
    return lastUsn;
  }

  Change get(long usn) {
    return Objects.requireNonNull(ring[slot(usn, ring.length)]);
  }

  void add(Change change) {
    if (lastUsn - afterUsn == ring.length) {
      @Nullable Change[] larger = new Change[ring.length * 2];
      for (long usn = afterUsn + 1; usn <= lastUsn; usn++) {
        larger[slot(usn, larger.length)] = get(usn);
      }
      ring = larger;
    }
    ring[slot(++lastUsn, ring.length)] = change;
    weight += change.weight();
  }

  /** Goes on after a later USN, and returns what it held. */
  List<Change> restartAfter(long usn) {
    List<Change> held = new ArrayList<>();
    while (afterUsn < lastUsn) {
      held.add(get(++afterUsn));
      ring[slot(afterUsn, ring.length)] = null;
    }
    afterUsn = usn;
    lastUsn = usn;
    weight = 0;
    return held;
  }

  /** Never drops a change that the files lack. */
  void shrink(long writtenUsn, long appliedUsn) {
    while (afterUsn < writtenUsn
        && weight > (afterUsn < appliedUsn ? KEPT_WEIGHT : UNAPPLIED_WEIGHT)) {
      weight -= get(++afterUsn).weight();
      ring[slot(afterUsn, ring.length)] = null;
    }
  }

  private static int slot(long usn, int length) {
    return (int) usn & (length - 1);
  }
}
