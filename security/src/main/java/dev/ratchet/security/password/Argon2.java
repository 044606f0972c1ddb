package dev.ratchet.security.password;

import java.security.MessageDigest;
import java.util.Base64;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.bouncycastle.crypto.generators.Argon2BytesGenerator;
import org.bouncycastle.crypto.params.Argon2Parameters;

/** Argon2 in the PHC string format. */
public record Argon2(Argon2Parameters parameters, byte[] tag) implements StoredPassword {
  /** OWASP's recommendation for Argon2id with one lane. */
  private static final int MEMORY_KIB = 19 * 1024;

  private static final int PASSES = 2;
  private static final int TAG_BYTES = 32;
  private static final int MAX_MEMORY_KIB = 256 * 1024;
  private static final Pattern FORMAT =
      Pattern.compile(
          "\\$argon2(id|i)\\$v=19\\$m=(\\d{1,7}),t=([1-9]\\d?),p=([1-9]\\d?)\\$([^$]+)\\$([^$]{16,128})");

  public static String hash(byte[] password, byte[] salt) {
    byte[] tag =
        derive(
            parameters(Argon2Parameters.ARGON2_id, MEMORY_KIB, PASSES, 1, salt),
            password,
            TAG_BYTES);
    Base64.Encoder base64 = Base64.getEncoder().withoutPadding();
    return "$argon2id$v=19$m=%d,t=%d,p=1$%s$%s"
        .formatted(MEMORY_KIB, PASSES, base64.encodeToString(salt), base64.encodeToString(tag));
  }

  static Argon2 parse(String text) {
    Matcher parts = FORMAT.matcher(text);
    if (!parts.matches() || Integer.parseInt(parts.group(2)) > MAX_MEMORY_KIB) {
      throw new IllegalArgumentException("not a usable Argon2 hash");
    }
    return new Argon2(
        parameters(
            parts.group(1).equals("id") ? Argon2Parameters.ARGON2_id : Argon2Parameters.ARGON2_i,
            Integer.parseInt(parts.group(2)),
            Integer.parseInt(parts.group(3)),
            Integer.parseInt(parts.group(4)),
            Base64.getDecoder().decode(parts.group(5))),
        Base64.getDecoder().decode(parts.group(6)));
  }

  @Override
  public boolean matches(byte[] password) {
    return MessageDigest.isEqual(derive(parameters, password, tag.length), tag);
  }

  @Override
  public boolean slow() {
    return true;
  }

  private static Argon2Parameters parameters(
      int type, int memoryKib, int passes, int lanes, byte[] salt) {
    return new Argon2Parameters.Builder(type)
        .withMemoryAsKB(memoryKib)
        .withIterations(passes)
        .withParallelism(lanes)
        .withSalt(salt)
        .build();
  }

  private static byte[] derive(Argon2Parameters parameters, byte[] password, int tagBytes) {
    Argon2BytesGenerator generator = new Argon2BytesGenerator();
    generator.init(parameters);
    byte[] tag = new byte[tagBytes];
    generator.generateBytes(password, tag);
    return tag;
  }
}
