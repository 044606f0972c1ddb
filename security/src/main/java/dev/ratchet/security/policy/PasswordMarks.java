package dev.ratchet.security.policy;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.ratchet.security.password.StoredPassword;
import java.util.Arrays;
import java.util.List;

/**
 * What a copy without secrets has in place of an account's passwords. No value stands for any that
 * can match. Each mark has an unknown scheme, so nothing matches it, and it bars as the real ones
 * do.
 */
public final class PasswordMarks {
  private static final byte[] NONE = "{NONE}".getBytes(US_ASCII);
  private static final byte[] UNUSABLE = "{UNUSABLE}".getBytes(US_ASCII);
  private static final byte[] LOCKED = "{LOCKED}!hash".getBytes(US_ASCII);

  private PasswordMarks() {}

  public static List<byte[]> of(List<byte[]> passwords) {
    if (passwords.isEmpty()) {
      return List.of(NONE);
    } else if (passwords.stream().anyMatch(stored -> StoredPassword.parse(stored).canMatch())) {
      return List.of();
    }
    return List.of(passwords.stream().anyMatch(StoredPassword::isLockedHash) ? LOCKED : UNUSABLE);
  }

  static boolean sayNone(List<byte[]> marks) {
    return marks.size() == 1 && Arrays.equals(marks.getFirst(), NONE);
  }
}
