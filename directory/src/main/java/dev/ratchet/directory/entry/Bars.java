package dev.ratchet.directory.entry;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ratchet.model.Lists;
import dev.ratchet.schema.Attr;
import dev.ratchet.schema.Types;
import dev.ratchet.state.LaterLockout;
import org.jspecify.annotations.Nullable;

/** Reads the values that bar an account. */
public final class Bars {
  private Bars() {}

  public static boolean isTrue(byte @Nullable [] value) {
    return value != null && new String(value, UTF_8).strip().equalsIgnoreCase("true");
  }

  /** Whether a pwdAccountLockedTime is no lockout, but a lock that only an administrator lifts. */
  public static boolean isPermanent(byte @Nullable [] lock) {
    return lock != null && LaterLockout.isPermanent(lock);
  }

  public static boolean disabled(Entry account) {
    return Lists.any(account.values(Types.NS_ACCOUNT_LOCK.attr()), Bars::isTrue)
        || isPermanent(account.first(Types.PWD_ACCOUNT_LOCKED_TIME.attr()));
  }

  /** Whether an entry may show this bar though it stores only Active Directory's copy of it. */
  public static boolean mayRestOnCopy(Attr attr) {
    return attr.equals(Types.NS_ACCOUNT_LOCK.attr()) || attr.equals(Types.PWD_END_TIME.attr());
  }
}
