package dev.ratchet.bench.history;

/**
 * How a server came back.
 *
 * @param seconds until it saved a write
 * @param idBefore the invocation ID of the server, or of the one it was cloned from; empty if
 *     unknown
 * @param stale whether its first answer lacked a write that it had saved earlier
 */
public record Rejoin(
    String server, Cause cause, double seconds, String idBefore, String idAfter, boolean stale) {
  /** What was done to the server. */
  public enum Cause {
    REVERT,
    CLONE,
    RESTART
  }
}
