package dev.ratchet.directory.migrate;

import dev.ratchet.directory.published.PublishedState;
import dev.ratchet.model.Change;
import dev.ratchet.state.change.Op;
import dev.ratchet.state.change.Payload;
import java.util.HashSet;
import java.util.Set;

/**
 * Finds the large tree deletes of format 4 that a disk has begun and not ended. Their steps hold by
 * themselves, so one that this disk alone has would delete entries again after their undelete.
 */
public final class OldTreeDeletes {
  private final Set<Long> tops = new HashSet<>();

  public OldTreeDeletes(PublishedState published) {
    published.anomalies().hidden().unended().forEach(hidden -> take(hidden.op()));
  }

  /** The next change of the journal that the store lacks. */
  public void journaled(Change change) {
    if (!change.control()) {
      Payload.decode(change.payload()).forEach(this::take);
    }
  }

  public boolean anyUnfinished() {
    return !tops.isEmpty();
  }

  private void take(Op op) {
    if (op instanceof Op.HideTree hide && !hide.isListed()) {
      tops.add(op.id());
    } else if (op instanceof Op.Delete) {
      tops.remove(op.id());
    }
  }
}
