package dev.ratchet.ldap;

import static dev.ratchet.ldap.Clinic.user;
import static dev.ratchet.ldap.Expect.refused;
import static org.assertj.core.api.Assertions.assertThat;

import com.unboundid.ldap.sdk.LDAPConnection;
import com.unboundid.ldap.sdk.LDAPConnectionPool;
import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.Modification;
import com.unboundid.ldap.sdk.ModificationType;
import com.unboundid.ldap.sdk.ResultCode;
import org.junit.jupiter.api.Test;

/** How a client goes on after its account was locked out. */
class EndedSignInTest extends OneClinic {
  private static final String LOCK = "pwdAccountLockedTime";

  @Test
  void itBindsAgainOnTheSameConnection() throws Exception {
    try (LDAPConnection client = clinic.as(1)) {
      lockOut(1);
      lift(1);
      refused(ResultCode.INSUFFICIENT_ACCESS_RIGHTS, () -> client.getEntry(user(1)));
      client.bind(user(1), "secret-1");
      assertThat(client.getEntry(user(1))).isNotNull();
    }
  }

  @Test
  void aPoolThatNeverBindsAgainGetsANewConnection() throws Exception {
    try (LDAPConnection first = clinic.as(2);
        LDAPConnectionPool pool = new LDAPConnectionPool(first, 1)) {
      pool.setRetryFailedOperationsDueToInvalidConnections(true);
      lockOut(2);
      for (int i = 0; i < 2; i++) {
        refused(ResultCode.INSUFFICIENT_ACCESS_RIGHTS, () -> pool.getEntry(user(2)));
      }
      lift(2);
      assertThat(pool.getEntry(user(2))).isNotNull();
      assertThat(first.isConnected()).isFalse();
    }
  }

  private static void lockOut(int number) throws LDAPException {
    admin.modify(user(number), new Modification(ModificationType.ADD, LOCK, "20990101000000Z"));
  }

  private static void lift(int number) throws LDAPException {
    admin.modify(user(number), new Modification(ModificationType.DELETE, LOCK));
  }
}
