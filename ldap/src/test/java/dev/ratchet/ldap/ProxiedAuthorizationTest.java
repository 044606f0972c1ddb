package dev.ratchet.ldap;

import static dev.ratchet.ldap.Clinic.user;
import static org.assertj.core.api.Assertions.assertThat;

import com.unboundid.asn1.ASN1OctetString;
import com.unboundid.ldap.sdk.Control;
import com.unboundid.ldap.sdk.Modification;
import com.unboundid.ldap.sdk.ModificationType;
import com.unboundid.ldap.sdk.ResultCode;
import com.unboundid.ldap.sdk.SearchRequest;
import com.unboundid.ldap.sdk.SearchScope;
import dev.ratchet.ldap.message.RequestControl;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** User 1 is a portal that may act for the people. */
class ProxiedAuthorizationTest extends OneClinic {
  @BeforeAll
  static void addRules() throws Exception {
    admin.add(
        "dn: cn=portal,cn=config",
        "objectClass: ratchetAccessRule",
        "ratchetRole: proxy",
        "ratchetScope: " + Clinic.PEOPLE,
        "member: " + user(1));
    admin.add(
        "dn: cn=desk,cn=config",
        "objectClass: ratchetAccessRule",
        "ratchetRole: help-desk",
        "member: " + user(1),
        "member: " + user(3));
  }

  @Test
  void aRequestHasTheOtherAccountsRightsAndNoMore() throws Exception {
    assertThat(Tools.run(clinic, 1, "ldapwhoami -e !authzid=u:u2"))
        .isEqualTo(new Tools(0, "dn:" + user(2) + "\n"));
    assertThat(replace("dn:" + user(2), 2, "mobile")).isZero();
    assertThat(replace("u:u2", 20, "userPassword")).isEqualTo(50);
    assertThat(replace("u:u3", 20, "userPassword")).isZero();
    assertThat(Tools.run(clinic, 1, "ldapsearch -e !authzid= -b " + user(2)).code()).isEqualTo(32);

    admin.add(
        "dn: cn=own,cn=config",
        "objectClass: ratchetReadRule",
        "ratchetAttribute: sn",
        "ratchetAudience: self");
    assertThat(
            Tools.run(
                    clinic,
                    1,
                    "ldapsearch -LLL -e !authzid=u:u2 -b " + Clinic.BASE + " (sn=Name2) 1.1")
                .output())
        .isEqualTo("dn: " + user(2) + "\n\n");
    assertThat(Tools.run(clinic, 1, "ldapcompare -e !authzid=u:u2 " + user(1) + " sn:Name1").code())
        .isEqualTo(50);
  }

  @Test
  void itGivesNoRoleAndPassesNoBar() throws Exception {
    admin.add(
        "dn: cn=admins,cn=config",
        "objectClass: ratchetAccessRule",
        "ratchetRole: administrator",
        "member: " + user(4));
    admin.add(
        "dn: cn=mail,cn=config",
        "objectClass: ratchetReadRule",
        "ratchetAttribute: mail",
        "member: " + user(5));
    admin.add(
        "dn: cn=hidden,cn=config", "objectClass: ratchetReadRule", "ratchetScope: " + user(6));
    admin.add(
        "dn: cn=codes,cn=config",
        "objectClass: ratchetPolicy",
        "ratchetNeedsCode: TRUE",
        "member: " + user(7));
    admin.modify(user(8), new Modification(ModificationType.ADD, "nsAccountLock", "TRUE"));
    admin.add("dn: uid=outside," + Clinic.BASE, "objectClass: account");
    Tools refusal = Tools.run(clinic, 2, "ldapwhoami -e !authzid=u:u9");
    assertThat(refusal.output()).contains("(123)");
    for (String identity :
        List.of(
            "u:u4",
            "u:u5",
            "u:u6",
            "u:u7",
            "u:u8",
            "u:outside",
            "u:nobody",
            "u9",
            "dn:,",
            "dn:" + Clinic.ADMIN)) {
      assertThat(Tools.run(clinic, 1, "ldapwhoami -e !authzid=" + identity))
          .as(identity)
          .isEqualTo(refusal);
    }
    assertThat(Tools.run(clinic, 4, "ldapwhoami -e !authzid=u:u5").code()).isZero();
    assertThat(Tools.run(clinic, 4, "ldapwhoami -e !authzid=dn:" + Clinic.ADMIN))
        .isEqualTo(refusal);
  }

  @Test
  void theControlMustBeCritical() throws Exception {
    SearchRequest search = new SearchRequest(user(2), SearchScope.BASE, "(&)");
    search.addControl(new Control(RequestControl.PROXIED.oid, false, new ASN1OctetString("u:u2")));
    Expect.refused(ResultCode.PROTOCOL_ERROR, () -> admin.search(search));
  }

  private static int replace(String identity, int target, String attribute) throws Exception {
    return Tools.run(
            clinic,
            1,
            "ldapmodify -e !authzid=" + identity,
            "dn: %s\nchangetype: modify\nreplace: %s\n%2$s: 12345\n"
                .formatted(user(target), attribute))
        .code();
  }
}
