package dev.ratchet.store;

import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Sorted rows and keys, of which a {@link LayerMerge} can make a layer. */
interface MergeSource {
  /** The sections of which it has every key. */
  Set<String> sections();

  KeyScan rows(long fromId);

  /** Null if it has none that starts with the first {@code filtered} bytes of {@code from}. */
  @Nullable KeyScan keys(String section, byte[] from, int filtered);
}
