package dev.ratchet.security.password;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.Base64;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/** PBKDF2 as OpenLDAP, 389-ds and OpenDJ write it. */
record Pbkdf2(Hmac hmac, int rounds, byte[] salt, byte[] key) implements StoredPassword {
  private static final int ROUNDS_A_MILLISECOND = 1500;
  private static final int MIN_KEY_BYTES = 16;
  private static final int MAX_KEY_BYTES = 256;
  private static final int PACKED_KEY_OFFSET = 4 + 64;
  private static final int PKCS5S2_ROUNDS = 10_000;
  private static final int PKCS5S2_SALT_BYTES = 16;

  enum Hmac {
    SHA1(20),
    SHA256(32),
    SHA512(64);

    final int bytes;

    Hmac(int bytes) {
      this.bytes = bytes;
    }
  }

  Pbkdf2 {
    if (rounds < 1 || salt.length == 0) {
      throw new IllegalArgumentException("bad PBKDF2 parameters");
    }
    if (key.length < MIN_KEY_BYTES || key.length > MAX_KEY_BYTES) {
      throw new IllegalArgumentException("bad PBKDF2 key length");
    }
  }

  /**
   * {@code rounds$salt$key}, in base 64 that may have a dot for the plus sign, or OpenDJ's {@code
   * rounds:}, followed by the key and the salt as one piece of base 64.
   */
  static Pbkdf2 parse(Hmac hmac, String text) {
    int colon = text.indexOf(':');
    if (colon >= 0) {
      byte[] both = Base64.getDecoder().decode(text.substring(colon + 1));
      return new Pbkdf2(
          hmac,
          Integer.parseInt(text.substring(0, colon)),
          Arrays.copyOfRange(both, hmac.bytes, both.length),
          Arrays.copyOf(both, hmac.bytes));
    }
    String[] parts = text.replace('.', '+').split("\\$", -1);
    if (parts.length != 3) {
      throw new IllegalArgumentException("not a PBKDF2 hash");
    }
    Base64.Decoder base64 = Base64.getDecoder();
    return new Pbkdf2(
        hmac, Integer.parseInt(parts[0]), base64.decode(parts[1]), base64.decode(parts[2]));
  }

  /**
   * 389-ds's rounds, 64-byte salt and 256-byte key. The key's blocks are independent, so the first
   * proves the password at an eighth of the cost.
   */
  static Pbkdf2 parsePacked(String base64) {
    byte[] packed = Base64.getDecoder().decode(base64);
    if (packed.length < PACKED_KEY_OFFSET + Hmac.SHA256.bytes) {
      throw new IllegalArgumentException("not a PBKDF2 hash");
    }
    return new Pbkdf2(
        Hmac.SHA256,
        ByteBuffer.wrap(packed).getInt(),
        Arrays.copyOfRange(packed, Integer.BYTES, PACKED_KEY_OFFSET),
        Arrays.copyOfRange(packed, PACKED_KEY_OFFSET, PACKED_KEY_OFFSET + Hmac.SHA256.bytes));
  }

  /** Atlassian's salt and key, which OpenDJ also writes. */
  static Pbkdf2 parsePkcs5s2(String base64) {
    byte[] both = Base64.getDecoder().decode(base64);
    return new Pbkdf2(
        Hmac.SHA1,
        PKCS5S2_ROUNDS,
        Arrays.copyOf(both, PKCS5S2_SALT_BYTES),
        Arrays.copyOfRange(both, PKCS5S2_SALT_BYTES, both.length));
  }

  /** RFC 8018, on the bytes as they came. The JDK's own takes only text, and hashes its UTF-8. */
  @Override
  public boolean matches(byte[] password) {
    try {
      Mac mac = Mac.getInstance("Hmac" + hmac);
      // A key must not be empty, and HMAC pads it with zeros anyway.
      mac.init(
          new SecretKeySpec(
              Arrays.copyOf(password, Math.max(1, password.length)), mac.getAlgorithm()));
      byte[] derived = new byte[key.length];
      for (int at = 0; at < key.length; at += hmac.bytes) {
        mac.update(salt);
        byte[] link = ByteBuffer.allocate(Integer.BYTES).putInt(at / hmac.bytes + 1).array();
        for (int round = 0; round < rounds; round++) {
          link = mac.doFinal(link);
          for (int i = 0; i < Math.min(link.length, key.length - at); i++) {
            derived[at + i] ^= link[i];
          }
        }
      }
      return MessageDigest.isEqual(derived, key);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  @Override
  public long costMillis() {
    return Math.ceilDiv((long) rounds * Math.ceilDiv(key.length, hmac.bytes), ROUNDS_A_MILLISECOND);
  }
}
