package dev.ratchet.interop.foreign;

import dev.ratchet.interop.foreign.OldPolicies.Kind;
import dev.ratchet.interop.ldif.LdifException;
import dev.ratchet.security.policy.Policy;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Another server's password policy in the terms of a {@code ratchetPolicy}. Times are in seconds,
 * and zero turns a rule off.
 */
record PolicySettings(
    long maxAge,
    long minAge,
    long warning,
    long graceSignIns,
    long minLength,
    long inHistory,
    long maxFailures,
    long lockout,
    long failureWindow,
    boolean mustChange) {
  private static final long DAY = 86_400;

  static PolicySettings of(OldEntry policy, Kind kind) throws LdifException {
    return switch (kind) {
      case PASSWORD -> passwordPolicy(policy);
      case DS389 -> directoryServer389(policy);
      case KERBEROS -> kerberos(policy);
      case FINE_GRAINED -> fineGrained(policy);
      case DOMAIN -> activeDirectory(policy);
      default -> throw new IllegalArgumentException(kind + " is no password policy");
    };
  }

  private static PolicySettings passwordPolicy(OldEntry policy) throws LdifException {
    boolean checksLength = !policy.isFromOpenLdap() || policy.number("pwdCheckQuality") > 0;
    return new PolicySettings(
        policy.number("pwdMaxAge"),
        policy.number("pwdMinAge"),
        policy.number("pwdExpireWarning"),
        policy.number("pwdGraceAuthNLimit"),
        checksLength ? policy.number("pwdMinLength") : 0,
        policy.number("pwdInHistory"),
        policy.isTrue("pwdLockout") ? policy.number("pwdMaxFailure") : 0,
        policy.number("pwdLockoutDuration"),
        policy.number("pwdFailureCountInterval"),
        policy.isTrue("pwdMustChange"));
  }

  /**
   * A setting counts only if its switch is on, and one that is absent has that server's default.
   */
  private static PolicySettings directoryServer389(OldEntry policy) throws LdifException {
    return new PolicySettings(
        policy.has("passwordExp", "on") ? policy.duration("passwordMaxAge", 100 * DAY) : 0,
        policy.duration("passwordMinAge", 0),
        policy.duration("passwordWarning", DAY),
        policy.number("passwordGraceLimit"),
        policy.has("passwordCheckSyntax", "on") ? policy.duration("passwordMinLength", 8) : 0,
        policy.has("passwordHistory", "on") ? policy.duration("passwordInHistory", 6) : 0,
        policy.has("passwordLockout", "on") ? policy.duration("passwordMaxFailure", 3) : 0,
        policy.has("passwordUnlock", "off") ? 0 : policy.duration("passwordLockoutDuration", 3600),
        policy.duration("passwordResetFailureCount", 600),
        policy.has("passwordMustChange", "on"));
  }

  private static PolicySettings kerberos(OldEntry policy) throws LdifException {
    return new PolicySettings(
        policy.number("krbMaxPwdLife"),
        policy.number("krbMinPwdLife"),
        14 * DAY,
        0,
        policy.number("krbPwdMinLength"),
        policy.number("krbPwdHistoryLength"),
        policy.number("krbPwdMaxFailure"),
        policy.number("krbPwdLockoutDuration"),
        policy.number("krbPwdFailureCountInterval"),
        false);
  }

  private static PolicySettings fineGrained(OldEntry policy) throws LdifException {
    return new PolicySettings(
        policy.interval("msDS-MaximumPasswordAge"),
        policy.interval("msDS-MinimumPasswordAge"),
        14 * DAY,
        0,
        policy.number("msDS-MinimumPasswordLength"),
        policy.number("msDS-PasswordHistoryLength"),
        policy.number("msDS-LockoutThreshold"),
        policy.interval("msDS-LockoutDuration"),
        policy.interval("msDS-LockoutObservationWindow"),
        false);
  }

  private static PolicySettings activeDirectory(OldEntry domain) throws LdifException {
    return new PolicySettings(
        domain.interval("maxPwdAge"),
        domain.interval("minPwdAge"),
        14 * DAY,
        0,
        domain.number("minPwdLength"),
        domain.number("pwdHistoryLength"),
        domain.number("lockoutThreshold"),
        domain.interval("lockoutDuration"),
        domain.interval("lockOutObservationWindow"),
        false);
  }

  /**
   * A group's policy states every setting, since it would get the others from the general one. The
   * general one keeps Ratchet's own lockout where the old server had none.
   */
  Map<String, String> attributes(boolean general, long leastLength) {
    Map<String, String> attributes = new LinkedHashMap<>();
    attributes.put("pwdMaxAge", text(maxAge));
    attributes.put("pwdMinAge", text(minAge));
    attributes.put("pwdExpireWarning", text(warning));
    attributes.put("pwdGraceAuthNLimit", text(graceSignIns));
    attributes.put("pwdMinLength", text(minLength > 0 ? minLength : leastLength));
    attributes.put("pwdInHistory", text(Math.min(inHistory, Policy.MAX_IN_HISTORY)));
    if (maxFailures > 0 || !general) {
      attributes.put("pwdMaxFailure", text(maxFailures));
    }
    if (maxFailures > 0) {
      attributes.put("pwdLockoutDuration", text(lockout));
      attributes.put("pwdFailureCountInterval", text(failureWindow));
    }
    attributes.put("pwdMustChange", mustChange ? "TRUE" : "FALSE");
    return attributes;
  }

  /** Active Directory writes "never" as the longest time that it can. */
  private static String text(long setting) {
    return Long.toString(setting < 0 || setting > Integer.MAX_VALUE ? 0 : setting);
  }
}
