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
import com.unboundid.ldap.sdk.SearchResult;
import com.unboundid.ldap.sdk.SearchResultEntry;
import com.unboundid.ldap.sdk.SearchScope;
import com.unboundid.ldap.sdk.controls.AssertionRequestControl;
import com.unboundid.ldap.sdk.controls.PostReadRequestControl;
import com.unboundid.ldap.sdk.controls.PostReadResponseControl;
import com.unboundid.ldap.sdk.controls.ServerSideSortRequestControl;
import com.unboundid.ldap.sdk.controls.SimplePagedResultsControl;
import com.unboundid.ldap.sdk.controls.SortKey;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Read rules and withdrawn access, as clients meet them. */
class ReadRightsTest extends OneClinic {
  private static final String VIP = "ou=vip," + PEOPLE;
  private static final String STAR = "cn=star," + VIP;

  @AutoClose static LDAPConnection user;

  @BeforeAll
  static void start() throws Exception {
    user = clinic.as(1);
    admin.add("dn: " + VIP, "objectClass: organizationalUnit");
    admin.add("dn: " + STAR, "objectClass: person", "sn: Name1");
    addRule("numbers", "ratchetAttribute: uidNumber");
    addRule("vip", "ratchetScope: " + VIP);
    addRule(
        "book", "ratchetScope: " + PEOPLE, "ratchetAttribute: uid", "ratchetAudience: anonymous");
  }

  @Test
  void aHiddenAttributeShowsNowhere() throws Exception {
    assertThat(user.getEntry(user(2)).hasAttribute("uidNumber")).isFalse();
    for (String filter :
        List.of(
            "(uidNumber=9002)", "(!(uidNumber=1))", "(uidNumber>=0)", "(:integerMatch:=9002)")) {
      assertThat(names(admin, "(&(uid=u2)" + filter + ")")).as(filter).hasSize(1);
      assertThat(names(user, "(&(uid=u2)" + filter + ")")).as(filter).isEmpty();
    }
    refused(
        ResultCode.INSUFFICIENT_ACCESS_RIGHTS, () -> user.compare(user(2), "uidNumber", "9002"));
    assertThat(sorted(user, true)).isEqualTo(sorted(user, false));
    assertThat(sorted(admin, true)).isNotEqualTo(sorted(admin, false));

    ModifyRequest phone =
        new ModifyRequest(user(1), new Modification(ModificationType.REPLACE, "mobile", "555"));
    phone.setControls(new PostReadRequestControl("uid", "uidNumber"));
    assertThat(PostReadResponseControl.get(user.modify(phone)).getEntry().getAttributes())
        .extracting("name")
        .containsExactly("uid");
    phone.setControls(new AssertionRequestControl("(uidNumber=9001)"));
    refused(ResultCode.ASSERTION_FAILED, () -> user.modify(phone));
  }

  @Test
  void aHiddenSubtreeLooksMissing() throws Exception {
    assertThat(names(admin, "(cn=star)")).containsExactly(STAR);
    assertThat(names(user, "(cn=star)")).isEmpty();
    for (String dn : List.of(VIP, STAR, "cn=nobody," + VIP, "ou=none," + PEOPLE)) {
      assertThat(
              refused(ResultCode.NO_SUCH_OBJECT, () -> user.search(dn, SearchScope.SUB, "(cn=*)"))
                  .getMatchedDN())
          .isEqualTo(PEOPLE);
      refused(ResultCode.NO_SUCH_OBJECT, () -> user.compare(dn, "cn", "star"));
    }
  }

  @Test
  void anonymousCallersSearchFromTheBaseAndSeeOnlyWhatIsOpened() throws Exception {
    try (LDAPConnection anonymous = clinic.anonymous()) {
      assertThat(
              anonymous.searchForEntry(BASE, SearchScope.SUB, "(uid=u2)", "*", "+").getAttributes())
          .extracting("name")
          .containsExactlyInAnyOrder("objectClass", "uid");
      assertThat(
              names(
                  anonymous,
                  "(|(objectClass=domain)(objectClass=groupOfNames)(sn=Name1)(objectClass=organizationalUnit))"))
          .containsExactly(PEOPLE);
      refused(
          ResultCode.INSUFFICIENT_ACCESS_RIGHTS,
          () -> anonymous.compare(BASE, "objectClass", "domain"));
    }
  }

  @Test
  void aResetEndsAPagedSearchWithAnError() throws Exception {
    try (LDAPConnection old = clinic.as(3)) {
      SearchRequest search = new SearchRequest(BASE, SearchScope.SUB, "(uid=*)");
      search.setControls(new SimplePagedResultsControl(5));
      SearchResult first = old.search(search);
      admin.modify(user(3), new Modification(ModificationType.REPLACE, "userPassword", "new"));

      search.setControls(
          new SimplePagedResultsControl(5, SimplePagedResultsControl.get(first).getCookie()));
      refused(ResultCode.INSUFFICIENT_ACCESS_RIGHTS, () -> old.search(search));
      refused(ResultCode.INSUFFICIENT_ACCESS_RIGHTS, () -> old.compare(user(2), "uid", "u2"));
      old.bind(user(3), "new");
      assertThat(names(old, "(uid=u2)")).hasSize(1);
    }
  }

  private static void addRule(String name, String... lines) throws Exception {
    admin.add(
        Stream.concat(
                Stream.of("dn: cn=" + name + ",cn=config", "objectClass: ratchetReadRule"),
                Stream.of(lines))
            .toArray(String[]::new));
  }

  private static List<String> names(LDAPConnection connection, String filter) throws LDAPException {
    return names(connection.search(BASE, SearchScope.SUB, filter));
  }

  private static List<String> names(SearchResult result) {
    return result.getSearchEntries().stream().map(SearchResultEntry::getDN).toList();
  }

  private static List<String> sorted(LDAPConnection connection, boolean reverse)
      throws LDAPException {
    SearchRequest search = new SearchRequest(BASE, SearchScope.SUB, "(uid=u19*)");
    search.setControls(new ServerSideSortRequestControl(new SortKey("uidNumber", reverse)));
    return names(connection.search(search));
  }
}
