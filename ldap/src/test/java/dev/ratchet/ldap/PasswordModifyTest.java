package dev.ratchet.ldap;

import static dev.ratchet.ldap.Clinic.user;
import static org.assertj.core.api.Assertions.assertThat;

import com.unboundid.ldap.sdk.ExtendedResult;
import com.unboundid.ldap.sdk.LDAPConnection;
import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.ResultCode;
import com.unboundid.ldap.sdk.extensions.PasswordModifyExtendedRequest;
import org.junit.jupiter.api.Test;

/** Password Modify takes the names that a bind takes. */
class PasswordModifyTest extends OneClinic {
  @Test
  void anAdministratorAndTheOwnerNameTheAccountByItsUid() throws Exception {
    try (LDAPConnection owner = clinic.as(1)) {
      assertThat(set(owner, "u:" + uid(1), "her own password").getResultCode())
          .isEqualTo(ResultCode.SUCCESS);
      owner.bind(user(1), "her own password");
      assertThat(set(admin, uid(1) + "@clinic.example", "a reset password").getResultCode())
          .isEqualTo(ResultCode.SUCCESS);
      owner.bind(user(1), "a reset password");
    }
  }

  @Test
  void aHiddenAccountIsAnsweredLikeAMissingOne() throws Exception {
    admin.add("dn: cn=hide,cn=config", "objectClass: ratchetReadRule", "ratchetScope: " + user(4));
    try (LDAPConnection stranger = clinic.as(2)) {
      assertThat(set(stranger, "u:" + uid(3), "stolen password").getResultCode())
          .isEqualTo(ResultCode.INSUFFICIENT_ACCESS_RIGHTS);
      ExtendedResult missing = set(stranger, "u:nobody", "stolen password");
      assertThat(missing.getResultCode()).isEqualTo(ResultCode.NO_SUCH_OBJECT);
      assertThat(set(stranger, "u:" + uid(4), "stolen password"))
          .extracting("resultCode", "diagnosticMessage", "matchedDN")
          .containsExactly(
              missing.getResultCode(), missing.getDiagnosticMessage(), missing.getMatchedDN());
    }
  }

  private static String uid(int person) throws LDAPException {
    return admin.getEntry(user(person), "uid").getAttributeValue("uid");
  }

  private static ExtendedResult set(LDAPConnection client, String name, String password)
      throws LDAPException {
    return client.processExtendedOperation(new PasswordModifyExtendedRequest(name, null, password));
  }
}
