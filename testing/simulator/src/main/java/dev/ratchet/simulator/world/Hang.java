package dev.ratchet.simulator.world;

/** Where a machine's disk can hang, while its process and its network go on. */
public enum Hang {
  /** Before the first byte of a fetch is stored. */
  FETCH_WRITE,
  /** After the last one. */
  FETCH_SYNC,
  /** As the store readies fetched layers. */
  READYING,
  /** As it seals its layers for a peer. */
  SEAL,
  /** As it reads them for a peer. */
  UPLOAD,
  JOURNAL;

  /** What hangs looks this often whether it may go on. */
  static final long LOOK = 100 * Scheduler.MILLISECOND;
}
