package dev.ratchet.interop.foreign;

import dev.ratchet.directory.entry.ControlFlags;
import dev.ratchet.interop.foreign.OldPolicies.Kind;
import dev.ratchet.interop.ldif.LdifException;
import dev.ratchet.interop.ldif.LdifRecord.Field;
import dev.ratchet.security.policy.SignInTerms;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Translates each way in which another server bars an account. A policy is judged at the time of
 * the import. Where the file does not tell whether a lock has ended, it holds.
 */
public record OldBars(OldEntry entry, OldPolicies policies, AccountState state) {
  // Without a role or a class of service, only an entry with one of these attributes can be barred.
  private static final Set<String> PASSWORD_POLICY_SIGNS =
      Set.of(
          "pwdaccountlockedtime",
          "pwdaccounttmplockoutend",
          "pwdchangedtime",
          "pwdlastsuccess",
          "pwdreset",
          "pwdpolicysubentry",
          "ds-pwp-password-policy-dn",
          "entryexpiretimestamp");
  private static final Set<String> OPENDJ_SIGNS =
      Set.of(
          "ds-pwp-account-disabled",
          "ds-pwp-account-expiration-time",
          "ds-pwp-password-expiration-time");
  private static final Set<String> DS389_SIGNS =
      Set.of(
          "nsroledn",
          "nsrole",
          "passwordexpirationtime",
          "accountunlocktime",
          "pwdtprreset",
          "lastlogintime",
          "acctpolicysubentry");
  private static final Set<String> KERBEROS_SIGNS =
      Set.of(
          "krbprincipalexpiration",
          "krbpasswordexpiration",
          "krbticketflags",
          "krbloginfailedcount",
          "krbpwdpolicyreference");
  private static final Set<String> ACTIVE_DIRECTORY_SIGNS =
      Set.of(
          "useraccountcontrol",
          "msds-user-account-control-computed",
          "msds-useraccountdisabled",
          "accountexpires",
          "pwdlastset",
          "lockouttime");

  /** A lock that is dated no further ahead than this was set by a fast clock, and has begun. */
  private static final long CLOCK_SLACK_SECONDS = 3_600;

  private static final int KERBEROS_NO_TICKETS = 0x40;

  /** The bits of userAccountControl for a machine's account ([MS-ADTS] 2.2.16). */
  private static final int COMPUTER = 0x1000 | 0x2000;

  private static final long SECONDS_FROM_1601_TO_1970 = 11_644_473_600L;

  static Set<String> signs() {
    return Stream.of(
            PASSWORD_POLICY_SIGNS,
            OPENDJ_SIGNS,
            DS389_SIGNS,
            KERBEROS_SIGNS,
            ACTIVE_DIRECTORY_SIGNS)
        .flatMap(Set::stream)
        .collect(Collectors.toSet());
  }

  public static boolean isSign(String key, OldPolicies policies) {
    // Nearly every account has these two, and only a policy gives them a meaning.
    if (key.equals("pwdchangedtime") || key.equals("pwdlastsuccess")) {
      return policies.all(Kind.PASSWORD).values().stream()
          .anyMatch(policy -> sets(policy, "pwdMaxAge") || sets(policy, "pwdMaxIdle"));
    }
    return signs().contains(key);
  }

  static boolean sets(OldEntry policy, String limit) {
    return policy.has(limit) && !policy.has(limit, "0");
  }

  public void translate() throws LdifException {
    if (entry.hasAny(PASSWORD_POLICY_SIGNS)) {
      passwordPolicy();
    }
    if (entry.isFromOpenLdap()) {
      // Its sign-in reads none of the others, even if a Kerberos realm or Samba keeps them in it.
      return;
    }
    if (entry.hasAny(OPENDJ_SIGNS)) {
      openDj();
    }
    if (entry.hasAny(DS389_SIGNS) || policies.reachAnyEntry()) {
      directoryServer389();
    }
    if (entry.hasAny(KERBEROS_SIGNS)) {
      kerberos();
    }
    if (policies.defaultOf(Kind.IPA_SETTINGS) instanceof OldEntry settings) {
      state.disableIf(
          entry.has("uid") && entry.has("krbPrincipalName") && inheritsFactor(settings),
          "FreeIPA's settings, which ask every user for a second factor");
    }
    if (entry.hasAny(ACTIVE_DIRECTORY_SIGNS)) {
      activeDirectory();
    }
  }

