package dev.ratchet.replication.port;

import dev.ratchet.model.Change;
import java.util.List;

/** The entries, as the core sees them. */
public interface Store {
  /**
   * The last USN that a read begun now would see, even before {@code Replica.applied} has told of
   * it. It is never past the journal's end. Safe on any thread.
   */
  long appliedUsn();

  /** The applied USN that a crash now would leave. Must be cheap. */
  long durableUsn();

  /**
   * Tells the write checks of a change that entered the unapplied tail. It is called for every
   * change, in order, from some point on; all before that point is applied before the first check.
   */
  void journaled(long usn, Change change);

  /**
   * Applies consecutive changes in the background, in the order of the calls, and then posts {@code
   * Replica.applied} with the last one's USN. At most two calls are outstanding.
   */
  void apply(long firstUsn, List<Change> changes);
}
