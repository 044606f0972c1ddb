package dev.ratchet.ldap.message;

import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.ldap.wire.BerWriter;
import dev.ratchet.ldap.wire.Tag;
import dev.ratchet.security.policy.Caller;
import dev.ratchet.security.policy.PolicyState;
import dev.ratchet.write.request.PolicyError;
import org.jspecify.annotations.Nullable;

/** The password policy response control (draft-behera-ldap-password-policy, section 6.2). */
public final class PolicyControl {
  private static final int WARNING = 0xA0;

  private PolicyControl() {}

  /** Adds the control if the request asked for it. It is empty when there is nothing to say. */
  public static LdapReply add(LdapReply reply, LdapRequest request, @Nullable PolicyState state) {
    if (!request.has(RequestControl.PASSWORD_POLICY)) {
      return reply;
    }
    BerWriter out = new BerWriter(32);
    int value = out.begin(Tag.SEQUENCE);
    if (state != null) {
      write(state, out);
    }
    out.end(value);
    return reply.withControl(RequestControl.PASSWORD_POLICY.oid, out.toArray());
  }

  /** Explains a read that was refused because the caller's password has to be changed. */
  public static LdapReply addToRefusal(LdapReply reply, LdapRequest request, Caller caller) {
    return caller.mustChangePassword() && reply.code.equals(ResultCode.INSUFFICIENT_ACCESS_RIGHTS)
        ? add(reply, request, PolicyState.of(PolicyError.CHANGE_AFTER_RESET))
        : reply;
  }

  private static void write(PolicyState state, BerWriter out) {
    boolean expiring = state.secondsUntilExpiry() != PolicyState.ABSENT;
    if (expiring || state.graceSignIns() != PolicyState.ABSENT) {
      int warning = out.begin(WARNING);
      out.integer(
          Tag.field(expiring ? 0 : 1),
          expiring ? state.secondsUntilExpiry() : state.graceSignIns());
      out.end(warning);
    }
    if (state.error() != null) {
      out.integer(Tag.field(1), state.error().code());
    }
  }
}