  /** draft-behera-ldap-password-policy, as OpenLDAP and OpenDJ keep it. */
  private void passwordPolicy() throws LdifException {
    OldEntry policy = policies.governing(entry, Kind.PASSWORD);
    // OpenLDAP takes a switch that is absent for off, and then ignores even a permanent lock.
    boolean locks = policy == null || isOn(policy, "pwdLockout");
    if (locks) {
      lockout(policy);
    } else {
      state.liftLock("its policy's pwdLockout is off");
    }
    if (policy != null && !isOn(policy, "pwdMustChange")) {
      state.liftReset("its policy's pwdMustChange is off");
    }
    state.endAt("entryExpireTimestamp");
    if (policy != null) {
      expiry(policy, locks);
    }
  }

  private static boolean isOn(OldEntry policy, String setting) {
    return policy.has(setting) ? policy.isTrue(setting) : !policy.isFromOpenLdap();
  }

  private void lockout(@Nullable OldEntry policy) throws LdifException {
    long locked = entry.time("pwdAccountLockedTime");
    if (entry.isFromOpenLdap()
        && locked < AccountState.NEVER
        && !state.clock().hasPassed(locked - CLOCK_SLACK_SECONDS)) {
      state.liftLock("its pwdAccountLockedTime is still to come");
      state.endAt(locked, "pwdAccountLockedTime");
    } else if (locked > 0) {
      long end = lockEnd(locked, policy == null ? 0 : policy.number("pwdLockoutDuration"));
      state.endLockoutAt(end);
      state.lockUntil(end, "pwdAccountLockedTime");
    }
    // OpenLDAP takes the first second of 1970 for a lock with no end.
    state.lockIf(locked == 0 && entry.has("pwdAccountLockedTime"), "pwdAccountLockedTime");
    state.keepTemporaryLockout();
  }

  private void expiry(OldEntry policy, boolean locks) throws LdifException {
    long changed = entry.time("pwdChangedTime");
    long maxAge = Math.min(policy.number("pwdMaxAge"), AccountState.NEVER);
    // OpenLDAP lets the owner change a password that was reset, however old it is.
    boolean awaitsChange =
        entry.isFromOpenLdap() && entry.isTrue("pwdReset") && isOn(policy, "pwdMustChange");
    state.lockIf(
        !awaitsChange
            && state.outlasted(changed, maxAge)
            && (entry.fields("pwdGraceUseTime").size() >= policy.number("pwdGraceAuthNLimit")
                || state.outlasted(changed + maxAge, policy.number("pwdGraceExpiry"))),
        "its policy's pwdMaxAge");
    state.lockIf(
        locks
            && state.outlasted(
                Math.max(changed, entry.time("pwdLastSuccess")), policy.number("pwdMaxIdle"))
            && policies.barsIdleAccount(policy),
        "its policy's pwdMaxIdle");
  }

  private void openDj() throws LdifException {
    state.disableIf(
        entry.has("ds-pwp-account-disabled") && !entry.has("ds-pwp-account-disabled", "false"),
        "ds-pwp-account-disabled");
    state.endAt("ds-pwp-account-expiration-time");
    state.lockIf(passed("ds-pwp-password-expiration-time"), "ds-pwp-password-expiration-time");
  }

  private void directoryServer389() throws LdifException {
    state.disableIf(
        entry.isAccount() && policies.disables(entry),
        "a role or a class of service that sets nsAccountLock");
    // In both attributes, the first second of 1970 is a signal and no time.
    state.requireChangeIf(
        entry.has("passwordExpirationTime") && entry.time("passwordExpirationTime") == 0,
        "passwordExpirationTime");
    OldEntry local = policies.governing(entry, Kind.DS389);
    PolicySettings settings = local == null ? null : PolicySettings.of(local, Kind.DS389);
    if (settings == null
        || (settings.maxAge() > 0
            && entry.number("passwordGraceUserTime") >= settings.graceSignIns())) {
      state.lockIf(passed("passwordExpirationTime"), "passwordExpirationTime");
    }
    if (settings != null && settings.maxAge() > 0 && entry.time("passwordExpirationTime") > 0) {
      state.passwordSetAt(entry.time("passwordExpirationTime") - settings.maxAge());
    }
    if ((settings == null || settings.maxFailures() > 0)
        && entry.has("accountUnlockTime")
        && !entry.has("passwordRetryCount", "0")) {
      long end = entry.time("accountUnlockTime");
      state.lockUntil(end == 0 ? AccountState.NEVER : end, "accountUnlockTime");
    }
    if (entry.isTrue("pwdTPRReset")) {
      state.requireChangeIf(true, "pwdTPRReset");
      state.lockUntil(entry.time("pwdTPRValidFrom"), "pwdTPRValidFrom");
      state.lockIf(passed("pwdTPRExpireAt"), "pwdTPRExpireAt");
    }
    OldEntry policy =
        entry.has("accountInactivityLimit") ? entry : policies.governing(entry, Kind.INACTIVITY);
    if (policy != null && (entry.has("lastLoginTime") || entry.has("acctPolicySubentry"))) {
      long active = entry.time(entry.has("lastLoginTime") ? "lastLoginTime" : "createTimestamp");
      state.disableIf(
          state.outlasted(active, policy.number("accountInactivityLimit")),
          "accountInactivityLimit");
    }
  }

