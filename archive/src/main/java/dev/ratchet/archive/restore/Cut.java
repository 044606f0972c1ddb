package dev.ratchet.archive.restore;

import static dev.ratchet.replication.identity.ClusterClock.TOLERANCE_MILLIS;

import dev.ratchet.model.Change;
import dev.ratchet.model.RunId;
import dev.ratchet.replication.record.PackedChanges;
import dev.ratchet.state.change.Payload;
import dev.ratchet.state.change.PlainOp;
import dev.ratchet.state.change.Provenance;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Parts changes, which come with each cause before its effects, into a moment and the rest. The
 * moment has each run's writes up to the first that is dated at or after it, or that has seen a
 * write which is left out. It throws where the dates cannot tell.
 */
final class Cut {
  private final long untilMillis;
  private final Consumer<Change> leftOut;
  private final Set<RunId> ended = new HashSet<>();

  /** The core's records that belong to the moment only if a write of their run follows. */
  private final Map<RunId, List<Change>> waiting = new HashMap<>();

  private final Repeat misdated;
  private final PlainOp scratch = new PlainOp();

  /** Of the writes that are left out. */
  private long leastDate = Long.MAX_VALUE;

  private long latestDate;
  private long leastUsn = Long.MAX_VALUE;

  Cut(long untilMillis, Consumer<Change> leftOut) {
    this.untilMillis = untilMillis;
    this.leftOut = leftOut;
    misdated = new Repeat(untilMillis);
  }

  /**
   * What the next block adds to the moment.
   *
   * @param savedMillis all its changes were saved by then
   * @param late whether every write that was saved before the moment has come already
   */
  @Nullable PackedChanges kept(PackedChanges block, long savedMillis, boolean late)
      throws IOException {
    if (untilMillis == Plan.END) {
      return block;
    }
    List<Change> all = block.changes();
    List<Change> kept = new ArrayList<>();
    for (Change change : all) {
      RunId run = change.origin();
      if (!change.control()) {
        if (keeps(change, savedMillis, late)) {
          kept.addAll(Objects.requireNonNullElse(waiting.remove(run), List.of()));
          kept.add(change);
        } else {
          leaveOut(change);
        }
      } else if (!ended.contains(run)) {
        // A record may be dated by a clock that nobody has checked, so it ends no run.
        boolean before = !late && Math.min(savedMillis, change.stamp().timeMillis()) < untilMillis;
        (before && !waiting.containsKey(run)
                ? kept
                : waiting.computeIfAbsent(run, _ -> new ArrayList<>()))
            .add(change);
      }
    }
    return kept.equals(all) ? block : kept.isEmpty() ? null : PackedChanges.of(kept);
  }

  private boolean keeps(Change write, long savedMillis, boolean late) throws IOException {
    long date = write.stamp().timeMillis();
    long lead =
        Payload.provenance(write.payload(), scratch) instanceof Provenance known
            ? known.leadMillis()
            : 0;
    long seen = date + lead;
    boolean followsLeftOut = seen >= untilMillis && seen <= latestDate;
    if (followsLeftOut && date <= untilMillis && lead > TOLERANCE_MILLIS) {
      throw Repeat.refusal(seen, date);
    } else if (late || followsLeftOut || ended.contains(write.origin())) {
      return false;
    } else if (date > savedMillis + TOLERANCE_MILLIS) {
      misdated.shown(date, savedMillis);
      if (savedMillis >= untilMillis) {
        throw new IOException(
            "a clock that was ahead has dated a write %s, which may have been saved before that time or after; a moment from --until %s on has it"
                .formatted(Plan.time(date), Plan.time(savedMillis + 1)));
      }
      date = savedMillis;
    }
    // A date from a clock that was ahead hides what else its server had seen. A cause has a lower
    // USN.
    if (date < untilMillis
        && seen >= untilMillis
        && leastUsn < write.originUsn()
        && leastDate <= date + TOLERANCE_MILLIS) {
      throw new IOException(
          "the cluster's clock had been ahead, so the writes of %s and %s have no known order; choose a time that is not between them"
              .formatted(Plan.time(date), Plan.time(leastDate)));
    }
    return date < untilMillis;
  }

  private void leaveOut(Change write) {
    ended.add(write.origin());
    waiting.remove(write.origin());
    leastDate = Math.min(leastDate, write.stamp().timeMillis());
    latestDate = Math.max(latestDate, write.stamp().timeMillis());
    leastUsn = Math.min(leastUsn, write.originUsn());
    leftOut.accept(write);
  }
}
