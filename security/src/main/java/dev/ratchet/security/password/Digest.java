package dev.ratchet.security.password;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.Base64;
import java.util.HashMap;
import java.util.Map;

/** One round of a hash over the password and a salt, which may be empty. */
public record Digest(String algorithm, byte[] digest, byte[] salt) implements StoredPassword {
  private static final int MIN_SALT_BYTES = 4;

  /** Making one takes several times as long as a hash. */
  private static final ThreadLocal<Map<String, MessageDigest>> HASHES =
      ThreadLocal.withInitial(HashMap::new);

  static Digest parse(String algorithm, int digestBytes, String base64) {
    byte[] both = Base64.getDecoder().decode(base64);
    if (both.length < digestBytes) {
      throw new IllegalArgumentException("the hash is too short");
    }
    return new Digest(
        algorithm,
        Arrays.copyOf(both, digestBytes),
        Arrays.copyOfRange(both, digestBytes, both.length));
  }

  /** The part of a value that follows the scheme. */
  public static String hash(String algorithm, byte[] password, byte[] salt) {
    byte[] digest = digest(algorithm, password, salt);
    return Base64.getEncoder()
        .encodeToString(
            ByteBuffer.allocate(digest.length + salt.length).put(digest).put(salt).array());
  }

  @Override
  public boolean matches(byte[] password) {
    return MessageDigest.isEqual(digest(algorithm, password, salt), digest);
  }

  @Override
  public boolean isGuessable() {
    return salt.length < MIN_SALT_BYTES;
  }

  private static byte[] digest(String algorithm, byte[] password, byte[] salt) {
    MessageDigest hash = HASHES.get().computeIfAbsent(algorithm, Digest::newHash);
    hash.update(password);
    return hash.digest(salt);
  }

  private static MessageDigest newHash(String algorithm) {
    try {
      return MessageDigest.getInstance(algorithm);
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }
}
