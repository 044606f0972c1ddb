package dev.ratchet.bench.history;

/**
 * One request of a session, and its answer.
 *
 * @param micros since the epoch: when a write was sent, or when a read was answered
 */
public record Event(long session, Key key, Type type, long value, long micros) {
  /** A read, or what became of a write. */
  public enum Type {
    READ,
    SAVED,
    REFUSED,
    UNKNOWN
  }
}
