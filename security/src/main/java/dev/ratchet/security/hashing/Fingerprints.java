package dev.ratchet.security.hashing;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.ratchet.model.Sha256;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The outcomes of slow checks, by a keyed hash of (name, stored value, password). They are only in
 * memory, under a key that dies with the run. A changed password has another stored value, so
 * nothing needs invalidating. Wrong passwords have a table of their own, so that guesses cannot
 * push out the right ones.
 */
final class Fingerprints {
  private static final int MAX_RIGHT = 250_000;
  private static final int MAX_WRONG = 100_000;
  private static final Duration RIGHT_FOR = Duration.ofHours(13);
  private static final Duration WRONG_FOR = Duration.ofHours(1);

  /** 128 bits of a keyed hash. */
  record Fingerprint(long high, long low) {}

  private record Tables(Cache<Fingerprint, Boolean> right, Cache<Fingerprint, Boolean> wrong) {}

  private final byte[] key = Entropy.bytes(32);
  private volatile @Nullable Tables tables;

  /** With the name in it, no account's sign-in is quicker because of another's. */
  Fingerprint of(int name, byte[] stored, byte[] password) {
    MessageDigest hash = Sha256.newDigest();
    hash.update(key);
    hash.update(ByteBuffer.allocate(2 * Integer.BYTES).putInt(name).putInt(stored.length).array());
    hash.update(stored);
    ByteBuffer digest = ByteBuffer.wrap(hash.digest(password));
    return new Fingerprint(digest.getLong(), digest.getLong());
  }

  /** Whether the password matched, or null if that is not known. */
  @Nullable Boolean recall(Fingerprint fingerprint) {
    if (!(tables instanceof Tables known)) {
      return null;
    }
    return known.right.getIfPresent(fingerprint) instanceof Boolean matched
        ? matched
        : known.wrong.getIfPresent(fingerprint);
  }

  void remember(Fingerprint fingerprint, boolean matched) {
    Tables known = tables();
    (matched ? known.right : known.wrong).put(fingerprint, matched);
  }

  /** Built at first use, which keeps them off the path to serving. */
  private synchronized Tables tables() {
    if (tables == null) {
      tables = new Tables(table(MAX_RIGHT, RIGHT_FOR), table(MAX_WRONG, WRONG_FOR));
    }
    return tables;
  }

  private static Cache<Fingerprint, Boolean> table(int size, Duration lifetime) {
    return Caffeine.newBuilder()
        .maximumSize(size)
        .expireAfterWrite(lifetime)
        .executor(Runnable::run)
        .build();
  }
}
