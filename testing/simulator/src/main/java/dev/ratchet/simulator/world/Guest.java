package dev.ratchet.simulator.world;

import dev.ratchet.model.Cell;
import dev.ratchet.model.Change;
import dev.ratchet.replication.Replica;
import java.util.List;
import java.util.function.LongPredicate;

/**
 * A real directory and write path above one process's core. They take the place of {@link
 * SimRequest}s, and cannot be part of a memory snapshot.
 */
public interface Guest {
  /** Before any change is journaled. */
  void begin(Replica core);

  void journaled(long usn, Change change);

  void journaledInBulk(long lastUsn);

  List<Cell> cellsOf(Change change, LongPredicate entries);

  /** The next changes of the journal. At a start, those are all that its store had kept. */
  void apply(List<Change> changes);

  void serve();

  /** In each step, before the core's flush. */
  void turn();

  void end();
}
