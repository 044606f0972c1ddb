package dev.ratchet.security.signin;

import dev.ratchet.directory.entry.Bars;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.schema.Types;
import dev.ratchet.security.password.StoredPassword;
import dev.ratchet.security.policy.Account;
import dev.ratchet.security.policy.Configuration;
import dev.ratchet.security.policy.GeneralSetting;
import dev.ratchet.security.policy.SignInTerms;
import java.util.Objects;

/**
 * Every reason why an account cannot sign in, or needs more than its password. {@link Way} says
 * which of them count where. A read-only server's copy has no secrets, so there a bar that only a
 * secret would show does not hold.
 */
public enum Bar {
  /** By nsAccountLock, or by a permanent lock. */
  DISABLED,
  /** A second factor that Ratchet cannot check. */
  OTHER_FACTOR,
  /** One that is saved. {@link Lockouts} knows the others. */
  LOCKED_OUT,
  NOT_STARTED,
  ENDED,
  OUTSIDE_HOURS,
  DORMANT,
  LOST_NAME,
  NEEDS_CODE,
  /** It needs a code, and has nothing to make one from. */
  NO_TOKEN,
  /** No password can match, and the old directory is not asked either. */
  NO_PASSWORD,
  /** The same, because a tool has locked its hash. */
  LOCKED_PASSWORD,
  /** No password can match, and no certificate or ticket can stand in for one. */
  NO_PROOF,
  /** Its newest password has expired, though it may have sign-ins of grace. */
  EXPIRED,
  /** All its passwords have expired, and it has no such sign-in left. */
  NO_GRACE,
  MUST_CHANGE;

  /** Later than any time that an attribute can name. */
  private static final long FAR_FUTURE = Account.NEVER / 2;

  /** An unreadable time bars. */
  public boolean holds(Entry account, Configuration configuration, long now) {
    return switch (this) {
      case DISABLED -> Bars.disabled(account);
      case OTHER_FACTOR -> SignInTerms.needsSecondFactor(account);
      case LOCKED_OUT ->
          Account.lock(account) instanceof byte[] lock
              && !Bars.isPermanent(lock)
              && now < Account.lockoutEnd(account, lock, configuration);
      case NOT_STARTED -> now < Account.start(account.values(Types.PWD_START_TIME.attr()));
      case ENDED -> now >= Account.end(account.values(Types.PWD_END_TIME.attr()));
      case OUTSIDE_HOURS -> SignInTerms.outsideItsHours(account, now);
      case DORMANT -> Dormancy.holds(account, configuration, now);
      case LOST_NAME -> account.conflicted();
      case NEEDS_CODE -> SignInTerms.hasToken(account) || configuration.asksForCode(account);
      case NO_TOKEN ->
          NEEDS_CODE.holds(account, configuration, now) && Token.isMissing(account, configuration);
      case NO_PASSWORD ->
          !mayHavePassword(account, configuration) && !FirstSignIns.isDue(account, configuration);
      case LOCKED_PASSWORD ->
          Account.passwords(account).stream().anyMatch(StoredPassword::isLockedHash)
              && !mayHavePassword(account, configuration);
      case NO_PROOF ->
          NO_PASSWORD.holds(account, configuration, now)
              && configuration.values(GeneralSetting.KEYTAB).isEmpty()
              && configuration.certificateRules().stream().noneMatch(rule -> rule.covers(account));
      case EXPIRED -> new PasswordAges(account).newestExpiresAt(configuration) <= now;
      case NO_GRACE -> {
        long expiry = new PasswordAges(account).lastExpiresAt(configuration);
        yield expiry <= now
            && !Account.mustChangePassword(account)
            && GraceSignIns.saved(account, expiry).count()
                >= configuration.policy(account).graceSignIns();
      }
      case MUST_CHANGE -> Account.mustChangePassword(account);
    };
  }

  /** Whether it holds at some times and not at others. All but the hours change at most once. */
  boolean dependsOnTime(Entry account, Configuration configuration) {
    return this == OUTSIDE_HOURS
        ? SignInTerms.hasOpenAndClosedHours(account)
        : holds(account, configuration, 0) != holds(account, configuration, FAR_FUTURE);
  }

  /** For a bar that holds: whether it will lift without any write. */
  boolean endsByItself(Entry account) {
    return switch (this) {
      case LOCKED_OUT ->
          Account.lock(account) instanceof byte[] lock
              && !Objects.equals(Account.storedEnd(account, lock), Account.NEVER);
      case NOT_STARTED ->
          Account.start(account.values(Types.PWD_START_TIME.attr())) != Account.NEVER;
      case OUTSIDE_HOURS -> !SignInTerms.hours(account).isEmpty();
      default -> false;
    };
  }

  private static boolean mayHavePassword(Entry account, Configuration configuration) {
    return configuration.hasBlanked(account, Types.USER_PASSWORD.name())
        || Account.passwords(account).stream()
            .anyMatch(stored -> StoredPassword.parse(stored).canMatch());
  }
}
