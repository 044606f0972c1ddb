package dev.ratchet.directory.entry;

import dev.ratchet.schema.Types;
import dev.ratchet.state.change.Edit;
import java.util.List;

/**
 * When an account's passwords were last written. Their version says so, unless a conditional write
 * of format 5 gave them a low one. That write stamps a mark as well, which never has a value.
 */
public final class PasswordDate {
  private static final String MARK = Types.BAR_MARK.name() + ";x-password";

  private PasswordDate() {}

  public static long millisOf(Entry account) {
    return Math.max(account.version(Types.USER_PASSWORD.name()), account.version(MARK));
  }

  public static Edit mark(Entry account, long millis) {
    return new Edit.Restate(MARK, Math.max(account.version(MARK) + 1, millis), List.of());
  }
}
