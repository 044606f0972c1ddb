package dev.ratchet.ldap;

import static com.unboundid.ldap.sdk.ModificationType.ADD;
import static com.unboundid.ldap.sdk.ModificationType.DELETE;
import static com.unboundid.ldap.sdk.ModificationType.REPLACE;
import static dev.ratchet.ldap.Clinic.BASE;
import static dev.ratchet.ldap.Clinic.user;
import static dev.ratchet.ldap.Expect.refused;
import static org.assertj.core.api.Assertions.assertThat;

import com.unboundid.ldap.sdk.LDAPConnection;
import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.Modification;
import com.unboundid.ldap.sdk.ModifyRequest;
import com.unboundid.ldap.sdk.ResultCode;
import com.unboundid.ldap.sdk.SearchScope;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A value that names a hidden entry is hidden with it. */
class HiddenNamesTest extends OneClinic {
  private static final String VIP = "ou=vip," + BASE;
  private static final String HIDDEN = "cn=star," + VIP;
  private static final String CLUB = "cn=club," + VIP;
  private static final String WARD = "cn=ward," + BASE;

  /** A subtree administrator of the whole base, whom the rule does not admit. */
  @AutoClose static LDAPConnection clerk;

  @BeforeAll
  static void start() throws Exception {
    admin.add("dn: " + VIP, "objectClass: organizationalUnit");
    admin.add("dn: " + HIDDEN, "objectClass: person", "sn: star");
    admin.add("dn: " + CLUB, "objectClass: groupOfNames", "member: " + user(2));
    addGroup(WARD);
    admin.add(
        "dn: cn=unique," + BASE,
        "objectClass: groupOfUniqueNames",
        "uniqueMember: " + HIDDEN + "#'01'B");
    admin.modify(user(2), new Modification(REPLACE, "manager", HIDDEN));
    admin.add("dn: cn=vip,cn=config", "objectClass: ratchetReadRule", "ratchetScope: " + VIP);
    admin.add(
        "dn: cn=clerk,cn=config",
        "objectClass: ratchetAccessRule",
        "ratchetRole: subtree-administrator",
        "member: " + user(1));
    clerk = clinic.as(1);
  }

