package dev.ratchet.directory.entry;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ratchet.directory.published.PublishedState;
import dev.ratchet.schema.Dn;
import dev.ratchet.state.change.Removals;
import dev.ratchet.store.CachedStore;
import dev.ratchet.store.Keys;
import java.util.Arrays;

/**
 * The keys of member values that hold a DN as text. Under format 2 a rename or a delete vacated a
 * DN, which ended the earlier texts that its server had not seen. Those stay ended.
 */
public final class MemberTexts {

  private MemberTexts() {}

  public static byte[] key(Dn dn) {
    return dn.normalized().getBytes(UTF_8);
  }

  /** The highest version at which the DN with this {@link #key} was given up, or -1. */
  public static long vacated(PublishedState published, byte[] key) {
    long version = vacated(published.store(), key);
    // The base is never renamed.
    int end = key.length - published.identity().base().normalized().length() - 1;
    for (int at = 0; at < end; at++) {
      if (key[at] == ',') {
        byte[] below = Arrays.copyOfRange(key, at, key.length);
        version = Math.max(version, vacated(published.store(), below));
      }
    }
    return version;
  }

  private static long vacated(CachedStore store, byte[] key) {
    long[] versions = store.term(Keys.term(Keys.VACATED_INDEX, Keys.number(Removals.hash(key))));
    return versions.length == 0 ? -1 : versions[versions.length - 1];
  }
}
