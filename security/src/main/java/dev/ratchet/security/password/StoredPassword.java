package dev.ratchet.security.password;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.security.MessageDigest;
import java.util.Arrays;
import java.util.Base64;
import java.util.Locale;

/** A parsed userPassword value: {@code {SCHEME}hash} in any letter case, or clear text. */
public sealed interface StoredPassword
    permits StoredPassword.Clear, StoredPassword.Unusable, Digest, Pbkdf2, Crypt, Argon2 {
  /** A dearer hash is never computed. */
  long MAX_COST_MILLIS = 30_000;

  long MAX_MEMORY_KIB = 256 * 1024;

  /** Up to this length anything in braces counts as a scheme, and above it only a proper name. */
  int SHORT_SCHEME = 20;

  boolean matches(byte[] password);

  /** Whether any password could. */
  default boolean canMatch() {
    return true;
  }

  /**
   * About how long a check takes on an ordinary core. It is worked out from the parameters, so all
   * servers agree on it. Zero means quick enough for a network thread.
   */
  default long costMillis() {
    return 0;
  }

  /** Whether someone who guesses the password can, in a few tries, make this very value. */
  default boolean isGuessable() {
    return false;
  }

  /** Whether the value starts with a name in braces, as a hash does, be the name known or not. */
  static boolean hasScheme(byte[] value) {
    int end = 1;
    while (end < value.length
        && (Character.isLetterOrDigit(value[end]) || "-_.".indexOf(value[end]) >= 0)) {
      end++;
    }
    return (end > 1 && end < value.length && value[0] == '{' && value[end] == '}')
        || isLocked(value);
  }

  /** Account tools lock a hash by a mark before or after its scheme. It then matches nothing. */
  static boolean isLocked(byte[] value) {
    String text = new String(value, ISO_8859_1);
    if (text.startsWith("!{") || text.startsWith("*{")) {
      StoredPassword unlocked = parse(Arrays.copyOfRange(value, 1, value.length));
      return !(unlocked instanceof Clear || unlocked instanceof Unusable);
    }
    return text.matches("(?s)\\{[^}]*}[!*].*") && parse(value).equals(new Unusable(true));
  }

  /** Not so for a bare mark, by which tools say that an account has no password. */
  static boolean isLockedHash(byte[] value) {
    return new String(value, ISO_8859_1).matches("(?s)(\\{[^}]*})?[!*].*[^!*]")
        && !parse(value).canMatch();
  }

  static StoredPassword parse(byte[] value) {
    String text = new String(value, ISO_8859_1);
    int end = text.indexOf('}');
    if (!text.startsWith("{") || end < 2 || (end > SHORT_SCHEME && !hasScheme(value))) {
      return !text.startsWith("{") && isLocked(value) ? new Unusable(true) : new Clear(value);
    }
    try {
      StoredPassword parsed =
          parse(text.substring(1, end).toUpperCase(Locale.ROOT), text.substring(end + 1));
      return parsed.costMillis() > MAX_COST_MILLIS ? new Unusable(true) : parsed;
    } catch (IllegalArgumentException malformed) {
      return new Unusable(true);
    }
  }

  private static StoredPassword parse(String scheme, String rest) {
    // Unlike strip, trim also removes the NUL bytes with which slapd's Argon2 module ends a hash.
    String hash = rest.trim();
    return switch (scheme) {
      case "SSHA", "SHA" -> Digest.parse("SHA-1", 20, hash);
      case "SSHA256", "SHA256" -> Digest.parse("SHA-256", 32, hash);
      case "SSHA384", "SHA384" -> Digest.parse("SHA-384", 48, hash);
      case "SSHA512", "SHA512" -> Digest.parse("SHA-512", 64, hash);
      case "SMD5", "MD5" -> Digest.parse("MD5", 16, hash);
      case "PBKDF2", "PBKDF2-SHA1" -> Pbkdf2.parse(Pbkdf2.Hmac.SHA1, hash);
      case "PBKDF2-SHA256", "PBKDF2-HMAC-SHA256" -> Pbkdf2.parse(Pbkdf2.Hmac.SHA256, hash);
      case "PBKDF2-SHA512", "PBKDF2-HMAC-SHA512" -> Pbkdf2.parse(Pbkdf2.Hmac.SHA512, hash);
      case "PBKDF2_SHA256" -> Pbkdf2.parsePacked(hash);
      case "PKCS5S2" -> Pbkdf2.parsePkcs5s2(hash);
      case "CRYPT", "BCRYPT", "GOST_YESCRYPT" -> new Crypt(hash, CryptCost.millis(hash));
      case "ARGON2" -> Argon2.parse(hash);
      case "CLEAR", "CLEARTEXT" -> new Clear(rest.getBytes(ISO_8859_1));
      case "BASE64" -> new Clear(Base64.getDecoder().decode(hash));
      default -> new Unusable(false);
    };
  }

  /** A password that is not hashed, without any scheme or encoding. */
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
    public boolean canMatch() {
      return false;
    }

    @Override
    public boolean matches(byte[] password) {
      return false;
    }
  }
}
