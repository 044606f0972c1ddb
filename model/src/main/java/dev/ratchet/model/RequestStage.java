package dev.ratchet.model;

/** Where a client's request spends its time, roughly in the order in which it gets there. */
public enum RequestStage {
  /** In its socket, or with its network thread, which is serving others. */
  NETWORK_QUEUE,
  /** Behind requests of its own connection. */
  EARLIER_REQUESTS,
  /** Until this server shows what its session has seen. */
  SESSION,
  /** Until this server holds its read lease. */
  LEASE,
  DISK_QUEUE,
  DISK,
  SEARCH_QUEUE,
  /** A thread has it. That includes the thread's waits for a core and for a rare page. */
  WORK,
  /** Until the client has read a search's earlier entries. */
  CLIENT,
  /** The check or the hashing of a password, with the wait for a thread. */
  HASHING,
  /** At the server that makes conditional writes, or with the voters that confirm them. */
  OWNER,
  /** Until the replica's thread has stamped it. */
  WRITE_QUEUE,
  JOURNAL_SYNC,
  WITNESS,
  SECOND_SITE,
  APPLYING,
  /** Until the rest of the site shows what it wrote or read. */
  SITE_ROUND
}
