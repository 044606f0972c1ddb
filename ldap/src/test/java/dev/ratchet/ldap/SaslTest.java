package dev.ratchet.ldap;

import static dev.ratchet.ldap.Clinic.user;
import static dev.ratchet.ldap.Expect.refused;
import static org.assertj.core.api.Assertions.assertThat;

import com.unboundid.ldap.sdk.LDAPConnection;
import com.unboundid.ldap.sdk.PLAINBindRequest;
import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.security.signin.AccountName;
import java.util.List;
import org.junit.jupiter.api.Test;

/** SASL PLAIN. */
class SaslTest extends OneClinic {
  @Test
  void plainTakesAUidAndActsForNobodyElse() throws Exception {
    try (LDAPConnection connection = clinic.anonymous()) {
      for (String name : List.of("u1", "u:u1", "dn:" + user(1))) {
        connection.bind(new PLAINBindRequest(name, "secret-1"));
        assertThat(connection.getEntry(user(2))).isNotNull();
        refused(
            ResultCode.INVALID_CREDENTIALS,
            () -> connection.bind(new PLAINBindRequest(name, "secret-2")));
      }
      refused(
          ResultCode.INVALID_CREDENTIALS, () -> connection.bind(new PLAINBindRequest("u1", "")));
      refused(
          ResultCode.INSUFFICIENT_ACCESS_RIGHTS,
          () -> connection.bind(new PLAINBindRequest("u1", "u2", "secret-1")));
    }
  }

  @Test
  void plainTakesEveryNameOfTheAccountAsItsIdentityAndTellsAGuesserNothing() throws Exception {
    try (LDAPConnection connection = clinic.anonymous()) {
      for (String own : List.of("u:U3", "U:u3", "dn:" + user(3))) {
        connection.bind(new PLAINBindRequest("u3", own, "secret-3"));
      }
      refused(
          ResultCode.INVALID_CREDENTIALS,
          () -> connection.bind(new PLAINBindRequest("u3", "dn:" + user(2), "wrong")));
    }
  }

  @Test
  void anEntryThatIsNoAccountTakesNoNameAway() throws Exception {
    try (LDAPConnection connection = clinic.admin()) {
      connection.add(
          "dn: uid=u4,dc=clinic,dc=example",
          "objectClass: alias",
          "objectClass: extensibleObject",
          "aliasedObjectName: " + user(4));
      connection.bind(new PLAINBindRequest("u4", "secret-4"));
      connection.bind("u4@clinic.example", "secret-4");
    }
  }

  @Test
  void aMachineWithoutAPasswordIsFoundAndNeverTakenForANamesake() throws Exception {
    try (LDAPConnection connection = clinic.admin()) {
      for (String kind : List.of("device", "applicationProcess", "organizationalRole")) {
        String dn = "cn=" + kind + ",dc=clinic,dc=example";
        connection.add("dn: " + dn, "objectClass: " + kind);
        assertThat(new AccountName("cn", kind).holders(_ -> true, clinic.directory))
            .singleElement()
            .hasToString(dn);
        assertThat(AccountName.ofIdentity("dn:" + dn, clinic.directory)).hasToString(dn);
      }
      connection.add("dn: sn=twin,dc=clinic,dc=example", "objectClass: person", "cn: device");
      assertThat(new AccountName("cn", "device").holders(_ -> true, clinic.directory)).hasSize(2);
    }
  }

  @Test
  void aPrincipalThatTwoAccountsHaveIsNotLookedUpInAnotherAttribute() throws Exception {
    String principal = "u5@CLINIC.EXAMPLE";
    assertThat(AccountName.ofPrincipal(principal, clinic.directory)).hasToString(user(5));
    try (LDAPConnection connection = clinic.admin()) {
      connection.add(
          "dn: cn=namesake,dc=clinic,dc=example",
          "objectClass: person",
          "objectClass: extensibleObject",
          "sn: x",
          "sAMAccountName: u5");
    }
    assertThat(AccountName.ofPrincipal(principal, clinic.directory)).isNull();
  }
}
