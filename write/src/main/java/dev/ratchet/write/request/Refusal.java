package dev.ratchet.write.request;

import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.schema.Dn;
import org.jspecify.annotations.Nullable;

/** A refused write. It is an ordinary answer, so it carries no stack trace. */
public final class Refusal extends LDAPException {
  private static final long serialVersionUID = 1L;

  private @Nullable PolicyError policyError;

  private Refusal(ResultCode code, String message, @Nullable String matchedDn) {
    super(code, message, matchedDn, null);
  }

  public static Refusal of(ResultCode code, String message) {
    return new Refusal(code, message, null);
  }

  public static Refusal byPolicy(PolicyError error, String message) {
    Refusal refusal = of(ResultCode.CONSTRAINT_VIOLATION, message);
    refusal.policyError = error;
    return refusal;
  }

  @Nullable PolicyError policyError() {
    return policyError;
  }

  public static Refusal denied(String message) {
    return of(ResultCode.INSUFFICIENT_ACCESS_RIGHTS, message);
  }

  /** Refuses with constraintViolation unless the condition holds. */
  public static void require(boolean holds, String message) throws Refusal {
    if (!holds) {
      throw of(ResultCode.CONSTRAINT_VIOLATION, message);
    }
  }

  public static Refusal noSuchObject(String message, Dn matched) {
    return new Refusal(ResultCode.NO_SUCH_OBJECT, message, matched.toString());
  }

  @Override
  public synchronized Throwable fillInStackTrace() {
    return this;
  }
}
