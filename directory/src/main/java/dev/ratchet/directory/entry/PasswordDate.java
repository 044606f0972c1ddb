package dev.ratchet.directory.entry;

import dev.ratchet.schema.Types;

/**
 * When an account's passwords were last written. Their version says so, unless a conditional write
 * of format 5 gave them a low one. That write stamped a mark as well, which never has a value.
 */
public final class PasswordDate {
  private static final String MARK = Types.BAR_MARK.name() + ";x-password";

  private PasswordDate() {}

  public static long millisOf(Entry account) {
    return Math.max(account.version(Types.USER_PASSWORD.name()), account.version(MARK));
  }
}
