package dev.ratchet.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.unboundid.util.StaticUtils;
import dev.ratchet.directory.Entry;
import dev.ratchet.directory.write.Mod;
import dev.ratchet.schema.AttributeType;
import dev.ratchet.schema.Types;
import java.text.ParseException;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads and writes the attributes that hold an account's state. */
final class Account {
  static final long NEVER = Long.MAX_VALUE;

  /** The pwdAccountLockedTime that only an administrator lifts. */
  private static final String LOCKED_FOR_GOOD = "000001010000";

  private Account() {}

  static List<byte[]> passwords(Entry entry) {
    return entry.values(Types.USER_PASSWORD.attr());
  }

  static boolean isTrue(byte @Nullable [] value) {
    return value != null && new String(value, UTF_8).strip().equalsIgnoreCase("true");
  }

  static boolean disabled(Entry entry) {
    byte[] locked = entry.first(Types.PWD_ACCOUNT_LOCKED_TIME.attr());
    return isTrue(entry.first(Types.NS_ACCOUNT_LOCK.attr()))
        || (locked != null && new String(locked, UTF_8).startsWith(LOCKED_FOR_GOOD));
  }

  /** Whether the account is disabled, or a lockout that some server recorded still holds. */
  static boolean locked(Entry entry, Policy policy, long now) {
    byte[] locked = entry.first(Types.PWD_ACCOUNT_LOCKED_TIME.attr());
    if (locked == null) {
      return isTrue(entry.first(Types.NS_ACCOUNT_LOCK.attr()));
    }
    return disabled(entry)
        || policy.lockoutMillis() == 0
        || now - millis(locked) < policy.lockoutMillis();
  }

  /** A password with no recorded age never expires, so turning expiry on spares imported ones. */
  static long expiresAt(Entry entry, Policy policy) {
    byte[] changed = policy.maxAgeMillis() == 0 ? null : entry.first(Types.PWD_CHANGED_TIME.attr());
    return changed == null ? NEVER : millis(changed) + policy.maxAgeMillis();
  }

  static Mod timestamp(AttributeType type, long millis) {
    // 2027-01-05T12:00:00Z becomes 20270105120000Z.
    String iso = Instant.ofEpochSecond(millis / 1000).toString();
    return Mod.replace(type, iso.replace("-", "").replace(":", "").replace("T", ""));
  }

  private static long millis(byte[] generalizedTime) {
    try {
      return StaticUtils.decodeGeneralizedTime(new String(generalizedTime, UTF_8))
          .toInstant()
          .toEpochMilli();
    } catch (ParseException e) {
      return 0;
    }
  }
}
