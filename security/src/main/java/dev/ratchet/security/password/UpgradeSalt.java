package dev.ratchet.security.password;

import dev.ratchet.model.Sha256;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.Arrays;

/**
 * The salt of a hash that replaces a fast one. Half is random, and half is a digest of that and of
 * the <i>origin</i>, which says whose password it is and which. So the hash can be recognised
 * whatever is written beside it later. No origin may depend on the password or on its fast hash,
 * since the salt would then be a quick test for guesses.
 */
public final class UpgradeSalt {
  public static final int RANDOM_BYTES = 8;

  private UpgradeSalt() {}

  public static byte[] of(byte[] random, byte[] origin) {
    MessageDigest digest = Sha256.newDigest();
    digest.update(random);
    return ByteBuffer.allocate(2 * RANDOM_BYTES)
        .put(random)
        .put(digest.digest(origin), 0, RANDOM_BYTES)
        .array();
  }

  /** Whether a stored password has a salt of that origin. */
  public static boolean isIn(byte[] stored, byte[] origin) {
    return StoredPassword.parse(stored) instanceof Argon2 hash
        && Arrays.equals(hash.salt(), of(Arrays.copyOf(hash.salt(), RANDOM_BYTES), origin));
  }
}
