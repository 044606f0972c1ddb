package dev.ratchet.security.password;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.security.MessageDigest;
import java.util.Locale;

/** A parsed userPassword value: {@code {SCHEME}hash} in any letter case, or clear text. */
public sealed interface StoredPassword
    permits StoredPassword.Clear, StoredPassword.Unusable, Digest, Pbkdf2, Crypt, Argon2 {
  int MAX_SCHEME_LENGTH = 20;

  boolean matches(byte[] password);

  /** Whether a check takes too long for a network thread. */
  default boolean slow() {
    return false;
  }

  static StoredPassword parse(byte[] value) {
    String text = new String(value, ISO_8859_1);
    int end = text.indexOf('}');
    if (!text.startsWith("{") || end < 2 || end > MAX_SCHEME_LENGTH) {
      return new Clear(value);
    }
    String scheme = text.substring(1, end).toUpperCase(Locale.ROOT);
    String hash = text.substring(end + 1).strip();
    try {
      return switch (scheme) {
        case "SSHA", "SHA" -> Digest.parse("SHA-1", 20, hash);
        case "SSHA256", "SHA256" -> Digest.parse("SHA-256", 32, hash);
        case "SSHA384", "SHA384" -> Digest.parse("SHA-384", 48, hash);
        case "SSHA512", "SHA512" -> Digest.parse("SHA-512", 64, hash);
        case "SMD5", "MD5" -> Digest.parse("MD5", 16, hash);
        case "PBKDF2", "PBKDF2-SHA1" -> Pbkdf2.parse("SHA1", hash);
        case "PBKDF2-SHA256" -> Pbkdf2.parse("SHA256", hash);
        case "PBKDF2-SHA512" -> Pbkdf2.parse("SHA512", hash);
        case "PBKDF2_SHA256" -> Pbkdf2.parsePacked(hash);
        case "CRYPT" -> new Crypt(hash);
        case "ARGON2" -> Argon2.parse(hash);
        default -> new Unusable(false);
      };
    } catch (IllegalArgumentException malformed) {
      return new Unusable(true);
    }
  }

  /** Only an import can store one. */
  record Clear(byte[] text) implements StoredPassword {
    @Override
    public boolean matches(byte[] password) {
      return MessageDigest.isEqual(password, text);
    }
  }

  /**
   * Matches nothing. Reading it as clear text would make {@code {SASL}ann@EXAMPLE} Ann's password.
   *
   * @param knownScheme true if the hash is malformed or too costly, false if the scheme is unknown
   */
  record Unusable(boolean knownScheme) implements StoredPassword {
    @Override
    public boolean matches(byte[] password) {
      return false;
    }
  }
}
