package dev.ratchet.directory.storage;

import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Some changes above the base: a memory table or a layer. Rows have this server's USNs. */
interface Level {
  /** The sections of which it has every key. */
  Set<String> sections();

  long lastUsn();

  boolean holds(long id);

  /** One or more states, or {@link Database#NONE}. */
  byte[] row(long id);

  KeyScan rows(long fromId);

  /** Whether a key of the names starts with this number. */
  boolean hasParent(long number);

  /** Null if it has none that starts with the first {@code filtered} bytes of {@code from}. */
  @Nullable KeyScan keys(String section, byte[] from, int filtered);

  /** Among former names, it may miss one that has another name than the bound. */
  byte @Nullable [] lastBefore(String section, byte[] key);

  /** Adds at least the entries that reach both bounds; false if the list passes {@code max}. */
  boolean changedSince(long usn, long seconds, Ids ids, int max);
}
