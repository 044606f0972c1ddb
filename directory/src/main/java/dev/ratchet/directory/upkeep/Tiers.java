package dev.ratchet.directory.upkeep;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Says which layers to merge. A layer may grow with all that is newer, so their number grows only
 * with the logarithm of the history, and a server that is behind fetches little that it has.
 */
final class Tiers {
  /** A link carries so much in a fifth of a second. */
  static final long SMALL_BYTES = 24 << 20;

  private static final int NEWER_BYTES_A_BYTE = 3;
  private static final int SMALL_LAYERS_A_MERGE = 4;

  /** Otherwise a quiet directory's oldest layer would never grow old. */
  private static final long MAX_SPAN_SECONDS = Duration.ofDays(1).toSeconds();

  /** Only neighbours of one kind are merged, and none that is {@link Kind#BUSY}. */
  enum Kind {
    FOLDED,
    FOLDING,
    UNFOLDED,
    BUSY
  }

  record Size(long bytes, long firstSeconds, Kind kind) {}

  /** The layers in [from, to). */
  record Run(int from, int to, long bytes) {}

  private Tiers() {}

  /** The runs that are worth merging, the newest first. The layers are given oldest first. */
  static List<Run> due(List<Size> layers) {
    List<Run> runs = new ArrayList<>();
    long newer = 0;
    for (int to = layers.size(), from; to > 0; to = from) {
      Size last = layers.get(to - 1);
      long bytes = last.bytes;
      for (from = to - 1; from > 0; from--) {
        Size next = layers.get(from - 1);
        if (next.kind != last.kind
            || bytes + next.bytes > SMALL_BYTES + newer / NEWER_BYTES_A_BYTE
            || last.firstSeconds - next.firstSeconds > MAX_SPAN_SECONDS) {
          break;
        }
        bytes += next.bytes;
      }
      newer += bytes;
      Run run = balanced(layers, new Run(from, to, bytes));
      if (last.kind != Kind.BUSY
          && run.to - run.from >= (run.bytes < SMALL_BYTES / 2 ? SMALL_LAYERS_A_MERGE : 2)) {
        runs.add(run);
      }
    }
    return runs;
  }

  /** Leaves out a large layer at either end, which would be written again for little gain. */
  private static Run balanced(List<Size> layers, Run run) {
    if (run.to - run.from < 2) {
      return run;
    }
    long first = layers.get(run.from).bytes;
    long last = layers.get(run.to - 1).bytes;
    return 3 * first > 2 * run.bytes
        ? balanced(layers, new Run(run.from + 1, run.to, run.bytes - first))
        : 3 * last > 2 * run.bytes && run.to - run.from > SMALL_LAYERS_A_MERGE
            ? balanced(layers, new Run(run.from, run.to - 1, run.bytes - last))
            : run;
  }
}
