package dev.ratchet.security.access;

import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.security.policy.Account;
import dev.ratchet.security.policy.BarMark;
import dev.ratchet.security.policy.Caller;
import dev.ratchet.security.policy.ClientCertificate;
import dev.ratchet.security.policy.Configuration;
import dev.ratchet.security.policy.Grants;
import dev.ratchet.security.policy.Rights;
import dev.ratchet.security.policy.Role;
import dev.ratchet.security.policy.Standing;
import dev.ratchet.security.signin.AccountName;
import dev.ratchet.security.signin.Lockouts;
import dev.ratchet.security.signin.Vouchers;
import dev.ratchet.security.signin.Way;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.write.request.Refusal;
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
  final Closings closings;

  public Callers(
      Directory directory, Configuration configuration, Lockouts lockouts, InstantSource clock) {
    this.directory = directory;
    this.configuration = configuration;
    this.lockouts = lockouts;
    this.clock = clock;
    this.closings = new Closings(directory, configuration);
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
        && caller.proxy() == null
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
            || lockouts.isClosed(Way.OPEN_CONNECTION, account, clock.millis()))) {
      caller.end();
    }
    if (caller.hasEnded()
        || account == null
        || !takesProof(account, caller)
        || (caller.proxy() instanceof Caller proxy && !mayActFor(proxy, account))) {
      return Standing.WITHDRAWN;
    }
    return !caller.root() && Account.mustChangePassword(account)
        ? Standing.MUST_CHANGE_PASSWORD
        : Standing.GOOD;
  }

  /**
   * Whom a request with the proxied authorization control (RFC 4370) is made for. Every refusal is
   * the same, and no account is looked up for a caller who may act for none.
   */
  public Caller proxied(Caller proxy, String identity) throws Refusal {
    Rights rights = rights(proxy);
    rights.standing().requireGood();
    if (rights.administrator() || rights.grants().has(Role.PROXY)) {
      if (identity.isEmpty()) {
        return Caller.ANONYMOUS.at(proxy.client());
      }
      Entry account = AccountName.ofIdentity(identity, directory);
      if (account != null && account.id() == proxy.id()) {
        return proxy;
      } else if (account != null && mayActFor(proxy, account)) {
        return proxy.actingFor(account);
      }
    }
    throw Refusal.of(ResultCode.AUTHORIZATION_DENIED, "you may not act for that account");
  }

  /** Acting for an account must give the proxy no role, and no read rule, that it lacks. */
  private boolean mayActFor(Caller proxy, Entry account) {
    Rights own = rights(proxy);
    Grants its = configuration.grants(account.id());
    return (own.administrator()
            || (own.grants().has(Role.PROXY, account)
                && own.reads(account)
                && own.grants().rules().containsAll(its.rules())
                && !new Guarded(own, configuration).reachesFurther(account)))
        && !account.dn().equals(configuration.rootDn())
        && isOpen(Way.PROXY, lockouts.withPasswords.apply(account));
  }

  /** A read-only server cannot tell whether a write to the passwords has kept the caller's. */
  public boolean onlyLacksNewSignIn(Caller caller) {
    boolean unsure = caller.proof() != null && caller.judgement().standing() == Standing.WITHDRAWN;
    return (caller.hasEnded() || unsure)
        && directory.get(caller.id()) instanceof Entry account
        && (takesProof(account, caller) ? caller.hasEnded() : unsure)
        && !lockouts.isClosed(Way.ANY, account, clock.millis());
  }

  boolean isOpen(Way way, Entry account) {
    return !lockouts.isClosed(way, account, clock.millis());
  }

  boolean staysClosed(Way way, Entry account) {
    return way.staysClosed(account, configuration, clock.millis());
  }

  private boolean takesProof(Entry account, Caller caller) {
    if (caller.certificate() instanceof ClientCertificate certificate) {
      return new Vouchers(directory, configuration, clock).of(certificate).account()
              instanceof Entry named
          && named.id() == account.id();
    }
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
