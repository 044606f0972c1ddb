package dev.ratchet.archive.restore;

import dev.ratchet.model.Change;
import dev.ratchet.model.RunId;
import dev.ratchet.replication.identity.ClusterClock;
import dev.ratchet.state.change.Payload;
import dev.ratchet.state.change.PlainOp;
import dev.ratchet.state.change.Provenance;
import java.util.HashSet;
import java.util.Set;

/**
 * Parts changes, which come with each cause before its effects, into those before a moment and the
 * rest. A write counts by the latest date that it or any write before it has, so no cause is left
 * out because its server's clock was ahead.
 */
final class Cut {
  private final long untilMillis;
  private final Set<RunId> ended = new HashSet<>();
  private final PlainOp scratch = new PlainOp();
  private boolean misdated;

  Cut(long untilMillis) {
    this.untilMillis = untilMillis;
  }

  /** For each change in turn. All were saved by {@code savedMillis}. */
  boolean keeps(Change change, long savedMillis) {
    // The core's own records may be dated by a clock that nobody has checked.
    if (!change.control() && !ended.contains(change.origin())) {
      long date =
          change.stamp().timeMillis()
              + (Payload.provenance(change.payload(), scratch) instanceof Provenance known
                  ? known.leadMillis()
                  : 0);
      if (date >= untilMillis) {
        ended.add(change.origin());
        misdated |= date > savedMillis + ClusterClock.TOLERANCE_MILLIS;
      }
    }
    return !ended.contains(change.origin());
  }

  /** Whether it has left out a write whose date lies after its own saving. */
  boolean metWrongDates() {
    return misdated;
  }
}
