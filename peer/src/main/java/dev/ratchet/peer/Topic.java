package dev.ratchet.peer;

/** What one server may ask another outside replication. The order is part of the wire format. */
public enum Topic {
  PASSWORD_CHECK,
  /** Nobody asks it. It keeps its place in the order. */
  POPULAR_ENTRIES,
  CLOCK,
  HISTORY_SUPPLY,
  HISTORY_QUERY,
  FOUNDING,
  /** Whether the server is ready, and neither full nor slow. */
  TAKES_CLIENTS,
  CHANGE_LOG
}
