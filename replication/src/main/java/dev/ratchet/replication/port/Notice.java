package dev.ratchet.replication.port;

/** The kinds of event that a replica reports. */
public enum Notice {
  STARTED,
  /** A new invocation ID, and why. */
  REIDENTIFIED,
  POOLS_DROPPED,
  CATCHING_UP,
  /** Changes of this server's earlier runs that its disk had lost are back. */
  FETCHED_BACK,
  WAITING,
  SERVING,
  WITNESSES,
  VOTERS,
  POOL_CLAIMED,
  RESEEDING,
  TRIMMED,
  OPERATOR,
  /** Something that needs a person, such as a gap in a peer's stream. */
  ALARM
}
