package dev.ratchet.security;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.ratchet.security.password.Argon2;
import dev.ratchet.security.password.Digest;
import dev.ratchet.security.password.StoredPassword;

/** Hashes and checks passwords on the calling thread, which can take tens of milliseconds. */
public final class Passwords {
  private static final int SALT_BYTES = 16;

  private Passwords() {}

  /** A userPassword value: Argon2id with a new salt, in the form that OpenLDAP also reads. */
  public static byte[] hash(byte[] password) {
    return ("{ARGON2}" + Argon2.hash(password, Entropy.bytes(SALT_BYTES))).getBytes(ISO_8859_1);
  }

  /** A salted SHA-512 value, for clear text in an import, where Argon2id would take hours. */
  public static byte[] hashQuickly(byte[] password) {
    return ("{SSHA512}" + Digest.hash("SHA-512", password, Entropy.bytes(SALT_BYTES)))
        .getBytes(ISO_8859_1);
  }

  public static boolean matches(byte[] stored, byte[] password) {
    return StoredPassword.parse(stored).matches(password);
  }
}
