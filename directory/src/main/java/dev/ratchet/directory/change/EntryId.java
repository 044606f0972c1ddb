package dev.ratchet.directory.change;

import dev.ratchet.model.RunId;

/**
 * An entry's key: a positive long that is the same on every server and is never used again. It is a
 * quarter of an entryUUID's size once stored, and neighbours in time are neighbours on disk.
 */
public final class EntryId {
  /** The parent of the top entries. It names no entry. */
  public static final long NONE = 0;

  /** The topmost entry of the directory. */
  public static final long BASE = 1;

  /** {@code cn=LostAndFound,BASE}, which is derived and cannot be written. */
  public static final long LOST_AND_FOUND = 2;

  /** {@code cn=config}, the top of the replicated configuration. */
  public static final long CONFIG = 3;

  /** {@code cn=schema}, with the added {@code attributeTypes} and {@code objectClasses}. */
  public static final long SCHEMA = 4;

  /** {@code cn=indexes,cn=config}, with the added indexes as {@code ratchetIndex} values. */
  public static final long INDEXES = 5;

  /** An import numbers its entries from here. */
  public static final long FIRST_IMPORTED = 16;

  private EntryId() {}

  /**
   * The key of an entry created by {@code run} under a number from its pool. The number is unique
   * by itself; the run's bits keep two entries apart even if that promise were ever broken.
   */
  public static long created(RunId run, long rid) {
    return ((run.low() >>> 33) | 1) << 32 | rid;
  }
}
