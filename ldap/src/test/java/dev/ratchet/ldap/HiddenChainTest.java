package dev.ratchet.ldap;

import static dev.ratchet.ldap.Clinic.BASE;
import static dev.ratchet.ldap.Clinic.user;
import static dev.ratchet.ldap.Expect.refused;
import static org.assertj.core.api.Assertions.assertThat;

import com.unboundid.ldap.sdk.LDAPConnection;
import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.Modification;
import com.unboundid.ldap.sdk.ModificationType;
import com.unboundid.ldap.sdk.ModifyRequest;
import com.unboundid.ldap.sdk.ResultCode;
import com.unboundid.ldap.sdk.SearchResultEntry;
import com.unboundid.ldap.sdk.SearchScope;
import com.unboundid.ldap.sdk.controls.AssertionRequestControl;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** The in-chain rule follows only values that the caller can read. */
class HiddenChainTest extends OneClinic {
  private static final String INNER = "cn=inner," + BASE;
  private static final String MIDDLE = "cn=middle," + BASE;
  private static final String OUTER = "cn=outer," + BASE;

  @AutoClose static LDAPConnection user;

  @BeforeAll
  static void start() throws Exception {
    user = clinic.as(1);
    for (int i = 1; i <= 3; i++) {
      admin.modify(user(i), new Modification(ModificationType.REPLACE, "manager", user(i + 1)));
    }
    admin.add("dn: " + INNER, "objectClass: groupOfNames", "member: " + user(1));
    admin.add("dn: " + MIDDLE, "objectClass: groupOfNames", "member: " + INNER);
    admin.add("dn: " + OUTER, "objectClass: groupOfNames", "member: " + MIDDLE);
    admin.add(
        "dn: cn=links,cn=config",
        "objectClass: ratchetReadRule",
        "ratchetScope: " + user(3),
        "ratchetScope: " + MIDDLE,
        "ratchetAttribute: manager",
        "ratchetAttribute: member",
        "ratchetAttribute: memberOf");
  }

  @Test
  void inASearch() throws Exception {
    assertThat(found(admin, "manager", user(4))).contains(user(1), user(2), user(3));
    assertThat(found(user, "manager", user(4))).doesNotContain(user(1), user(2), user(3));
    assertThat(found(user, "manager", user(3))).contains(user(1), user(2));

    assertThat(found(admin, "member", user(1))).contains(INNER, MIDDLE, OUTER);
    assertThat(found(user, "member", user(1))).contains(INNER).doesNotContain(MIDDLE, OUTER);

    assertThat(found(user, "memberOf", OUTER)).isEmpty();
    assertThat(found(admin, "memberOf", MIDDLE)).containsExactlyInAnyOrder(INNER, user(1));
    assertThat(found(user, "memberOf", MIDDLE)).isEmpty();
    assertThat(found(user, "memberOf", INNER)).containsExactly(user(1));
  }

  @Test
  void inAnAssertion() throws Exception {
    ModifyRequest write =
        new ModifyRequest(user(1), new Modification(ModificationType.REPLACE, "mobile", "1"));
    write.setControls(new AssertionRequestControl(inChain("manager", user(4))));
    refused(ResultCode.ASSERTION_FAILED, () -> user.modify(write));
    admin.modify(write);
  }

  private static List<String> found(LDAPConnection client, String attribute, String dn)
      throws LDAPException {
    return client
        .search(BASE, SearchScope.SUB, inChain(attribute, dn), "1.1")
        .getSearchEntries()
        .stream()
        .map(SearchResultEntry::getDN)
        .toList();
  }

  private static String inChain(String attribute, String dn) {
    return "(" + attribute + ":1.2.840.113556.1.4.1941:=" + dn + ")";
  }
}
