package dev.ratchet.security.policy;

import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.write.request.Refusal;

/** What is left of a sign-in, given what has happened to the account since. */
public enum Standing {
  GOOD,
  MUST_CHANGE_PASSWORD,
  WITHDRAWN;

  public void requireGood() throws Refusal {
    if (this != GOOD) {
      throw Refusal.of(
          ResultCode.INSUFFICIENT_ACCESS_RIGHTS,
          this == MUST_CHANGE_PASSWORD
              ? "the password must be changed first"
              : "since it signed in, the account was locked, disabled, deleted or given another password; bind again");
    }
  }
}
