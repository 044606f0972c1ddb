package dev.ratchet.ldap;

import static dev.ratchet.ldap.Clinic.BASE;
import static dev.ratchet.ldap.Clinic.EVERYONE;
import static dev.ratchet.ldap.Clinic.user;
import static dev.ratchet.ldap.Expect.refused;
import static org.assertj.core.api.Assertions.assertThat;

import com.unboundid.ldap.sdk.LDAPConnection;
import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.ResultCode;
import com.unboundid.ldap.sdk.SearchRequest;
import com.unboundid.ldap.sdk.SearchResult;
import com.unboundid.ldap.sdk.SearchResultEntry;
import com.unboundid.ldap.sdk.SearchScope;
import com.unboundid.ldap.sdk.controls.ContentSyncRequestControl;
import com.unboundid.ldap.sdk.controls.ContentSyncRequestMode;
import com.unboundid.ldap.sdk.controls.ServerSideSortRequestControl;
import com.unboundid.ldap.sdk.controls.SortKey;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A rule that hides a group's members hides the group in their memberOf. */
class HiddenMembershipTest extends OneClinic {
  private static final String CASES = "ou=cases," + BASE;
  private static final String STORED = "cn=a stored," + CASES;
  private static final String DYNAMIC = "cn=a dynamic," + CASES;
  private static final String FIRM = "cn=firm," + CASES;
  private static final String UNIQUE = "cn=unique," + CASES;
  private static final String OUTER = "cn=outer," + BASE;
  private static final String VEILED = "cn=veiled," + BASE;
  private static final String CHAIN = ":1.2.840.113556.1.4.1941:";

  @AutoClose static LDAPConnection stranger;

  @BeforeAll
  static void start() throws Exception {
    admin.add("dn: " + CASES, "objectClass: organizationalUnit");
    admin.add(
        "dn: " + STORED, "objectClass: groupOfNames", "member: " + user(1), "member: " + user(4));
    admin.add("dn: " + FIRM, "objectClass: groupOfNames", "member: " + user(4));
    admin.add("dn: " + UNIQUE, "objectClass: groupOfUniqueNames", "uniqueMember: " + user(3));
    admin.add(
        "dn: " + DYNAMIC,
        "objectClass: groupOfURLs",
        "memberURL: ldap:///" + user(1) + "??base?(objectClass=*)");
    admin.add(
        "dn: " + OUTER, "objectClass: groupOfNames", "member: " + STORED, "member: " + DYNAMIC);
    admin.add("dn: cn=b open," + BASE, "objectClass: groupOfNames", "member: " + user(6));
    rule("cases", CASES, "member", "member: " + user(5));
    rule("firm", FIRM, "member", "ratchetAudience: nobody-else");
    rule("own", user(4), "memberOf", "ratchetAudience: self");
    admin.add("dn: " + VEILED, "objectClass: groupOfNames", "member: " + user(7));
    admin.add("dn: cn=veil,cn=config", "objectClass: ratchetReadRule", "ratchetScope: " + VEILED);
    stranger = clinic.as(2);
  }

  private static void rule(String name, String scope, String attribute, String admitted)
      throws Exception {
    admin.add(
        "dn: cn=" + name + ",cn=config",
        "objectClass: ratchetReadRule",
        "ratchetScope: " + scope,
        "ratchetAttribute: " + attribute,
        admitted);
  }

  @Test
  void inResultsAndTheFeed() throws Exception {
    assertThat(groups(stranger, 1)).containsExactly(EVERYONE);
    assertThat(stranger.getEntry(user(1), "tokenGroups").getAttribute("tokenGroups"))
        .isEqualTo(stranger.getEntry(user(2), "tokenGroups").getAttribute("tokenGroups"));
    SearchRequest feed = new SearchRequest(user(1), SearchScope.BASE, "(cn=*)", "memberOf");
    feed.setControls(new ContentSyncRequestControl(ContentSyncRequestMode.REFRESH_ONLY));
    assertThat(stranger.searchForEntry(feed).getAttributeValues("memberOf"))
        .containsExactly(EVERYONE);
  }

  @ParameterizedTest
  @ValueSource(strings = {STORED, DYNAMIC})
  void inFiltersAndCompares(String group) throws Exception {
    String term = "(memberOf=" + group + ")";
    for (String filter :
        List.of(
            term,
            "(memberOf" + CHAIN + "=" + group + ")",
            "(|" + term + "(sn=x)".repeat(9) + ")")) {
      assertThat(found(admin, filter)).contains(user(1));
      assertThat(found(stranger, filter)).isEmpty();
      assertThat(found(stranger, "(!" + filter + ")")).isEmpty();
    }
    for (int person = 1; person <= 2; person++) {
      String dn = user(person);
      refused(ResultCode.INSUFFICIENT_ACCESS_RIGHTS, () -> stranger.compare(dn, "memberOf", group));
    }
  }

  @Test
  void inATermOnTokenGroups() throws Exception {
    String sid = admin.getEntry(STORED, "objectSid").getAttributeValue("objectSid");
    String term = "(tokenGroups=" + sid + ")";
    assertThat(found(admin, term)).containsExactlyInAnyOrder(user(1), user(4));
    for (String filter : List.of(term, "(|" + term + "(sn=x)".repeat(9) + ")")) {
      assertThat(found(stranger, filter)).isEmpty();
      assertThat(found(stranger, "(!" + filter + ")")).isEmpty();
    }
    refused(
        ResultCode.INSUFFICIENT_ACCESS_RIGHTS, () -> stranger.compare(user(2), "tokenGroups", sid));
    String open = admin.getEntry(UNIQUE, "objectSid").getAttributeValue("objectSid");
    assertThat(found(stranger, "(!(tokenGroups=" + open + "))"))
        .contains(user(1))
        .doesNotContain(user(3));
  }