  /** As FreeIPA keeps it. There the owner of an expired password may still change it. */
  private void kerberos() throws LdifException {
    // In both attributes, the first second of 1970 means never.
    if (entry.time("krbPrincipalExpiration") != 0) {
      state.endAt("krbPrincipalExpiration");
    }
    state.requireChangeIf(passed("krbPasswordExpiration"), "krbPasswordExpiration");
    state.disableIf((entry.number("krbTicketFlags") & KERBEROS_NO_TICKETS) != 0, "krbTicketFlags");
    OldEntry policy = policies.governing(entry, Kind.KERBEROS);
    long changed = entry.time("krbLastPwdChange");
    long expires = entry.time("krbPasswordExpiration");
    // Not if an administrator has put the expiry off, or it has passed and asks for a change.
    if (policy != null
        && expires > state.clock().now()
        && expires <= changed + policy.number("krbMaxPwdLife")) {
      state.passwordSetAt(changed);
    }
    long failed = entry.time("krbLastFailedAuth");
    if (policy != null
        && policy.number("krbPwdMaxFailure") > 0
        && entry.number("krbLoginFailedCount") >= policy.number("krbPwdMaxFailure")
        && failed >= entry.time("krbLastAdminUnlock")) {
      state.lockUntil(
          lockEnd(failed, policy.number("krbPwdLockoutDuration")), "krbLoginFailedCount");
    }
  }

  /** The sign-in reads an account's own setting, but not the one for all who have none. */
  private boolean inheritsFactor(OldEntry settings) {
    List<byte[]> kinds = settings.fields("ipaUserAuthType").stream().map(Field::value).toList();
    return !entry.has("ipaUserAuthType") && SignInTerms.isFactor("ipauserauthtype", kinds);
  }

  private void activeDirectory() throws LdifException {
    long flags =
        entry.number("userAccountControl") | entry.number("msDS-User-Account-Control-Computed");
    state.disableIf((flags & ControlFlags.DISABLED) != 0, "userAccountControl");
    state.lockIf(
        (flags & (ControlFlags.LOCKED_OUT | ControlFlags.PASSWORD_EXPIRED)) != 0,
        "userAccountControl");
    state.disableIf(entry.isTrue("msDS-UserAccountDisabled"), "msDS-UserAccountDisabled");
    if (entry.number("accountExpires") > 0) {
      state.endAt(fileTime("accountExpires"), "accountExpires");
    }
    Kind kind =
        policies.governing(entry, Kind.FINE_GRAINED) != null ? Kind.FINE_GRAINED : Kind.DOMAIN;
    PolicySettings settings =
        policies.governing(entry, kind) instanceof OldEntry policy
            ? PolicySettings.of(policy, kind)
            : null;
    if (entry.number("lockoutTime") > 0) {
      state.lockUntil(
          lockEnd(fileTime("lockoutTime"), settings == null ? 0 : settings.lockout()),
          "lockoutTime");
    }
    if ((flags & ControlFlags.PASSWORD_NEVER_EXPIRES) == 0 && !isComputer(entry)) {
      state.requireChangeIf(entry.has("pwdLastSet", "0"), "pwdLastSet");
      state.lockIf(
          settings != null && state.outlasted(fileTime("pwdLastSet"), settings.maxAge()),
          kind == Kind.DOMAIN ? "the domain's maxPwdAge" : "its policy's msDS-MaximumPasswordAge");
    }
  }

  /** Its password never expires. */
  static boolean isComputer(OldEntry account) throws LdifException {
    return (account.number("userAccountControl") & COMPUTER) != 0;
  }

  private boolean passed(String attribute) throws LdifException {
    long time = entry.time(attribute);
    return time > 0 && state.clock().hasPassed(time);
  }

  private static long lockEnd(long start, long seconds) {
    return seconds <= 0 ? AccountState.NEVER : start + Math.min(seconds, AccountState.NEVER);
  }

  private long fileTime(String attribute) throws LdifException {
    return entry.number(attribute) / OldEntry.TICKS_A_SECOND - SECONDS_FROM_1601_TO_1970;
  }
}
