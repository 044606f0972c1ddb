package dev.ratchet.model;

/** A request that waits for a session token to be shown. */
public interface SessionWaiter {
  /** Called exactly once, on the replica's thread; false means busy (51). */
  void finish(boolean covered);
}
