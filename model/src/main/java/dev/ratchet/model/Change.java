package dev.ratchet.model;

/**
 * One write, named for ever by its stamp's (origin, originUsn).
 *
 * @param previousUsn the USN of the origin's previous change, or 0 for its first
 * @param control true for a record of the replication core, which the directory skips
 * @param payload never modified once the change exists
 */
public record Change(Stamp stamp, long previousUsn, boolean control, byte[] payload) {
  private static final int TYPICAL_HEADER_BYTES = 16;

  public RunId origin() {
    return stamp.origin();
  }

  public long originUsn() {
    return stamp.originUsn();
  }

  /** The size that budgets and batch limits count. */
  public int weight() {
    return payload.length + TYPICAL_HEADER_BYTES;
  }
}
