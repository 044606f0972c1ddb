package dev.ratchet.ldap;

import static dev.ratchet.ldap.Clinic.BASE;
import static dev.ratchet.ldap.Clinic.EVERYONE;
import static dev.ratchet.ldap.Clinic.PEOPLE;
import static dev.ratchet.ldap.Clinic.USERS;
import static dev.ratchet.ldap.Clinic.user;
import static dev.ratchet.ldap.Expect.refused;
import static org.assertj.core.api.Assertions.assertThat;

import com.unboundid.asn1.ASN1OctetString;
import com.unboundid.ldap.sdk.Attribute;
import com.unboundid.ldap.sdk.Control;
import com.unboundid.ldap.sdk.Filter;
import com.unboundid.ldap.sdk.LDAPConnection;
import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.LDAPSearchException;
import com.unboundid.ldap.sdk.ResultCode;
import com.unboundid.ldap.sdk.RootDSE;
import com.unboundid.ldap.sdk.SearchRequest;
import com.unboundid.ldap.sdk.SearchResult;
import com.unboundid.ldap.sdk.SearchScope;
import com.unboundid.ldap.sdk.controls.AssertionRequestControl;
import com.unboundid.ldap.sdk.controls.ManageDsaITRequestControl;
import com.unboundid.ldap.sdk.controls.ServerSideSortRequestControl;
import com.unboundid.ldap.sdk.controls.ServerSideSortResponseControl;
import com.unboundid.ldap.sdk.controls.SimplePagedResultsControl;
import com.unboundid.ldap.sdk.controls.SortKey;
import com.unboundid.ldap.sdk.controls.SubtreeDeleteRequestControl;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SearchTest extends OneClinic {

  @Test
  void numSubordinatesComesWhenItIsNamed() throws Exception {
    int children = admin.search(BASE, SearchScope.ONE, "(objectClass=*)", "1.1").getEntryCount();
    assertThat(
            admin.getEntry(BASE, "numSubordinates").getAttributeValueAsInteger("numSubordinates"))
        .isEqualTo(children);
    assertThat(admin.getEntry(BASE, "+").hasAttribute("numSubordinates")).isFalse();
  }

  @Test
  void anyoneReadsTheRootDseAndTheSchema() throws Exception {
    try (LDAPConnection anonymous = clinic.anonymous()) {
      RootDSE root = anonymous.getRootDSE();
      assertThat(root.getNamingContextDNs()).containsExactly(BASE);
      assertThat(root.getAttributeValue("invocationId"))
          .isEqualTo(clinic.replica.invocationId.toString());
      assertThat(root.getAttributeValueAsLong("highestCommittedUSN")).isNotNull();
      assertThat(root.supportsControl(SimplePagedResultsControl.PAGED_RESULTS_OID)).isTrue();
      assertThat(anonymous.getSchema().getAttributeType("memberOf")).isNotNull();
      assertThat(anonymous.search("", SearchScope.BASE, "(vendorName=Other)").getEntryCount())
          .isZero();
    }
  }

  @Test
  void anonymousCallersCannotTellWhichEntriesExist() throws Exception {
    try (LDAPConnection anonymous = clinic.anonymous()) {
      for (String dn : List.of(user(1), "uid=nobody," + PEOPLE)) {
        LDAPException refusal =
            refused(ResultCode.NO_SUCH_OBJECT, () -> anonymous.search(dn, SearchScope.SUB, "(&)"));
        assertThat(refusal.getMatchedDN()).isNull();
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"0, 1", "1, 3", "2, 2004", "3, 2003"})
  void scopes(int scope, int entries) throws Exception {
    assertThat(admin.search(BASE, SearchScope.valueOf(scope), "(&)", "1.1").getEntryCount())
        .isEqualTo(entries);
  }

  @Test
  void aMissingBaseNamesItsNearestAncestor() {
    LDAPException refusal =
        refused(
            ResultCode.NO_SUCH_OBJECT,
            () -> admin.search("cn=a,ou=b," + PEOPLE, SearchScope.SUB, "(&)"));
    assertThat(refusal.getMatchedDN()).isEqualTo(PEOPLE);
    refused(ResultCode.INVALID_DN_SYNTAX, () -> admin.search("no dn", SearchScope.SUB, "(&)"));
  }

  @Test
  void selectsAttributes() throws Exception {
    assertThat(names()).contains("cn", "uid").doesNotContain("memberOf", "entryUUID");
    assertThat(names("+")).contains("memberOf", "entryUUID", "objectSid").doesNotContain("cn");
    assertThat(names("*", "MEMBEROF")).contains("cn", "memberOf").doesNotContain("entryUUID");
    assertThat(names("1.1")).isEmpty();
    assertThat(names("dn", "userid", "uid", "noSuchThing")).containsExactly("uid");
    assertThat(names("name")).containsExactlyInAnyOrder("cn", "cn;lang-de", "sn");
    assertThat(names("cn;lang-de")).containsExactly("cn;lang-de");
  }

  @Test
  void typesOnlyLeavesOutValues() throws Exception {
    SearchRequest request = new SearchRequest(user(3), SearchScope.BASE, "(&)", "uid");
    request.setTypesOnly(true);
    assertThat(admin.searchForEntry(request).getAttribute("uid").size()).isZero();
  }

  @Test
  void usersNeitherReadNorProbePasswords() throws Exception {
    try (LDAPConnection user = clinic.as(1)) {
      assertThat(user.getEntry(user(2), "*", "userPassword").hasAttribute("userPassword"))
          .isFalse();
      for (String filter : List.of("(userPassword=*)", "(!(userPassword=x))")) {
        assertThat(user.search(user(2), SearchScope.BASE, filter).getEntryCount()).isZero();
      }
    }
  }

  @Test
  void readsALargeGroupAndAWideFilter() throws Exception {
    assertThat(admin.getEntry(EVERYONE).getAttributeValues("member")).hasSize(USERS);
    Filter wide =
        Filter.createORFilter(
            IntStream.range(1_500, 30_000)
                .mapToObj(i -> Filter.createEqualityFilter("uid", "u" + i))
                .toList());
    assertThat(admin.search(BASE, SearchScope.SUB, wide, "uid").getEntryCount()).isEqualTo(500);
  }

  @Test
  void aSizeLimitIsAnErrorOnlyIfMoreMatch() throws Exception {
    SearchRequest request = new SearchRequest(BASE, SearchScope.SUB, "(sn=Name1)", "1.1");
    request.setSizeLimit(200);
    assertThat(admin.search(request).getEntryCount()).isEqualTo(200);
    request.setSizeLimit(199);
    LDAPException refusal = refused(ResultCode.SIZE_LIMIT_EXCEEDED, () -> admin.search(request));
    assertThat(((LDAPSearchException) refusal).getEntryCount()).isEqualTo(199);
  }

  @Test
  void pagesReturnEachEntryOnceAndEndWithTheLast() throws Exception {
    SearchRequest request = new SearchRequest(PEOPLE, SearchScope.ONE, "(uid=*)", "uid");
    List<String> found = new ArrayList<>();
    ASN1OctetString cookie = null;
    int pages = 0;
    do {
      request.setControls(new SimplePagedResultsControl(500, cookie, true));
      SearchResult page = admin.search(request);
      page.getSearchEntries().forEach(entry -> found.add(entry.getDN()));
      cookie = SimplePagedResultsControl.get(page).getCookie();
      pages++;
    } while (cookie.getValueLength() > 0);
    assertThat(found).hasSize(USERS).doesNotHaveDuplicates();
    assertThat(pages).isEqualTo(4);
  }

  @Test
  void aCookieServesOnePageOfOneSearchOfOneCaller() throws Exception {
    try (LDAPConnection client = clinic.admin()) {
      SearchRequest request = new SearchRequest(PEOPLE, SearchScope.ONE, "(uid=*)", "uid");
      request.setControls(new SimplePagedResultsControl(5));
      ASN1OctetString first = SimplePagedResultsControl.get(client.search(request)).getCookie();
      request.setControls(new SimplePagedResultsControl(5, first));
      SearchRequest other = request.duplicate();
      other.setFilter("(cn=*)");
      refused(ResultCode.UNWILLING_TO_PERFORM, () -> client.search(other));
      ASN1OctetString second = SimplePagedResultsControl.get(client.search(request)).getCookie();
      refused(ResultCode.UNWILLING_TO_PERFORM, () -> client.search(request));
      client.bind(user(1), "secret-1");
      request.setControls(new SimplePagedResultsControl(5, second));
      refused(ResultCode.UNWILLING_TO_PERFORM, () -> client.search(request));
    }
  }

  @Test
  void sortsByEachKeysRuleAcrossPages() throws Exception {
    var sort = new ServerSideSortRequestControl(new SortKey("sn"), new SortKey("uidNumber", true));
    SearchRequest request = new SearchRequest(BASE, SearchScope.SUB, "(uid=*)", "uid");
    request.setControls(sort, new SimplePagedResultsControl(199));
    SearchResult first = admin.search(request);
    assertThat(ServerSideSortResponseControl.get(first).getResultCode())
        .isEqualTo(ResultCode.SUCCESS);
    assertThat(uids(first)).startsWith("u1990", "u1980").endsWith("u10");
    ASN1OctetString cookie = SimplePagedResultsControl.get(first).getCookie();
    request.setControls(sort, new SimplePagedResultsControl(2, cookie));
    assertThat(uids(admin.search(request))).containsExactly("u0", "u1991");
  }

  @Test
  void anUnusableSortKeyFailsOnlyACriticalSort() throws Exception {
    SearchRequest request = new SearchRequest(BASE, SearchScope.SUB, "(uid=u1)");
    request.setControls(new ServerSideSortRequestControl(false, new SortKey("noSuchThing")));
    assertThat(ServerSideSortResponseControl.get(admin.search(request)).getResultCode())
        .isEqualTo(ResultCode.NO_SUCH_ATTRIBUTE);
    request.setControls(new ServerSideSortRequestControl(true, new SortKey("noSuchThing")));
    refused(ResultCode.UNAVAILABLE_CRITICAL_EXTENSION, () -> admin.search(request));
  }

  @Test
  void controlsAreHonouredIgnoredOrRefused() throws Exception {
    SearchRequest request = new SearchRequest(user(1), SearchScope.BASE, "(&)");
    request.setControls(
        new Control("1.2.3", false),
        new ManageDsaITRequestControl(true),
        new AssertionRequestControl("(uid=u1)"));
    assertThat(admin.search(request).getEntryCount()).isOne();
    request.setControls(new AssertionRequestControl("(uid=u2)"));
    refused(ResultCode.ASSERTION_FAILED, () -> admin.search(request));
    request.setControls(new Control("1.2.3", true));
    refused(ResultCode.UNAVAILABLE_CRITICAL_EXTENSION, () -> admin.search(request));
    request.setControls(new SubtreeDeleteRequestControl(true));
    refused(ResultCode.UNAVAILABLE_CRITICAL_EXTENSION, () -> admin.search(request));
    request.setControls(new ManageDsaITRequestControl(), new ManageDsaITRequestControl());
    refused(ResultCode.PROTOCOL_ERROR, () -> admin.search(request));
  }

  @Test
  void compares() throws Exception {
    assertThat(admin.compare(user(1), "cn", "USER  1").compareMatched()).isTrue();
    assertThat(admin.compare(user(1), "cn", "User 2").compareMatched()).isFalse();
    assertThat(admin.compare(EVERYONE, "member", user(7)).compareMatched()).isTrue();
    refused(ResultCode.NO_SUCH_ATTRIBUTE, () -> admin.compare(user(1), "mail", "a@b"));
    refused(ResultCode.UNDEFINED_ATTRIBUTE_TYPE, () -> admin.compare(user(1), "nothing", "x"));
    refused(ResultCode.INVALID_ATTRIBUTE_SYNTAX, () -> admin.compare(user(1), "uidNumber", "x"));
    refused(ResultCode.INVALID_ATTRIBUTE_SYNTAX, () -> admin.compare(BASE, "objectClass", "x"));
    refused(ResultCode.NO_SUCH_OBJECT, () -> admin.compare(user(-1), "cn", "x"));
  }

  private static List<String> names(String... requested) throws LDAPException {
    return admin.getEntry(user(3), requested).getAttributes().stream()
        .map(Attribute::getName)
        .toList();
  }

  private static List<String> uids(SearchResult result) {
    return result.getSearchEntries().stream().map(entry -> entry.getAttributeValue("uid")).toList();
  }
}
