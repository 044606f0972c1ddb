package dev.ratchet.transfer.storage;

import dev.ratchet.disk.DamagedException;
import dev.ratchet.model.MalformedException;
import dev.ratchet.model.NewerFormatException;
import dev.ratchet.platform.Failures;
import dev.ratchet.store.DamagedStoreException;

/** Tells damaged data from other failures. */
public final class Damage {
  private Damage() {}

  /** Files from a newer Ratchet are kept for it; any others that make no sense are damaged. */
  public static RuntimeException ofUnreadableDisk(MalformedException cause) {
    return cause instanceof NewerFormatException
        ? cause
        : new DamagedException(Failures.describe(cause), cause);
  }

  public static boolean isDamage(Throwable failure) {
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      if (cause instanceof DamagedException || cause instanceof DamagedStoreException) {
        return true;
      }
    }
    return false;
  }
}
