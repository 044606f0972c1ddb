package dev.ratchet.security.password;

import java.util.Base64;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Argon2 in the PHC string format. */
public record Argon2(String text, int memoryKib, int passes) implements StoredPassword {
  /** OWASP's recommendation for Argon2id with one lane. */
  private static final int MEMORY_KIB = 19 * 1024;

  private static final int PASSES = 2;
  private static final int TAG_BYTES = 32;
  private static final int KIB_A_MILLISECOND = 2000;
  private static final int MIN_KIB_A_LANE = 8;
  private static final Pattern FORMAT =
      Pattern.compile(
          "\\$argon2(id?)\\$v=19\\$m=(\\d{1,7}),t=([1-9]\\d?),p=([1-9]\\d?)\\$([A-Za-z0-9+/]{11,128})\\$([A-Za-z0-9+/]{22,128})");

  public static String hash(byte[] password, byte[] salt) {
    return hash(password, salt, MEMORY_KIB, PASSES);
  }

  /** For test data only: it has the form of a real hash, and next to none of its cost. */
  public static String lightHash(byte[] password, byte[] salt) {
    return hash(password, salt, MIN_KIB_A_LANE, 1);
  }

  private static String hash(byte[] password, byte[] salt, int memoryKib, int passes) {
    byte[] tag = Sodium.derive(password, salt, memoryKib, passes, TAG_BYTES);
    return spell("$argon2id$v=19$m=" + memoryKib + ",t=" + passes + ",p=1$", salt, tag);
  }

  private static String spell(String parameters, byte[] salt, byte[] tag) {
    Base64.Encoder base64 = Base64.getEncoder().withoutPadding();
    return parameters + base64.encodeToString(salt) + "$" + base64.encodeToString(tag);
  }

  static Argon2 parse(String text) {
    Matcher parts = FORMAT.matcher(text);
    if (parts.matches()) {
      int memoryKib = Integer.parseInt(parts.group(2));
      int passes = Integer.parseInt(parts.group(3));
      int lanes = Integer.parseInt(parts.group(4));
      if (memoryKib >= MIN_KIB_A_LANE * lanes && memoryKib <= MAX_MEMORY_KIB) {
        // Spelled anew, since the library takes no leading zeros or stray bits.
        String parameters =
            "$argon2"
                + parts.group(1)
                + "$v=19$m="
                + memoryKib
                + ",t="
                + passes
                + ",p="
                + lanes
                + "$";
        Base64.Decoder base64 = Base64.getDecoder();
        return new Argon2(
            spell(parameters, base64.decode(parts.group(5)), base64.decode(parts.group(6))),
            memoryKib,
            passes);
      }
    }
    throw new IllegalArgumentException("not a usable Argon2 hash");
  }

  @Override
  public boolean matches(byte[] password) {
    return Sodium.verify(text, password);
  }

  @Override
  public long costMillis() {
    return Math.ceilDiv((long) memoryKib * passes, KIB_A_MILLISECOND);
  }
}