  @Test
  void inResults() throws Exception {
    assertThat(values(clerk, WARD, "member")).containsExactly(user(2));
    assertThat(values(clerk, WARD, "seeAlso")).containsExactly(user(2));
    assertThat(values(clerk, user(2), "memberOf")).contains(WARD).doesNotContain(CLUB);
    assertThat(values(clerk, user(2), "manager")).isNull();
    assertThat(values(clerk, "cn=unique," + BASE, "uniqueMember")).isNull();
    assertThat(values(admin, WARD, "member")).contains(HIDDEN);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "(member=" + HIDDEN + ")",
        "(seeAlso=" + HIDDEN + ")",
        "(memberOf=" + CLUB + ")",
        "(manager=*)",
        "(uniqueMember=" + HIDDEN + "#'01'B)",
        "(member:1.2.840.113556.1.4.1941:=" + HIDDEN + ")",
        "(memberOf:1.2.840.113556.1.4.1941:=" + CLUB + ")",
        "(member:distinguishedNameMatch:=" + HIDDEN + ")"
      })
  void inFilters(String filter) throws Exception {
    assertThat(count(admin, filter)).isPositive();
    assertThat(count(clerk, filter)).isZero();
    assertThat(count(clerk, "(!" + filter + ")")).isEqualTo(count(clerk, "(objectClass=*)"));
  }

  @Test
  void inACompare() throws Exception {
    assertThat(clerk.compare(WARD, "member", HIDDEN).compareMatched()).isFalse();
    assertThat(clerk.compare(WARD, "member", user(2)).compareMatched()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"member", "seeAlso"})
  void aWriteNeitherRemovesNorRevealsOne(String attribute) throws Exception {
    String group = "cn=" + attribute + "," + BASE;
    addGroup(group);
    clerk.modify(group, new Modification(REPLACE, attribute, user(3)));
    assertThat(values(admin, group, attribute)).containsExactlyInAnyOrder(user(3), HIDDEN);
    clerk.modify(group, new Modification(DELETE, attribute));
    assertThat(values(admin, group, attribute)).containsExactly(HIDDEN);

    for (String name : new String[] {HIDDEN, "cn=nobody," + VIP}) {
      refused(
          ResultCode.NO_SUCH_ATTRIBUTE,
          () -> clerk.modify(group, new Modification(DELETE, attribute, name)));
      refused(
          ResultCode.INSUFFICIENT_ACCESS_RIGHTS,
          () -> clerk.modify(group, new Modification(ADD, attribute, name)));
      refused(
          ResultCode.INSUFFICIENT_ACCESS_RIGHTS,
          () -> clerk.add("dn: cn=new," + BASE, "objectClass: groupOfNames", "member: " + name));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"member", "seeAlso"})
  void aReplaceMeetsTheValuesThatWereAddedWhileItWaited(String attribute) throws Exception {
    String group = "cn=racing " + attribute + "," + BASE;
    admin.add(
        "dn: " + group, "objectClass: groupOfNames", "member: " + user(3), "seeAlso: " + user(3));
    int submitted = clinic.replica.submitted.get();
    clinic.replica.writeGate.acquire();
    var add =
        admin.asyncModify(
            new ModifyRequest(group, new Modification(ADD, attribute, HIDDEN, user(4))), null);
    Expect.eventually(() -> clinic.replica.submitted.get() > submitted);
    var replace =
        clerk.asyncModify(
            new ModifyRequest(group, new Modification(REPLACE, attribute, user(3))), null);
    Expect.eventually(() -> clinic.replica.submitted.get() > submitted + 1);
    clinic.replica.writeGate.release();

    assertThat(List.of(add.get().getResultCode(), replace.get().getResultCode()))
        .containsOnly(ResultCode.SUCCESS);
    assertThat(values(admin, group, attribute)).containsExactlyInAnyOrder(user(3), HIDDEN);
  }

  @Test
  void oneThatAReplaceKeepsDoesNotLeaveItsPolicy() throws Exception {
    String group = "cn=doctors," + BASE;
    admin.add(
        "dn: " + group, "objectClass: groupOfNames", "member: " + user(5), "member: " + HIDDEN);
    admin.add(
        "dn: cn=strict,cn=config",
        "objectClass: ratchetPolicy",
        "pwdMinLength: 16",
        "member: " + group);

    clerk.modify(group, new Modification(REPLACE, "member", user(5), user(6)));

    assertThat(values(admin, group, "member")).containsExactlyInAnyOrder(user(5), user(6), HIDDEN);
  }

  @Test
  void aRuleStillHidesAnAttributeThatHasBecomeASecret() throws Exception {
    String oid = "1.3.6.1.4.1.32473.1";
    String named = "( " + oid + " NAME 'doorPin' ";
    admin.modify(
        "cn=schema",
        new Modification(ADD, "attributeTypes", named + "SYNTAX 1.3.6.1.4.1.1466.115.121.1.40 )"));
    admin.add("dn: cn=pins,cn=config", "objectClass: ratchetReadRule", "ratchetAttribute: doorPin");
    admin.add(
        "dn: cn=sync,cn=config",
        "objectClass: ratchetAccessRule",
        "ratchetRole: password-reader",
        "member: " + user(7));
    admin.modify(
        user(8),
        new Modification(ADD, "objectClass", "extensibleObject"),
        new Modification(ADD, "doorPin", "4711"));
    admin.modify(
        "cn=schema",
        new Modification(DELETE, "attributeTypes", oid),
        new Modification(ADD, "attributeTypes", named + "SUP userPassword )"));

    try (LDAPConnection reader = clinic.as(7)) {
      assertThat(values(reader, user(8), "userPassword")).isNotEmpty();
      assertThat(values(reader, user(8), "doorPin")).isNull();
    }
  }

  private static void addGroup(String dn) throws Exception {
    admin.add(
        "dn: " + dn,
        "objectClass: groupOfNames",
        "member: " + user(2),
        "member: " + HIDDEN,
        "seeAlso: " + user(2),
        "seeAlso: " + HIDDEN);
  }

  private static String[] values(LDAPConnection client, String dn, String attribute)
      throws LDAPException {
    return client.getEntry(dn, attribute).getAttributeValues(attribute);
  }

  private static int count(LDAPConnection client, String filter) throws LDAPException {
    return client.search(BASE, SearchScope.SUB, filter, "1.1").getEntryCount();
  }
}
