package dev.ratchet.bench.result;

import java.util.List;

/** The things that are timed apart. */
public enum Kind {
  LOOKUP("lookups"),
  SIGN_IN("sign-ins"),
  WRITE("writes"),

  // Parts of the writes. Each is of one of five sorts, and may also be a session's first job on a
  // server, which has to wait until that server shows what the session saw on the last.
  RESET("  resets"),
  RESET_IN_CLEAR("  resets in clear"),
  GROUP_EDIT("  group edits"),
  ADD("  adds"),
  DELETE("  deletes"),
  WRITE_AFTER_MOVE("  after a move"),

  /** From a password reset until another server accepts the new password. */
  RESET_IN_FORCE("in-force"),

  /** How late the generator began a job for which it had a session. No server causes this. */
  GENERATOR_LAG("generator lag"),

  /**
   * How long a job was due while all sessions were busy. Most jobs do not wait, and are not here.
   */
  SESSION_WAIT("session waits"),

  /** A TCP handshake, which the server's kernel answers by itself: the floor of each request. */
  ROUND_TRIP("bare round trip");

  /** Those that come at a steady rate, and make up a timeline. */
  static final List<Kind> MAIN = List.of(LOOKUP, SIGN_IN, WRITE, RESET_IN_FORCE, GENERATOR_LAG);

  private final String label;

  Kind(String label) {
    this.label = label;
  }

  /** For JSON. */
  public String key() {
    return label.strip().replaceAll("[- ]", "_");
  }

  public String label() {
    return label;
  }
}
