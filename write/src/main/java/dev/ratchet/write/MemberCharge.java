package dev.ratchet.write;

import com.unboundid.ldap.sdk.LDAPException;
import dev.ratchet.write.request.Refusal;
import dev.ratchet.write.request.Requester;

/** Charges a client for the member values that its write keeps in memory, as they add up. */
final class MemberCharge {
  /** Fewer than these count as part of the request. */
  private static final int VALUES_A_CHARGE = 1024;

  private final Requester requester;
  private int values;

  MemberCharge(Requester requester) {
    this.requester = requester;
  }

  void addOne() throws Refusal {
    if (++values % VALUES_A_CHARGE == 0) {
      try {
        requester.holdMembers(values);
      } catch (LDAPException e) {
        throw Refusal.of(e.getResultCode(), String.valueOf(e.getMessage()));
      }
    }
  }
}
