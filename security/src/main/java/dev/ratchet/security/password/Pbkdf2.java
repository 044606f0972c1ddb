package dev.ratchet.security.password;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.Base64;
import javax.crypto.SecretKeyFactory;
import javax.crypto.spec.PBEKeySpec;

/** PBKDF2 as OpenLDAP and 389-ds write it. */
record Pbkdf2(String digest, int rounds, byte[] salt, byte[] key) implements StoredPassword {
  private static final int MAX_ROUNDS = 10_000_000;
  private static final int MIN_KEY_BYTES = 16;
  private static final int MAX_KEY_BYTES = 256;
  private static final int PACKED_KEY_OFFSET = 4 + 64;
  private static final int SHA256_BYTES = 32;

  Pbkdf2 {
    if (rounds < 1 || rounds > MAX_ROUNDS || salt.length == 0) {
      throw new IllegalArgumentException("bad PBKDF2 parameters");
    }
    if (key.length < MIN_KEY_BYTES || key.length > MAX_KEY_BYTES) {
      throw new IllegalArgumentException("bad PBKDF2 key length");
    }
  }

  /** {@code rounds$salt$key}, in base 64 that may have a dot for the plus sign. */
  static Pbkdf2 parse(String digest, String text) {
    String[] parts = text.replace('.', '+').split("\\$", -1);
    if (parts.length != 3) {
      throw new IllegalArgumentException("not a PBKDF2 hash");
    }
    Base64.Decoder base64 = Base64.getDecoder();
    return new Pbkdf2(
        digest, Integer.parseInt(parts[0]), base64.decode(parts[1]), base64.decode(parts[2]));
  }

  /**
   * 389-ds's rounds, 64-byte salt and 256-byte key. The key's blocks are independent, so the first
   * proves the password at an eighth of the cost.
   */
  static Pbkdf2 parsePacked(String base64) {
    byte[] packed = Base64.getDecoder().decode(base64);
    if (packed.length < PACKED_KEY_OFFSET + SHA256_BYTES) {
      throw new IllegalArgumentException("not a PBKDF2 hash");
    }
    return new Pbkdf2(
        "SHA256",
        ByteBuffer.wrap(packed).getInt(),
        Arrays.copyOfRange(packed, Integer.BYTES, PACKED_KEY_OFFSET),
        Arrays.copyOfRange(packed, PACKED_KEY_OFFSET, PACKED_KEY_OFFSET + SHA256_BYTES));
  }

  @Override
  public boolean matches(byte[] password) {
    PBEKeySpec spec =
        new PBEKeySpec(
            new String(password, UTF_8).toCharArray(), salt, rounds, key.length * Byte.SIZE);
    try {
      SecretKeyFactory factory = SecretKeyFactory.getInstance("PBKDF2WithHmac" + digest);
      return MessageDigest.isEqual(factory.generateSecret(spec).getEncoded(), key);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  @Override
  public boolean slow() {
    return true;
  }
}
