package dev.ratchet.directory.recycle;

import dev.ratchet.model.Format;
import dev.ratchet.state.change.Op;
import java.util.List;

/** Undeletes as the servers of a format wrote them. */
public final class OldUndeletes {
  private OldUndeletes() {}

  /** Format 4 gave the entry its own name as if it were a new one. */
  public static List<Op> of(Tombstone kept, int format) {
    return kept.undeletion(kept.name()).stream()
        .map(op ->
            format < Format.FIFTH && op instanceof Op.Rename ? kept.renaming(kept.name()) : op)
        .toList();
  }
}