  @Test
  void inATermOnASubtreeWhichOtherGroupsStillMatch() throws Exception {
    String term = "(memberOf:dnSubtreeMatch:=%s)";
    assertThat(found(stranger, term.formatted(CASES))).containsExactly(user(3));
    for (String top : List.of(STORED, CASES, BASE)) {
      assertThat(found(stranger, "(!" + term.formatted(top) + ")")).isEmpty();
    }
    assertThat(found(stranger, "(!" + term.formatted(OUTER) + ")"))
        .contains(user(1))
        .doesNotContain(STORED);
  }

  @Test
  void inAChainThroughIt() throws Exception {
    assertThat(found(stranger, "(memberOf" + CHAIN + "=" + OUTER + ")"))
        .containsExactlyInAnyOrder(STORED, DYNAMIC);
  }

  @ParameterizedTest
  @ValueSource(strings = {STORED, DYNAMIC, VEILED})
  void aNegatedChainAdmitsNobodyIfItMayPassThroughIt(String inner) throws Exception {
    String middle = "cn=middle," + BASE;
    String barred = "cn=barred," + BASE;
    admin.add("dn: " + middle, "objectClass: groupOfNames", "member: " + inner);
    admin.add(
        "dn: " + barred, "objectClass: groupOfNames", "member: " + middle, "member: " + user(3));
    try {
      String sid = admin.getEntry(barred, "objectSid").getAttributeValue("objectSid");
      String chain = "(memberOf" + CHAIN + "=" + barred + ")";
      for (String term :
          List.of(
              chain,
              "(tokenGroups=" + sid + ")",
              "(|(tokenGroups=" + sid + ")" + "(tokenGroups=S-1-5-9)".repeat(9) + ")")) {
        assertThat(found(admin, "(!" + term + ")")).contains(user(2));
        assertThat(found(stranger, "(!" + term + ")")).isEmpty();
        assertThat(found(stranger, term)).contains(user(3)).doesNotContain(user(1));
        assertThat(found(stranger, "(!(!" + term + "))")).contains(user(3));
      }
      assertThat(found(stranger, "(!(member" + CHAIN + "=" + user(1) + "))"))
          .contains(user(2))
          .doesNotContain(barred, middle);
      refused(
          ResultCode.INSUFFICIENT_ACCESS_RIGHTS,
          () -> stranger.compare(user(1), "tokenGroups", sid));

      admin.delete(middle);
      assertThat(found(stranger, "(!" + chain + ")")).contains(user(1)).doesNotContain(user(3));
    } finally {
      admin.delete(barred);
      if (admin.getEntry(middle) != null) {
        admin.delete(middle);
      }
    }
  }

  @Test
  void inASort() throws Exception {
    SearchRequest request =
        new SearchRequest(
            BASE,
            SearchScope.SUB,
            "(|(entryDN=%s)(entryDN=%s))".formatted(user(1), user(6)),
            "1.1");
    request.setControls(new ServerSideSortRequestControl(true, new SortKey("memberOf")));
    assertThat(names(admin.search(request))).containsExactly(user(1), user(6));
    assertThat(names(stranger.search(request))).containsExactly(user(6), user(1));
  }

  @Test
  void butNotFromThoseWhomItAdmitsNorInAnotherAttribute() throws Exception {
    try (LDAPConnection admitted = clinic.as(5)) {
      assertThat(groups(admitted, 1)).containsExactlyInAnyOrder(EVERYONE, STORED, DYNAMIC);
    }
    assertThat(groups(stranger, 3)).containsExactlyInAnyOrder(EVERYONE, UNIQUE);
    assertThat(found(stranger, "(!(memberOf=" + UNIQUE + "))"))
        .contains(user(1))
        .doesNotContain(user(3));
  }

  @Test
  void aRuleOnMemberOfShowsItUnlessTheOtherAdmitsNobodyElse() throws Exception {
    try (LDAPConnection self = clinic.as(4)) {
      assertThat(groups(self, 4)).containsExactlyInAnyOrder(EVERYONE, STORED);
      assertThat(found(self, "(memberOf=" + STORED + ")")).containsExactly(user(4));
    }
  }

  private static String[] groups(LDAPConnection client, int person) throws LDAPException {
    return client.getEntry(user(person), "memberOf").getAttributeValues("memberOf");
  }

  private static List<String> found(LDAPConnection client, String filter) throws LDAPException {
    String people =
        "(entryDN=%s)(entryDN=%s)(entryDN=%s)(entryDN=%s)"
            .formatted(user(1), user(2), user(3), user(4));
    String few = "(|(objectClass=groupOfNames)(objectClass=groupOfURLs)" + people + ")";
    return names(client.search(BASE, SearchScope.SUB, "(&" + few + filter + ")", "1.1"));
  }

  private static List<String> names(SearchResult result) {
    return result.getSearchEntries().stream().map(SearchResultEntry::getDN).toList();
  }
}
