package dev.ratchet.security;

import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.security.access.PasswordWrites;
import dev.ratchet.security.signin.Authenticator;
import dev.ratchet.store.StoreClosedException;
import dev.ratchet.write.request.PolicyError;
import dev.ratchet.write.request.WriteResult;
import java.util.concurrent.CompletionException;
import java.util.concurrent.RejectedExecutionException;

/** What a client is told when a sign-in or a write ends in an exception. */
final class Refusals {
  private static final System.Logger LOG = System.getLogger(Security.class.getName());

  private Refusals() {}

  static WriteResult of(Throwable failure, long usn) {
    Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
    if (cause instanceof LDAPException refusal) {
      return WriteResult.refused(refusal, usn);
    }
    if (cause instanceof PasswordWrites.PolicyException policy) {
      ResultCode code =
          policy.error == PolicyError.CHANGE_AFTER_RESET
              ? ResultCode.INSUFFICIENT_ACCESS_RIGHTS
              : ResultCode.CONSTRAINT_VIOLATION;
      return new WriteResult(
          code, null, String.valueOf(policy.getMessage()), usn, null, null, policy.error);
    }
    if (cause instanceof RejectedExecutionException) {
      return WriteResult.refused(
          ResultCode.BUSY, "too many passwords are waiting to be hashed", usn);
    }
    if (cause instanceof Authenticator.BehindException) {
      return WriteResult.refused(
          ResultCode.BUSY, "the password may have changed in another site; try again", usn);
    }
    if (cause instanceof StoreClosedException) {
      return WriteResult.refused(ResultCode.UNAVAILABLE, "the server is stopping", usn);
    }
    LOG.log(System.Logger.Level.ERROR, "could not check or hash a password", failure);
    return WriteResult.refused(ResultCode.OTHER, "internal error", usn);
  }
}
