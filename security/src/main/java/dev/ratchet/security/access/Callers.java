package dev.ratchet.security.access;

import dev.ratchet.directory.Directory;
import dev.ratchet.directory.change.EntryId;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.security.policy.Account;
import dev.ratchet.security.policy.BarMark;
import dev.ratchet.security.policy.Caller;
import dev.ratchet.security.policy.Configuration;
import dev.ratchet.security.policy.Grants;
import dev.ratchet.security.policy.Rights;
import dev.ratchet.security.policy.Role;
import dev.ratchet.security.policy.SignInTerms;
import dev.ratchet.security.policy.Standing;
import dev.ratchet.security.signin.Lockouts;
import dev.ratchet.security.signin.PasswordAges;
import java.time.InstantSource;
import org.jspecify.annotations.Nullable;

/** Holds open connections and console sessions against their accounts as they are now. */
public final class Callers {
  /** A judgement also rests on the time, the policy and name conflicts, which touch no entry. */
  private static final long JUDGED_FOR_MILLIS = 250;

  private final Directory directory;
  private final Configuration configuration;
  private final Lockouts lockouts;
  private final InstantSource clock;

  public Callers(
      Directory directory, Configuration configuration, Lockouts lockouts, InstantSource clock) {
    this.directory = directory;
    this.configuration = configuration;
    this.lockouts = lockouts;
    this.clock = clock;
  }

  /** Reads the account again only if it may have changed, since every request asks. */
  public Standing standing(Caller caller) {
    long id = caller.id();
    if (id == EntryId.NONE) {
      return Standing.GOOD;
    } else if (caller.hasEnded()) {
      return Standing.WITHDRAWN;
    }
    Caller.Judgement last = caller.judgement();
    long now = clock.millis();
    if (Math.abs(now - last.millis()) < JUDGED_FOR_MILLIS
        && !lockouts.isUnsaved(id)
        && !directory.mayHaveChanged(id, last.usn())) {
      return last.standing();
    }
    long usn = directory.appliedUsn();
    Standing standing = standing(caller, directory.get(id));
    caller.judged(new Caller.Judgement(standing, usn, now));
    return standing;
  }

  public Standing standing(Caller caller, @Nullable Entry account) {
    if (account != null
        && !caller.root()
        && (BarMark.of(account).isAfter(caller.mark())
            || lockouts.barred(account, clock.millis()))) {
      caller.end();
    }
    if (caller.hasEnded() || account == null || !takesPassword(account, caller)) {
      return Standing.WITHDRAWN;
    }
    return !caller.root() && Account.mustChangePassword(account)
        ? Standing.MUST_CHANGE_PASSWORD
        : Standing.GOOD;
  }

  /** A read-only server cannot tell whether a write to the passwords has kept the caller's. */
  public boolean onlyLacksNewSignIn(Caller caller) {
    boolean unsure = caller.proof() != null && caller.judgement().standing() == Standing.WITHDRAWN;
    return (caller.hasEnded() || unsure)
        && directory.get(caller.id()) instanceof Entry account
        && (takesPassword(account, caller) ? caller.hasEnded() : unsure)
        && !lockouts.barred(account, clock.millis());
  }

  /** {@code fully} is for a service that cannot make the owner change the password. */
  boolean maySignIn(Entry account, boolean fully) {
    long now = clock.millis();
    if (account.conflicted()
        || lockouts.barred(account, now)
        || SignInTerms.outsideItsHours(account, now)) {
      return false;
    }
    return !fully
        || !(Account.mustChangePassword(account)
            || (new PasswordAges(account).newestExpired(configuration.policy(account), now)
                && !configuration.isNeverLocked(account)));
  }

  private static boolean takesPassword(Entry account, Caller caller) {
    return !account.conflicted() && caller.knowsPasswordOf(account);
  }

  /** What the caller may do now. */
  public Rights rights(Caller caller) {
    Standing standing = standing(caller);
    Grants grants =
        standing != Standing.GOOD || caller.isAnonymous()
            ? Grants.NONE
            : caller.root() ? Grants.ALL : configuration.grants(caller.id());
    return new Rights(
        caller, standing, grants, grants.has(Role.ADMINISTRATOR), configuration.readRules());
  }
}
