package dev.ratchet.reconcile.follow;

import dev.ratchet.directory.entry.Bars;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.schema.Attr;
import dev.ratchet.schema.Types;
import dev.ratchet.security.policy.Account;
import dev.ratchet.security.policy.ModifiedValues;
import dev.ratchet.write.request.Mod;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** What sign-ins in the cluster write to an account, and the old server knows nothing of. */
final class SignInRecords {
  private SignInRecords() {}

  /** Without these, a spent code would work again and an active account would turn dormant. */
  static boolean alwaysStays(Attr attr) {
    return attr.type().equals(Types.CODE_USE) || attr.type().equals(Types.LAST_SIGN_IN);
  }

  /**
   * For an entry that the old server has not changed. If a sign-in's own write were undone at once,
   * no lockout would hold, and no grace sign-in be used up.
   */
  static List<Mod> spare(List<Mod> differences, Entry live) {
    Set<String> kept = new HashSet<>(Set.of("pwdgraceusetime"));
    if (Account.lock(live) instanceof byte[] lock && !Bars.isPermanent(lock)) {
      kept.addAll(List.of(Types.PWD_ACCOUNT_LOCKED_TIME.key(), Types.LOCKOUT_END.key()));
    }
    if (!ModifiedValues.touches(differences, Types.USER_PASSWORD)
        || isUpgraded(differences, live)) {
      kept.add(Types.USER_PASSWORD.key());
      if (differences.stream().anyMatch(SignInRecords::removesNtHash)) {
        kept.add("sambantpassword");
      }
    }
    return differences.stream().filter(mod -> !kept.contains(mod.attr().key())).toList();
  }

  /** A stronger hash of the same password leaves its dates alone. */
  private static boolean isUpgraded(List<Mod> differences, Entry live) {
    return Account.holdsUpgradeOf(live, Account.passwordVersion(live))
        && !ModifiedValues.touches(differences, Types.PWD_CHANGED_TIME)
        && !ModifiedValues.touches(differences, Types.PASSWORD_TIME);
  }

  private static boolean removesNtHash(Mod mod) {
    return mod.attr().key().equals("sambantpassword") && mod.values().isEmpty();
  }
}
