package dev.ratchet.store;

import org.jspecify.annotations.Nullable;

/** Some changes above the base: a memory table or a layer. Rows have this server's USNs. */
interface Level extends MergeSource {

  long lastUsn();

  boolean holds(long id);

  /** One or more states, or {@link Database#NONE}. */
  byte[] row(long id);

  /** Whether a key of the names starts with this number. */
  boolean hasParent(long number);

  /** Among former names, it may miss one that has another name than the bound. */
  byte @Nullable [] lastBefore(String section, byte[] key);

  /** Adds at least the entries that reach both bounds; false if the list passes {@code max}. */
  boolean changedSince(long usn, long seconds, Ids ids, int max);
}
