package dev.ratchet.model;

import java.util.function.LongPredicate;

/** A request that waits for a session token to be shown. */
public interface SessionWaiter {
  /** Called exactly once, on the replica's thread; false means busy (51). */
  void finish(boolean covered);

  /**
   * Whether a waiting answer may show anything of the change with that USN. It is asked on the
   * replica's thread, about a write that may turn out never to have counted.
   */
  default boolean restsOn(long usn) {
    return true;
  }

  static SessionWaiter restingOn(LongPredicate changes, SessionWaiter waiter) {
    return new SessionWaiter() {
      @Override
      public void finish(boolean covered) {
        waiter.finish(covered);
      }

      @Override
      public boolean restsOn(long usn) {
        return changes.test(usn);
      }
    };
  }
}
