package dev.ratchet.reference.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Base64;

/** A history's values as LDAP has them, but with {@link Handles#uuid} for each entryUUID. */
public final class Texts {
  /** When every history begins. It is later than the import, which goes by the machine's clock. */
  public static final Instant START = Instant.parse("2080-01-01T00:00:00Z");

  private static final DateTimeFormatter TIME =
      DateTimeFormatter.ofPattern("yyyyMMddHHmmss'Z'").withZone(ZoneOffset.UTC);
  private static final byte[] SALT = "a grain of salt.".getBytes(UTF_8);

  private Texts() {}

  /** As a search shows it. */
  public static String shown(Tree tree, Attribute attribute, String value) {
    return switch (attribute.syntax) {
      case TEXT, EXACT, NUMBER -> value;
      case ENTRY -> Name.isOne(value) ? tree.dn(Name.parse(value)) : tree.dn(value);
      case URL -> Url.parse(value).text(tree);
      case HOUR -> hour(value);
      case WEEK -> value.repeat(7 * 24 / Byte.SIZE);
      case PASSWORD -> hash(value);
      case END -> hour(value.split("@", 2)[0]) + " " + Handles.uuid(value.split("@", 2)[1]);
    };
  }

  public static String time(Instant time) {
    return TIME.format(time);
  }

  private static String hour(String hours) {
    return time(START.plus(Duration.ofHours(Integer.parseInt(hours))));
  }

  public static String hash(String password) {
    try {
      MessageDigest digest = MessageDigest.getInstance("SHA-1");
      digest.update(password.getBytes(UTF_8));
      ByteBuffer salted = ByteBuffer.allocate(digest.getDigestLength() + SALT.length);
      return "{SSHA}"
          + Base64.getEncoder().encodeToString(salted.put(digest.digest(SALT)).put(SALT).array());
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }
}
