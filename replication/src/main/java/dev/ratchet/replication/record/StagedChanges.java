package dev.ratchet.replication.record;

import dev.ratchet.model.Change;
import dev.ratchet.model.ChangeBlock;
import java.util.List;

/** Stands in a stream for a {@link BacklogRound} that the puller has staged, and so has already. */
public record StagedChanges(List<Position> heads) implements ChangeBlock {
  @Override
  public int count() {
    return 0;
  }

  @Override
  public int weight() {
    return 0;
  }

  @Override
  public List<Change> changes() {
    return List.of();
  }
}
