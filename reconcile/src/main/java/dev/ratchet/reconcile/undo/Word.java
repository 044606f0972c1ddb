package dev.ratchet.reconcile.undo;

import dev.ratchet.history.Event;
import dev.ratchet.history.ValueChange;
import dev.ratchet.model.Stamp;
import dev.ratchet.state.change.KeptValues;
import dev.ratchet.state.change.Name;
import org.jspecify.annotations.Nullable;

/**
 * What one change said about one attribute.
 *
 * @param isConcerned whether this undo bears on the change
 * @param givenUp for a rename that counts and deletes its old name's values, the name that the
 *     entry would have had without the void changes
 */
record Word(
    Event event, ValueChange change, boolean isVoid, boolean isConcerned, @Nullable Name givenUp) {
  /** An add is what its entry's values go back to, if it stays at all, but for its keys. */
  boolean counts() {
    return !isVoid
        || (event.kind() == Event.Kind.ADD && !change.attribute().equals(KeptValues.KEYS));
  }

  boolean isOfUndo() {
    return UndoSpan.isOfUndo(event);
  }

  /** The stamp by which it merges. */
  Stamp place() {
    return change.detail() instanceof ValueChange.Detail detail
            && detail.place() instanceof Stamp own
        ? own
        : event.stamp();
  }
}
