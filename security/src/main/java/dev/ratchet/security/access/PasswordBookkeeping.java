package dev.ratchet.security.access;

import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.model.Lists;
import dev.ratchet.schema.Types;
import dev.ratchet.schema.View;
import dev.ratchet.security.policy.Account;
import dev.ratchet.security.policy.Policy;
import dev.ratchet.security.signin.PasswordAges;
import dev.ratchet.security.signin.PasswordHistory;
import dev.ratchet.write.request.Mod;
import dev.ratchet.write.request.Refusal;
import java.util.ArrayList;
import java.util.List;

/**
 * What the policy records beside a write of passwords: their ages, a forced change and the history.
 *
 * @param self whether the account's owner writes
 * @param forcesChange whether the owner has to replace a password that this write sets
 */
record PasswordBookkeeping(
    Policy policy, long now, long sentAt, boolean self, boolean forcesChange) {
  static final String TOO_YOUNG = "the password was changed too recently";

  PasswordHistory history() {
    return new PasswordHistory(policy.inHistory(), now);
  }

  List<Mod> forAdd(List<Mod> given) {
    List<Mod> extra = new ArrayList<>(List.of(Account.timestamp(Types.PWD_CHANGED_TIME, now)));
    if (forcesChange) {
      extra.add(Mod.replace(Types.PWD_RESET, "TRUE"));
    }
    return apartFrom(given, extra);
  }

  /** For the account as the write finds it, so that no earlier write is overlooked. */
  List<Mod> forModify(Entry current, List<Mod> given, PasswordEffect effect) throws Refusal {
    PasswordAges ages = new PasswordAges(current);
    boolean sets = !effect.fresh().isEmpty();
    if (self && sets && ages.tooYoung(policy, now)) {
      throw Refusal.of(ResultCode.CONSTRAINT_VIOLATION, TOO_YOUNG);
    }
    // Each enters the history, so several at once would push the old one out without a wait.
    if (self && policy.minAgeMillis() > 0 && PasswordWrites.valuesSet(given).size() > 1) {
      throw Refusal.of(ResultCode.CONSTRAINT_VIOLATION, "you may set only one password at a time");
    }
    List<Mod> extra = new ArrayList<>(ages.after(effect.kept(), effect.fresh(), now));
    if ((sets && forcesChange) || (Account.mustChangePassword(current) && !effect.renews())) {
      extra.add(Mod.replace(Types.PWD_RESET, "TRUE"));
    } else if (effect.renews()) {
      extra.add(Mod.discard(Types.PWD_RESET));
    }
    if (effect.renews()) {
      extra.add(Mod.discard(Types.PWD_GRACE_USE_TIME));
      extra.add(Mod.discard(View.UNICODE_PASSWORD.attr(current.schema()).type()));
    }
    extra.addAll(history().after(current, PasswordWrites.valuesSet(given)));
    return apartFrom(given, extra);
  }

  /** What the client set itself is left alone. */
  private static List<Mod> apartFrom(List<Mod> given, List<Mod> extra) {
    return Lists.filter(extra, mod -> !Lists.any(given, own -> own.attr().equals(mod.attr())));
  }
}
