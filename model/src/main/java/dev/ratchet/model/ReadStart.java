package dev.ratchet.model;

/**
 * A moment before a request reads anything.
 *
 * @param commonUsn the {@link ReplicaHandle#commonUsn} of that moment
 */
public record ReadStart(PassedWrites passedSince, long commonUsn, DoubtedEntries doubted) {
  public ReadStart(PassedWrites passedSince, long commonUsn) {
    this(passedSince, commonUsn, DoubtedEntries.NONE);
  }

  /** Whether a read must be checked even if all that it shows is common. */
  public boolean hasDoubts() {
    return !passedSince.isEmpty() || !doubted.isEmpty();
  }
}
