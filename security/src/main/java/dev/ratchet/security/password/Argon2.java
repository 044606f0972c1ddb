package dev.ratchet.security.password;

import java.security.MessageDigest;
import java.util.Base64;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Argon2 in the PHC string format. */
public record Argon2(String variant, Cost cost, byte[] salt, byte[] tag) implements StoredPassword {
  public record Cost(int memoryKib, int passes, int lanes) {}

  /** OWASP's recommendation for Argon2id with one lane. */
  static final Cost USUAL = new Cost(19 * 1024, 2, 1);

  private static final int TAG_BYTES = 32;
  private static final int KIB_A_MILLISECOND = 2000;
  private static final int MIN_KIB_A_LANE = 8;
  private static final Pattern FORMAT =
      Pattern.compile(
          "\\$argon2(id?)\\$v=19\\$m=(\\d{1,7}),t=([1-9]\\d?),p=([1-9]\\d?)\\$([A-Za-z0-9+/]{11,128})\\$([A-Za-z0-9+/]{22,128})");

  public static String hash(byte[] password, byte[] salt) {
    return hash(password, salt, USUAL, VectorPractice.OF_PROCESS);
  }

  /** For test data only: it has the form of a real hash, and next to none of its cost. */
  public static String lightHash(byte[] password, byte[] salt) {
    return hash(password, salt, new Cost(MIN_KIB_A_LANE, 1, 1), VectorPractice.OF_PROCESS);
  }

  static String hash(byte[] password, byte[] salt, Cost cost, VectorPractice practice) {
    byte[] tag =
        usesVectors(cost, practice)
            ? VectorArgon2.derive(password, salt, cost, TAG_BYTES)
            : Sodium.derive(password, salt, cost.memoryKib, cost.passes, TAG_BYTES);
    return new Argon2("id", cost, salt, tag).text();
  }

  /** A small hash has little memory to map. */
  private static boolean usesVectors(Cost cost, VectorPractice practice) {
    return cost.memoryKib >= KIB_A_MILLISECOND
        && cost.memoryKib <= USUAL.memoryKib
        && practice.isOver();
  }

  /** Spelled anew, since the library takes no leading zeros or stray bits. */
  private String text() {
    Base64.Encoder base64 = Base64.getEncoder().withoutPadding();
    return String.join(
        "$",
        "$argon2" + variant,
        "v=19",
        "m=" + cost.memoryKib + ",t=" + cost.passes + ",p=" + cost.lanes,
        base64.encodeToString(salt),
        base64.encodeToString(tag));
  }

  static Argon2 parse(String text) {
    Matcher parts = FORMAT.matcher(text);
    if (parts.matches()) {
      Cost cost =
          new Cost(
              Integer.parseInt(parts.group(2)),
              Integer.parseInt(parts.group(3)),
              Integer.parseInt(parts.group(4)));
      if (cost.memoryKib >= MIN_KIB_A_LANE * cost.lanes && cost.memoryKib <= MAX_MEMORY_KIB) {
        Base64.Decoder base64 = Base64.getDecoder();
        return new Argon2(
            parts.group(1), cost, base64.decode(parts.group(5)), base64.decode(parts.group(6)));
      }
    }
    throw new IllegalArgumentException("not a usable Argon2 hash");
  }

  @Override
  public boolean matches(byte[] password) {
    return matches(password, VectorPractice.OF_PROCESS);
  }

  boolean matches(byte[] password, VectorPractice practice) {
    return (variant.equals("id") && usesVectors(cost, practice))
        ? MessageDigest.isEqual(tag, VectorArgon2.derive(password, salt, cost, tag.length))
        : Sodium.verify(text(), password);
  }

  @Override
  public long costMillis() {
    return Math.ceilDiv((long) cost.memoryKib * cost.passes, KIB_A_MILLISECOND);
  }
}
