package dev.ratchet.replication.port;

import dev.ratchet.model.Cell;
import dev.ratchet.model.Change;
import dev.ratchet.model.ChangeBlock;
import dev.ratchet.replication.record.Mount;
import java.util.List;
import java.util.function.LongPredicate;

/** The entries, as the core sees them. */
public interface Store {
  /**
   * The last USN that any read may have seen: that of the batch being written, or else the last one
   * applied. Entries that one read has seen, every later one sees. Safe on any thread.
   */
  long seenUsn();

  /** The applied USN that a crash now would leave. Must be cheap. */
  long durableUsn();

  /**
   * Tells the write checks of a change that entered the unapplied tail. They hear of every change,
   * in order, from some point on; all before that point is applied before the first check.
   */
  void journaled(long usn, Change change);

  /** The same for all changes up to a USN, which were mounted, so checks must wait. */
  void journaledInBulk(long lastUsn);

  /** What a client's change writes with its own stamp, in the entries that are asked for. */
  List<Cell> cellsOf(Change change, LongPredicate entries);

  /**
   * Applies consecutive changes in the background, in the order of the calls, and then posts {@code
   * Replica.applied} with the last one's USN. At most two calls are outstanding.
   */
  void apply(long firstUsn, List<Change> changes);

  /**
   * Applies part of a large backlog, in order with all other calls, which wait for it. The store
   * may hold blocks back until it has enough of them. It posts {@code Replica.applied} whenever it
   * has got further.
   */
  void applyBulk(long firstUsn, ChangeBlock block);

  /** No more blocks follow for now, so the store must apply all that it holds back. */
  void endBulk();

  /** The weight of the blocks that may be unapplied. It is more than the store holds back. */
  long bulkWindow();

  /** Like {@link #apply}, for fetched layers. Reads and crashes see all of it or none. */
  void mount(long firstUsn, Mount mount);

  Layers layers();
}
