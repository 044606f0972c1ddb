package dev.ratchet.reconcile.undo;

import dev.ratchet.history.ValueChange;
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
  private final boolean foundNone;

  /** The found values that an earlier change has written, and none has removed. */
  private final Set<ByteBuffer> standing = new HashSet<>();

  private final Set<ByteBuffer> gone = new HashSet<>();

  FoundValues(ValueChange authorsFirst) {
    found = AttributePast.keys(authorsFirst.before());
    foundNone = found.isEmpty() && authorsFirst.form() == ValueChange.Form.REPLACED;
  }

  /** Takes the next change in the order of stamps, unless it is such a rival. */
  boolean take(ValueChange change) {
    Set<ByteBuffer> before = AttributePast.keys(change.before());
    if ((change.form() == ValueChange.Form.REPLACED && !before.containsAll(standing))
        || ((foundNone || !standing.isEmpty()) && !Collections.disjoint(before, gone))) {
      return false;
    }
    Set<ByteBuffer> after = AttributePast.keys(change.after());
    gone.addAll(before);
    gone.removeAll(after);
    standing.removeAll(before);
    after.retainAll(found);
    standing.addAll(after);
    return true;
  }
}
