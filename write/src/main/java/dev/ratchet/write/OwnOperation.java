package dev.ratchet.write;

import dev.ratchet.directory.entry.Entry;
import dev.ratchet.model.Write;
import dev.ratchet.state.change.Edit;
import dev.ratchet.state.change.Op;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A change that the server makes of its own accord, from operations that it has worked out. */
record OwnOperation(Entry target, List<Op> ops) implements WriteOperation {
  @Override
  public Plan plan(@Nullable Entry current, @Nullable PendingEntry pending) {
    return new Plan(current, List.of(), List.of(), 0);
  }

  @Override
  public List<Op> ops(List<Edit> edits, Write.Draft draft, long number) {
    return ops;
  }
}
