package dev.ratchet.peer;

/** What one server may ask another outside replication. The order is part of the wire format. */
public enum Topic {
  PASSWORD_CHECK,
  /** Only 0.7.0 asks, and goes on without an answer. */
  POPULAR_ENTRIES,
  CLOCK,
  HISTORY_SUPPLY,
  HISTORY_QUERY,
  FOUNDING,
  /** From format 6: whether the server is ready, and neither full nor slow. */
  TAKES_CLIENTS,
  /** From format 6. */
  CHANGE_LOG
}
