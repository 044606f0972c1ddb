package dev.ratchet.ldap;

import static dev.ratchet.ldap.Clinic.BASE;
import static dev.ratchet.ldap.Clinic.PEOPLE;
import static dev.ratchet.ldap.Clinic.user;
import static dev.ratchet.ldap.Expect.refused;
import static org.assertj.core.api.Assertions.assertThat;

import com.unboundid.ldap.sdk.LDAPConnection;
import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.Modification;
import com.unboundid.ldap.sdk.ModificationType;
import com.unboundid.ldap.sdk.ModifyRequest;
import com.unboundid.ldap.sdk.ResultCode;
import com.unboundid.ldap.sdk.SearchRequest;
import com.unboundid.ldap.sdk.SearchResultEntry;
import com.unboundid.ldap.sdk.SearchScope;
import com.unboundid.ldap.sdk.controls.AssertionRequestControl;
import com.unboundid.ldap.sdk.controls.PostReadRequestControl;
import com.unboundid.ldap.sdk.controls.PostReadResponseControl;
import com.unboundid.ldap.sdk.controls.ServerSideSortRequestControl;
import com.unboundid.ldap.sdk.controls.SortKey;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** The attributes that count an entry's children count only those that the caller can see. */
class HiddenCountTest extends OneClinic {
  private static final String HAS = "hasSubordinates";
  private static final String NUMBER = "numSubordinates";

  @AutoClose static LDAPConnection user;

  /** The first user has two hidden children, and the second a hidden and a visible one. */
  @BeforeAll
  static void start() throws Exception {
    user = clinic.as(1);
    for (int i = 1; i <= 2; i++) {
      admin.add("dn: cn=a," + user(i), "objectClass: device");
      admin.add("dn: cn=b," + user(i), "objectClass: device");
    }
    admin.add(
        "dn: cn=devices,cn=config",
        "objectClass: ratchetReadRule",
        "ratchetScope: cn=a," + user(1),
        "ratchetScope: cn=b," + user(1),
        "ratchetScope: cn=a," + user(2),
        "ratchetScope: " + user(3));
  }

  @Test
  void inAResult() throws Exception {
    assertThat(counts(admin, user(1))).containsExactly("TRUE", "2");
    assertThat(counts(user, user(1))).containsExactly("FALSE", "0");
    assertThat(counts(user, user(2))).containsExactly("TRUE", "1");
    assertThat(counts(user, PEOPLE)).containsExactly("TRUE", String.valueOf(Clinic.USERS - 1));
  }

  @Test
  void inAFilterAndACompare() throws Exception {
    assertThat(found("(hasSubordinates=TRUE)")).contains(user(2)).doesNotContain(user(1));
    assertThat(found("(numSubordinates=1)")).containsExactly(user(2));
    assertThat(user.compare(user(1), HAS, "TRUE").compareMatched()).isFalse();
  }

  @Test
  void inASort() throws Exception {
    SearchRequest sorted = new SearchRequest(BASE, SearchScope.SUB, "(|(uid=u1)(uid=u2))", "1.1");
    for (boolean reverse : List.of(false, true)) {
      sorted.setControls(new ServerSideSortRequestControl(true, new SortKey(NUMBER, reverse)));
      assertThat(user.search(sorted).getSearchEntries().getFirst().getDN())
          .isEqualTo(user(reverse ? 2 : 1));
    }
  }

  @Test
  void inAWritesControls() throws Exception {
    ModifyRequest write =
        new ModifyRequest(user(1), new Modification(ModificationType.REPLACE, "mobile", "1"));
    write.setControls(new AssertionRequestControl("(hasSubordinates=TRUE)"));
    refused(ResultCode.ASSERTION_FAILED, () -> user.modify(write));
    write.setControls(new PostReadRequestControl(HAS));
    assertThat(PostReadResponseControl.get(user.modify(write)).getEntry().getAttributeValue(HAS))
        .isEqualTo("FALSE");
  }

  private static List<String> counts(LDAPConnection client, String dn) throws LDAPException {
    SearchResultEntry entry = client.getEntry(dn, HAS, NUMBER);
    return List.of(entry.getAttributeValue(HAS), entry.getAttributeValue(NUMBER));
  }

  private static List<String> found(String filter) throws LDAPException {
    return user.search(PEOPLE, SearchScope.ONE, filter, "1.1").getSearchEntries().stream()
        .map(SearchResultEntry::getDN)
        .toList();
  }
}
