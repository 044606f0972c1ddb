package dev.ratchet.replication.port;

/**
 * What a machine knows of the ticket on a cluster's first disk, or on a restored one. Every
 * snapshot of that disk has the same ticket, and only one may found the cluster or count as
 * restored with it.
 */
public enum Ticket {
  /** Nothing shows that an earlier start has taken it. */
  NEW,

  /** An earlier start at this address has taken it, and has surely not spent it. */
  KEPT,

  /** Another start may have founded the cluster with it, or may yet. */
  VOID
}
