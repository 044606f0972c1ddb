package dev.ratchet.security.hashing;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.ratchet.security.password.Argon2;
import dev.ratchet.security.password.Digest;
import dev.ratchet.security.password.StoredPassword;
import dev.ratchet.security.password.UpgradeSalt;
import java.util.List;
import java.util.concurrent.ScheduledThreadPoolExecutor;

/** Hashes and checks passwords on the calling thread, which can take tens of milliseconds. */
public final class Passwords {
  private static final int SALT_BYTES = 16;

  /** Matches nothing, and takes microseconds. */
  private static final String SMALL_ARGON2 =
      "{ARGON2}$argon2id$v=19$m=8,t=1,p=1$AAAAAAAAAAAAAAAAAAAAAA$AAAAAAAAAAAAAAAAAAAAAA";

  private Passwords() {}

  /** A userPassword value: Argon2id with a new salt, in the form that OpenLDAP also reads. */
  public static byte[] hash(byte[] password) {
    return hash(password, Entropy.bytes(SALT_BYTES));
  }

  private static byte[] hash(byte[] password, byte[] salt) {
    return ("{ARGON2}" + Argon2.hash(password, salt)).getBytes(ISO_8859_1);
  }

  /** The same, with an {@link UpgradeSalt}. */
  static byte[] upgrade(byte[] password, byte[] origin) {
    return hash(password, UpgradeSalt.of(Entropy.bytes(UpgradeSalt.RANDOM_BYTES), origin));
  }

  /** A salted SHA-512 value, for clear text in an import, where Argon2id would take hours. */
  public static byte[] hashQuickly(byte[] password) {
    return ("{SSHA512}" + Digest.hash("SHA-512", password, Entropy.bytes(SALT_BYTES)))
        .getBytes(ISO_8859_1);
  }

  /** Loads, links and touches all that a first slow check needs. */
  public static void warmUp() {
    byte[] stored = SMALL_ARGON2.getBytes(ISO_8859_1);
    try (var timer = new ScheduledThreadPoolExecutor(1);
        PasswordPool pool = new PasswordPool(1, timer, SiteHelp.NONE)) {
      var _ = pool.check(HashTurn.local("", 0), List.of(stored), stored).join();
    }
  }

  public static boolean matches(byte[] stored, byte[] password) {
    return StoredPassword.parse(stored).matches(password);
  }
}
