package dev.ratchet.reconcile.undo;

import dev.ratchet.history.Event;
import dev.ratchet.model.RunId;
import dev.ratchet.model.Stamp;
import java.util.List;

/**
 * One entry's events, oldest first and with each attribute's present name.
 *
 * @param gapEndMillis the end of the last gap among or after them, or 0
 */
record EntryEvents(List<Event> all, VoidChanges voids, long gapEndMillis) {
  static boolean precedes(Stamp stamp, long sinceMillis) {
    return stamp.timeMillis() < sinceMillis || stamp.origin().equals(RunId.IMPORT);
  }

  boolean isVoid(Event event) {
    return voids.test(event);
  }

  boolean mayLackChangesAfter(Event event) {
    return gapEndMillis >= event.stamp().timeMillis();
  }
}
