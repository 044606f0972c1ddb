package dev.ratchet.model;

/**
 * The versions of what servers replicate and say to each other. A cluster stays at a format until
 * all its servers can read the next one, and then moves on for good.
 */
public final class Format {
  /** What 0.1.0 to 0.3.0 read. */
  public static final int FIRST = 1;

  /** The newest that 0.4.0 reads. */
  public static final int SECOND = 2;

  /** The newest that 0.5.0 reads. */
  public static final int THIRD = 3;

  /** The newest that 0.6.0 reads. */
  public static final int FOURTH = 4;

  /** The newest that 0.7.0 reads. */
  public static final int FIFTH = 5;

  /** The newest that 0.8.0 reads. */
  public static final int SIXTH = 6;

  public static final int SEVENTH = 7;

  /**
   * Older data is still read, but nothing older is written, and a peer that cannot read this format
   * is refused. An older disk rises to it at its gate.
   */
  public static final int OLDEST_SPOKEN = SIXTH;

  public static final int NEWEST = SEVENTH;

  private Format() {}
}
