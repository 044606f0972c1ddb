package dev.ratchet.reconcile.undo;

import dev.ratchet.history.ValueChange;
import dev.ratchet.model.Stamp;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.HashSet;
import java.util.Set;

/**
 * Follows the earlier changes of one attribute to the values that the author found. A rival of the
 * write that gave those may have lost the merge although its stamp is later, since an edit can have
 * a lower version than its change. The history does not say, so the author's server is believed.
 */
final class FoundValues {
  private final Set<ByteBuffer> found;

  /** Whether the author found no others. */
  private final boolean foundAll;

  /** The found values that an earlier change has written, and none has removed. */
  private final Set<ByteBuffer> standing = new HashSet<>();

  private final Set<ByteBuffer> gone = new HashSet<>();
  private final Set<ByteBuffer> goneByReplace = new HashSet<>();
  private final Set<Stamp> counting = new HashSet<>();

  FoundValues(ValueChange authorsFirst) {
    found = AttributePast.keys(authorsFirst.before());
    foundAll = authorsFirst.form() == ValueChange.Form.REPLACED;
  }

  /**
   * Takes the next change in the order of stamps. If one of two rivals is a replace, either may
   * have lost, so no change up to there counts. Two edits merge value by value.
   */
  void follow(Stamp stamp, ValueChange change) {
    Set<ByteBuffer> before = AttributePast.keys(change.before());
    Set<ByteBuffer> after = AttributePast.keys(change.after());
    boolean replaces = change.form() == ValueChange.Form.REPLACED;
    boolean gaveFound = replaces && foundAll && after.equals(found);
    if (!gaveFound && isRival(before, replaces)) {
      if (replaces || !Collections.disjoint(before, goneByReplace)) {
        counting.clear();
      }
      return;
    }
    counting.add(stamp);
    gone.addAll(before);
    gone.removeAll(after);
    if (replaces) {
      goneByReplace.addAll(before);
    }
    goneByReplace.removeAll(after);
    standing.removeAll(before);
    after.retainAll(found);
    standing.addAll(after);
  }

  private boolean isRival(Set<ByteBuffer> before, boolean replaces) {
    boolean foundNone = foundAll && found.isEmpty();
    return (replaces && !before.containsAll(standing))
        || ((foundNone || !standing.isEmpty()) && !Collections.disjoint(before, gone));
  }

  /** After the last change: whether that one is to be replayed. */
  boolean counts(Stamp stamp) {
    return counting.contains(stamp);
  }
}
