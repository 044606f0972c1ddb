package dev.ratchet.store;

import dev.ratchet.model.RunId;
import dev.ratchet.state.AttributeState;
import dev.ratchet.state.EntryState;
import dev.ratchet.state.StateCodec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;

/**
 * Takes out of a layer the values that newer layers beat, and the keys of the entries that they
 * delete, so that a server that is behind does not fetch them. Together with those layers the
 * result holds the same states, so it must never be read, kept or offered without them.
 *
 * <p>A receiver may have those layers' changes already. A group's members lie outside its row, so
 * they can then change by a layer from which that row has been taken.
 */
public final class Strip {
  public static final Strip NONE = new Strip(List.of());

  private static final int SAMPLED_ROWS = 1024;

  /** Writing a layer again is worth it for one byte in so many. */
  private static final int BYTES_A_SAVED_BYTE = 32;

  private final List<Layer> newer;

  Strip(List<Layer> newer) {
    this.newer = newer;
  }

  /**
   * For a run of layers, and listed ones that are later. It passes over those that repeat a change
   * of the run: a change that gave way to its own copy would be lost where only the run is kept.
   */
  public static Strip of(List<Layer> run, List<Layer> later) {
    Map<RunId, Long> ends = new HashMap<>();
    run.forEach(layer ->
        layer.head().spans().forEach(span -> ends.merge(span.origin(), span.lastUsn(), Math::max)));
    return new Strip(
        later.stream()
            .filter(layer ->
                layer.head().spans().stream()
                    .allMatch(span -> span.previousUsn() >= ends.getOrDefault(span.origin(), 0L)))
            .toList());
  }

  /** Judges by rows that are spread evenly over each layer. */
  public boolean isWorthwhileFor(List<Layer> layers) {
    long rows = layers.stream().mapToLong(Layer::rowCount).sum();
    long bytes = 0;
    long saved = 0;
    for (Layer layer : newer.isEmpty() ? List.<Layer>of() : layers) {
      long[] sample = layer.everyNthId(1 + rows / SAMPLED_ROWS);
      Levels own = new Levels(List.of(layer), Sections.FIXED);
      long[] settled =
          new Ids()
              .addAll(own.among(sample, EntryEvent.KEYLESS))
              .addAll(own.and(newer).among(sample, EntryEvent.UNDELETED))
              .sorted();
      LaterStates states = laterStates();
      for (long id : sample) {
        byte[] row = layer.row(id);
        byte[] later = states.of(id);
        bytes += row.length;
        // An entry's keys take about as much room as its row.
        saved +=
            deletes(row, later) && !Ids.contains(settled, id)
                ? row.length
                : row.length - without(row, later).length;
      }
    }
    return saved * BYTES_A_SAVED_BYTE > bytes;
  }

  /** Gives what the newer layers have for each of some ascending IDs, as one state or none. */
  interface LaterStates {
    byte[] of(long id);
  }

  LaterStates laterStates() {
    Queue<RowFinder> ahead = new PriorityQueue<>(Comparator.comparingLong(RowFinder::at));
    newer.forEach(layer -> ahead.add(new RowFinder(layer)));
    List<RowFinder> moved = new ArrayList<>();
    return id -> {
      byte[] later = Database.NONE;
      while (ahead.peek() instanceof RowFinder finder && finder.at() <= id) {
        moved.add(ahead.remove());
        if (finder.moveTo(id)) {
          byte[] row = finder.row().value();
          later = later.length == 0 ? row : StateCodec.fold(later, row);
        }
      }
      ahead.addAll(moved);
      moved.clear();
      return later;
    };
  }

  long[] undeletedLater() {
    return new Levels(newer, Sections.FIXED).entries(EntryEvent.UNDELETED);
  }

  /** Whether it takes the later state to make the row's entry a deleted one. */
  static boolean deletes(byte[] row, byte[] later) {
    return later.length > 0
        && StateCodec.isDeleted(later)
        && !StateCodec.isDeleted(row)
        && StateCodec.isDeleted(StateCodec.fold(row, later));
  }

  /**
   * What is left of one encoded state, or {@link Database#NONE}. A mount works out names, conflicts
   * and undeletes from the rows, so those with any stay whole.
   */
  static byte[] without(byte[] row, byte[] later) {
    if (later.length == 0) {
      return row;
    }
    EntryState state = StateCodec.decode(row);
    if (!state.isFragment()
        || state.name() != null
        || state.carriesMark()
        || !state.deletions().isEmpty()) {
      return row;
    }
    byte[] both = StateCodec.fold(row, later);
    if (Arrays.equals(both, later)) {
      return Database.NONE;
    }
    EntryState winner = StateCodec.decode(later);
    if (!state
        .attributes()
        .removeIf(held -> winner.attribute(held.name()) instanceof AttributeState.Whole)) {
      return row;
    }
    // That was only a guess. The conflict rules say whether anything was lost.
    byte[] rest = StateCodec.encode(state);
    return Arrays.equals(StateCodec.fold(rest, later), both) ? rest : row;
  }
}
