package dev.ratchet.security;

import java.security.SecureRandom;

/** The source of salts, keys and generated passwords. */
public final class Entropy {
  private static final SecureRandom RANDOM = new SecureRandom();

  private Entropy() {}

  public static byte[] bytes(int count) {
    byte[] bytes = new byte[count];
    RANDOM.nextBytes(bytes);
    return bytes;
  }

  /**
   * Parts this generator from its copies after a memory clone. The token differs between clones
   * even where the kernel has not noticed the clone. Seeds add to the state and never replace it.
   */
  public static void reseed(byte[] token) {
    RANDOM.setSeed(token);
    RANDOM.setSeed(System.nanoTime());
  }
}
