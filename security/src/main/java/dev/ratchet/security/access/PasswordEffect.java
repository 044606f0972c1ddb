package dev.ratchet.security.access;

import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.model.Lists;
import dev.ratchet.schema.Attr;
import dev.ratchet.schema.Types;
import dev.ratchet.security.policy.Account;
import dev.ratchet.security.policy.ModifiedValues;
import dev.ratchet.write.request.Mod;
import dev.ratchet.write.request.Refusal;
import dev.ratchet.write.request.ValueList;
import java.util.Arrays;
import java.util.List;

/**
 * The passwords that a modify leaves.
 *
 * @param kept those from before that it does not set again
 */
record PasswordEffect(List<byte[]> kept, List<byte[]> fresh) {
  /** A wrong password is checked against every stored one, so their number has a limit. */
  static final int MAX_VALUES = 8;

  /** Supposes that every modification succeeds. */
  static PasswordEffect of(Entry current, List<Mod> mods) throws Refusal {
    Attr attr = Types.USER_PASSWORD.attr();
    List<byte[]> before = Account.passwords(current);
    List<byte[]> after = ModifiedValues.after(current, attr, mods);
    if (after.size() > Math.max(before.size(), MAX_VALUES)) {
      throw Refusal.of(
          ResultCode.CONSTRAINT_VIOLATION, "an account has at most " + MAX_VALUES + " passwords");
    }
    List<byte[]> set = PasswordWrites.valuesSet(mods);
    return new PasswordEffect(
        Lists.filter(after, value -> ValueList.indexOf(attr, set, value) < 0),
        Lists.filter(after, value -> ValueList.indexOf(attr, set, value) >= 0));
  }

  /** Whether it sets a password and leaves no earlier one. */
  boolean renews() {
    return kept.isEmpty() && !fresh.isEmpty();
  }

  /** Whether the password that was set last is still the last. */
  boolean keepsNewest(Entry current) {
    return fresh.isEmpty()
        && !kept.isEmpty()
        && Arrays.equals(kept.getLast(), Account.passwords(current).getLast());
  }
}
