package dev.ratchet.state;

import dev.ratchet.model.Stamp;

/**
 * One delete of an entry, which holds until an undelete names its stamp.
 *
 * @param author the ID of the entry that made it, until it is cancelled
 */
public record Deletion(Stamp stamp, long author, boolean cancelled) {
  /**
   * Under format 4 it goes with the deletion that all entries of a hidden tree share, and says
   * which change carried it out here.
   */
  static Deletion step(Stamp change, long author) {
    return new Deletion(
        new Stamp(0, change.timeMillis(), change.origin(), change.originUsn()), author, false);
  }

  public boolean isStep() {
    return stamp.version() == 0;
  }
}
