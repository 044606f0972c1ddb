package dev.ratchet.security.signin;

import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.security.policy.Caller;
import dev.ratchet.security.policy.PolicyState;
import org.jspecify.annotations.Nullable;

/** The answer to a simple bind. The caller is anonymous unless it succeeded. */
public record BindResult(
    ResultCode code, String message, Caller caller, @Nullable PolicyState policy) {
  public static BindResult refused(ResultCode code, String message) {
    return new BindResult(code, message, Caller.ANONYMOUS, null);
  }
}
