package dev.ratchet.state.change;

import dev.ratchet.model.ByteWriter;
import dev.ratchet.model.RunId;
import dev.ratchet.model.Sha256;
import java.nio.ByteBuffer;
import java.util.UUID;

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

  /** How a stored DN value begins the RDN that holds an entry's key. */
  public static final String RDN_TYPE = "ratchet-entry=";

  /** Set in every key of {@link #created}, and in none of {@link #copied}. */
  private static final long CREATED_BIT = 1L << 32;

  private static final long COPIED_BIT = 1L << 62;

  private EntryId() {}

  /**
   * The key of an entry created by {@code run} under a number from its pool. The number is unique
   * by itself; the run's bits keep two entries apart even if that promise were ever broken.
   */
  public static long created(RunId run, long rid) {
    return ((run.low() >>> 33) | 1) << 32 | rid;
  }

  /** The key of an entry that brought its entryUUID, and had been added so {@code life} times. */
  public static long copied(UUID uuid, int life) {
    ByteWriter text = new ByteWriter().fixed64(uuid.getMostSignificantBits());
    text.fixed64(uuid.getLeastSignificantBits()).varLong(life);
    long hash = ByteBuffer.wrap(Sha256.newDigest().digest(text.toArray())).getLong();
    return (hash >>> 2 | COPIED_BIT) & ~CREATED_BIT;
  }

  /**
   * A new entry's UUID, of version 8 (RFC 9562): the run's random bits, with the USN added to the
   * last of them.
   */
  public static UUID uuid(RunId run, long usn) {
    return new UUID(
        (run.high() & ~0xF000L) | 0x8000L, ((run.low() + usn) & (-1L >>> 2)) | Long.MIN_VALUE);
  }

  public static boolean isImported(long id) {
    return id < CREATED_BIT;
  }

  public static boolean isCopied(long id) {
    return (id & (COPIED_BIT | CREATED_BIT)) == COPIED_BIT;
  }

  /**
   * Whether the entry came from another directory, which may have been another Ratchet cluster. One
   * that was added here has a UUID of version 8, while other servers use the versions 1 and 4.
   */
  public static boolean isFromElsewhere(long id, UUID uuid) {
    return id != LOST_AND_FOUND && (isImported(id) || uuid.version() != 8);
  }
}
