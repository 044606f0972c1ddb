package dev.ratchet.model;

import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The plain writes that conditional ones pass unseen from some moment on. Such a write never
 * counted, so no answer may show it. Each moment links only to the next, so a write is remembered
 * for exactly as long as a request from before is open. Safe for any thread, if only one adds.
 */
public final class PassedWrites {
  private record Passed(long usn, long untilUsn, PassedWrites later) {}

  private volatile @Nullable Passed first;

  /**
   * For the latest moment only. Gives the next one.
   *
   * @param untilUsn the store does not show the write from here on
   */
  public PassedWrites add(long usn, long untilUsn) {
    PassedWrites later = new PassedWrites();
    first = new Passed(usn, untilUsn, later);
    return later;
  }

  public boolean isEmpty() {
    return first == null;
  }

  /** Whether one of these changes is among them, and may still have shown at that USN. */
  public boolean anyShownAt(long usn, LongPredicate changes) {
    for (Passed each = first; each != null; each = each.later.first) {
      if (usn < each.untilUsn && changes.test(each.usn)) {
        return true;
      }
    }
    return false;
  }
}
