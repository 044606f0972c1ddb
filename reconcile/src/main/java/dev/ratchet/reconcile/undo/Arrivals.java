package dev.ratchet.reconcile.undo;

import dev.ratchet.history.Event;
import dev.ratchet.history.History;
import dev.ratchet.history.MissingEvents;
import dev.ratchet.model.RunId;
import java.util.Map;
import java.util.function.Consumer;

/** Follows the changes that reach the history while an undo runs. For the thread of the run. */
final class Arrivals {
  /** The history records nothing while it is read. */
  private static final int CHANGES_AT_ONCE = 4096;

  private final History history;
  private Map<RunId, Long> seen;

  Arrivals(History history) {
    this.history = history;
    seen = history.store().heads();
  }

  /** Visits the events since the last call. False if the history lacks some. */
  boolean forEachNew(Consumer<Event> visitor) {
    history.catchUp();
    Map<RunId, Long> before = seen;
    seen = history.store().heads();
    try {
      seen.forEach((run, head) -> {
        for (long usn = before.getOrDefault(run, 0L); usn < head; usn += CHANGES_AT_ONCE) {
          history
              .store()
              .read(
                  run,
                  usn,
                  Math.min(head, usn + CHANGES_AT_ONCE),
                  event -> {
                    visitor.accept(event);
                    return true;
                  });
        }
      });
      return true;
    } catch (MissingEvents lacking) {
      return false;
    }
  }
}
