package dev.ratchet.store;

/** Keys in ascending order, and the one at which their reading stands. See {@link MergedRuns}. */
public abstract class SortedRun {
  private byte[] bytes = Database.NONE;
  private int start;
  private int end;

  /** Moves to the next key and calls {@link #standAt}, or returns false at the end. */
  protected abstract boolean advance();

  /** The key's bytes must never change. */
  protected final void standAt(byte[] keyBytes, int keyStart, int keyEnd) {
    bytes = keyBytes;
    start = keyStart;
    end = keyEnd;
  }

  /** The array in which the key lies. */
  public final byte[] bytes() {
    return bytes;
  }

  public final int keyStart() {
    return start;
  }

  public final int keyEnd() {
    return end;
  }
}
