package dev.ratchet.simulator.world;

import dev.ratchet.model.Change;
import dev.ratchet.replication.record.Control;
import org.jspecify.annotations.Nullable;

/**
 * What the simulator knows about one change.
 *
 * @param causes the indexes of what its origin journaled since, and including, its previous change
 * @param edit null for a change of the core's own
 */
public record Fact(int index, Change change, IndexRanges causes, @Nullable SimEdit edit) {
  @Override
  public String toString() {
    Object content = edit != null ? edit : Control.decode(change.payload());
    return change.origin().toString().substring(0, 6) + ":" + change.originUsn() + " " + content;
  }
}
