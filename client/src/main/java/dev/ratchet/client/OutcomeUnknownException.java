package dev.ratchet.client;

import com.unboundid.ldap.sdk.LDAPException;

/** A write was sent and not confirmed. It may have been saved, or may be saved later. */
public final class OutcomeUnknownException extends LDAPException {
  private static final long serialVersionUID = 1;

  OutcomeUnknownException(LDAPException cause) {
    super(cause.getResultCode(), "the write may or may not be saved: " + cause.getMessage(), cause);
  }
}
