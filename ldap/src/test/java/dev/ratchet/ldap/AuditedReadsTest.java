package dev.ratchet.ldap;

import static dev.ratchet.ldap.Clinic.PEOPLE;
import static dev.ratchet.ldap.Clinic.user;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.DynamicTest.dynamicTest;

import com.unboundid.asn1.ASN1OctetString;
import com.unboundid.asn1.ASN1Sequence;
import com.unboundid.ldap.sdk.AsyncRequestID;
import com.unboundid.ldap.sdk.AsyncSearchResultListener;
import com.unboundid.ldap.sdk.Control;
import com.unboundid.ldap.sdk.DN;
import com.unboundid.ldap.sdk.DereferencePolicy;
import com.unboundid.ldap.sdk.LDAPConnection;
import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.Modification;
import com.unboundid.ldap.sdk.ModificationType;
import com.unboundid.ldap.sdk.ModifyRequest;
import com.unboundid.ldap.sdk.SearchRequest;
import com.unboundid.ldap.sdk.SearchResult;
import com.unboundid.ldap.sdk.SearchResultEntry;
import com.unboundid.ldap.sdk.SearchResultReference;
import com.unboundid.ldap.sdk.SearchScope;
import com.unboundid.ldap.sdk.controls.AssertionRequestControl;
import com.unboundid.ldap.sdk.controls.ContentSyncRequestControl;
import com.unboundid.ldap.sdk.controls.ContentSyncRequestMode;
import com.unboundid.ldap.sdk.controls.PostReadRequestControl;
import com.unboundid.ldap.sdk.controls.PreReadRequestControl;
import com.unboundid.ldap.sdk.controls.ServerSideSortRequestControl;
import com.unboundid.ldap.sdk.controls.SimplePagedResultsControl;
import com.unboundid.ldap.sdk.controls.SortKey;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.io.TempDir;

/** Every way to learn a value over LDAP, against every reason to audit it. */
class AuditedReadsTest {
  private static final String WARD = "ou=ward," + Clinic.BASE;
  private static final String INSIDE = "uid=inside," + WARD;
  private static final String OUTSIDE = "uid=outside," + PEOPLE;
  private static final String VALUE = "hush4711";

  @TempDir Path home;
  @AutoClose Clinic clinic;
  @AutoClose LDAPConnection admin;

  private interface Way {
    void learn(LDAPConnection client, String dn, String attribute) throws LDAPException;
  }

  private record Case(String dn, String attribute, boolean audited) {}

  private static final List<Case> CASES =
      List.of(
          new Case(OUTSIDE, "userPassword", true),
          new Case(OUTSIDE, "carLicense", true),
          new Case(INSIDE, "roomNumber", true),
          new Case(INSIDE, "title", true), // A subtype of name.
          new Case(OUTSIDE, "roomNumber", false),
          new Case(INSIDE, "employeeType", false));

  private static final Map<String, Way> WAYS =
      Map.ofEntries(
          Map.entry("by name", (client, dn, attribute) -> search(client, dn, "(uid=*)", attribute)),
          Map.entry(
              "types only",
              (client, dn, attribute) ->
                  client.search(
                      dn,
                      SearchScope.BASE,
                      DereferencePolicy.NEVER,
                      0,
                      0,
                      true,
                      "(uid=*)",
                      attribute)),
          Map.entry(
              "range",
              (client, dn, attribute) -> search(client, dn, "(uid=*)", attribute + ";range=0-*")),
          Map.entry("filter", (client, dn, attribute) -> search(client, dn, is(attribute), "1.1")),
          Map.entry(
              "filter that finds nothing",
              (client, dn, attribute) ->
                  search(client, dn, "(&(uid=nobody)(!%s))".formatted(is(attribute)), "1.1")),
          Map.entry("compare", (client, dn, attribute) -> client.compare(dn, attribute, VALUE)),
          Map.entry(
              "page",
              (client, dn, attribute) ->
                  search(client, dn, "(uid=*)", attribute, new SimplePagedResultsControl(5))),
          Map.entry(
              "sort",
              (client, dn, attribute) ->
                  search(
                      client,
                      dn,
                      "(uid=*)",
                      "1.1",
                      new ServerSideSortRequestControl(
                          true,
                          new SortKey(
                              attribute,
                              attribute.equals("userPassword") ? "2.5.13.18" : "2.5.13.3",
                              false)))),
          Map.entry(
              "assertion of a search",
              (client, dn, attribute) ->
                  search(
                      client,
                      dn,
                      "(uid=*)",
                      "1.1",
                      new AssertionRequestControl("(" + attribute + "=*)"))),
          Map.entry(
              "dereference",
              (client, dn, attribute) ->
                  search(
                      client,
                      "cn=of-" + new DN(dn).getRDN().getAttributeValues()[0] + "," + PEOPLE,
                      "(member=*)",
                      "1.1",
                      following(attribute))),
          Map.entry(
              "feed",
              (client, dn, attribute) ->
                  search(
                      client,
                      dn,
                      "(uid=*)",
                      attribute,
                      new ContentSyncRequestControl(ContentSyncRequestMode.REFRESH_ONLY))),
          Map.entry(
              "filter of a feed",
              (client, dn, attribute) ->
                  search(
                      client,
                      dn,
                      is(attribute),
                      "1.1",
                      new ContentSyncRequestControl(ContentSyncRequestMode.REFRESH_ONLY))),
          Map.entry(
              "pre-read",
              (client, dn, attribute) -> touch(client, dn, new PreReadRequestControl(attribute))),
          Map.entry(
              "post-read",
              (client, dn, attribute) -> touch(client, dn, new PostReadRequestControl(attribute))));

  @BeforeEach
  void start() throws Exception {
    clinic = new Clinic(home);
    admin = clinic.admin();
    admin.add("dn: " + WARD, "objectClass: organizationalUnit");
    for (String dn : List.of(INSIDE, OUTSIDE)) {
      admin.add(
          "dn: " + dn,
          "objectClass: inetOrgPerson",
          "cn: x",
          "sn: x",
          "userPassword: " + VALUE,
          "carLicense: " + VALUE,
          "roomNumber: " + VALUE,
          "title: " + VALUE,
          "employeeType: " + VALUE);
      admin.add(
          "dn: cn=of-" + new DN(dn).getRDN().getAttributeValues()[0] + "," + PEOPLE,
          "objectClass: groupOfNames",
          "member: " + dn);
    }
    rule("cars", "ratchetAttribute: carLicense");
    rule(
        "rooms", "ratchetAttribute: roomNumber", "ratchetAttribute: name", "ratchetScope: " + WARD);
  }

  @TestFactory
  Stream<DynamicTest> eachWayLeavesALineBeforeItsAnswer() {
    return WAYS.entrySet().stream()
        .flatMap(way ->
            CASES.stream()
                .map(each ->
                    dynamicTest(
                        way.getKey() + " " + each,
                        () -> {
                          int before = reads().size();
                          way.getValue().learn(admin, each.dn, each.attribute);
                          assertThat(reads().stream().skip(before))
                              .as(way.getKey() + " " + each)
                              .hasSize(each.audited ? 1 : 0)
                              .allSatisfy(line ->
                                  assertThat(line)
                                      .contains(
                                          "\"actor\":\"" + Clinic.ADMIN,
                                          "\"client\":\"127.0.0.1\"",
                                          each.attribute)
                                      .doesNotContain(VALUE, "ARGON"));
                        })));
  }

  @Test
  void aLongSearchHasOneLineWithItsCountAndSoHasEachPage() throws Exception {
    int all = admin.search(PEOPLE, SearchScope.ONE, "(uidNumber=*)").getEntryCount();
    assertThat(reads())
        .singleElement()
        .asString()
        .contains(
            "\"target\":\"" + PEOPLE,
            "(uidNumber=*); returns userPassword\",\"entries\":" + all + "}");
    assertThat(Files.readString(home.resolve("audit.log"))).contains("search-begun");

    String filter = "(!(carLicense=x))";
    SearchResult first = search(admin, PEOPLE, filter, "1.1", new SimplePagedResultsControl(7));
    var cookie = Objects.requireNonNull(SimplePagedResultsControl.get(first)).getCookie();
    search(admin, PEOPLE, filter, "1.1", new SimplePagedResultsControl(7, cookie));
    assertThat(reads().stream().skip(1))
        .hasSize(2)
        .allMatch(line -> line.endsWith("(!(carLicense=?)); tests carLicense\",\"entries\":7}"));
  }

  @Test
  void aScopeCoversAFilterFromAboveAndARuleWithoutAttributesCoversNames() throws Exception {
    search(admin, Clinic.BASE, "(roomNumber=none)", "1.1");
    assertThat(reads()).hasSize(1);
    rule("ward", "ratchetScope: " + WARD);
    search(admin, PEOPLE, "(uid=outside)", "1.1");
    assertThat(reads()).hasSize(1);
    search(admin, Clinic.BASE, "(uid=inside)", "1.1");
    assertThat(reads()).hasSize(2);
    search(admin, Clinic.BASE, "(&(uid=inside)(employeeType=guess))", "1.1");
    assertThat(reads()).hasSize(3);
  }

  @Test
  void aNameGivesItsAttributeAway() throws Exception {
    rule("names", "ratchetAttribute: uid");
    search(admin, PEOPLE, "(employeeType=" + VALUE + ")", "1.1");
    assertThat(reads()).singleElement().asString().contains("reveals uid");
  }

  @Test
  void soDoesAFeedThatAnEntryLeaves() throws Exception {
    try (LDAPConnection client = asynchronous()) {
      SearchRequest request =
          new SearchRequest(new Found(), WARD, SearchScope.SUB, is("carLicense"), "1.1");
      request.addControl(new ContentSyncRequestControl(ContentSyncRequestMode.REFRESH_AND_PERSIST));
      var _ = client.asyncSearch(request);
      Expect.eventually(() -> reads().size() == 1);
      admin.modify(INSIDE, new Modification(ModificationType.REPLACE, "carLicense", "new"));
      Expect.eventually(() -> reads().size() == 2);
    }
  }

  @Test
  void aSecretThatIsWithheldIsNoReadButAskingByItIs() throws Exception {
    try (LDAPConnection client = clinic.as(1)) {
      search(client, user(2), "(uid=*)", "userPassword");
      assertThat(reads()).isEmpty();
      search(client, user(2), "(userPassword=*)", "1.1");
      touch(client, user(1), new AssertionRequestControl("(!(carLicense=x))"));
      assertThat(reads()).hasSize(2).allMatch(line -> line.contains(user(1)));
    }
  }

  @Test
  void aFeedThatPersistsIsAuditedAsItGoes() throws Exception {
    Found found = new Found();
    try (LDAPConnection client = asynchronous()) {
      SearchRequest request =
          new SearchRequest(found, INSIDE, SearchScope.BASE, "(uid=*)", "carLicense");
      request.addControl(new ContentSyncRequestControl(ContentSyncRequestMode.REFRESH_AND_PERSIST));
      var _ = client.asyncSearch(request);
      Expect.eventually(() -> reads().size() == 1);
      admin.modify(INSIDE, new Modification(ModificationType.REPLACE, "carLicense", "new"));
      Expect.eventually(() -> found.entries.get() == 2);
      assertThat(reads()).hasSize(2).allMatch(line -> line.contains("returns carLicense"));
    }
  }

  @Test
  void aSearchWhoseClientHangsUpHasItsLine() throws Exception {
    Found found = new Found();
    try (LDAPConnection client = asynchronous()) {
      var _ = client.asyncSearch(new SearchRequest(found, PEOPLE, SearchScope.SUB, "(uid=*)"));
      Expect.eventually(() -> found.entries.get() > 0);
    }
    Expect.eventually(() -> reads().size() == 1);
  }

  private LDAPConnection asynchronous() throws LDAPException {
    return new LDAPConnection("127.0.0.1", clinic.port(), Clinic.ADMIN, Clinic.ADMIN_PASSWORD);
  }

  private static final class Found implements AsyncSearchResultListener {
    private static final long serialVersionUID = 1;

    final AtomicInteger entries = new AtomicInteger();

    @Override
    public void searchEntryReturned(SearchResultEntry entry) {
      entries.incrementAndGet();
    }

    @Override
    public void searchReferenceReturned(SearchResultReference reference) {}

    @Override
    public void searchResultReceived(AsyncRequestID request, SearchResult result) {}
  }

  private void rule(String name, String... parts) throws Exception {
    admin.add(
        Stream.concat(
                Stream.of("dn: cn=" + name + ",cn=config", "objectClass: ratchetAuditRule"),
                Stream.of(parts))
            .toArray(String[]::new));
  }

  private List<String> reads() throws IOException {
    return Files.readAllLines(home.resolve("audit.log")).stream()
        .filter(line -> line.matches(".*\"operation\":\"(search|compare)\".*"))
        .toList();
  }

  private static String is(String attribute) {
    return "(" + attribute + "=" + VALUE + ")";
  }

  private static SearchResult search(
      LDAPConnection client, String base, String filter, String attribute, Control... controls)
      throws LDAPException {
    SearchRequest request = new SearchRequest(base, SearchScope.SUB, filter, attribute);
    request.setControls(controls);
    return client.search(request);
  }

  private static void touch(LDAPConnection client, String dn, Control control)
      throws LDAPException {
    ModifyRequest request =
        new ModifyRequest(dn, new Modification(ModificationType.REPLACE, "mobile", "1"));
    request.addControl(control);
    client.modify(request);
  }

  private static Control following(String attribute) {
    var one =
        new ASN1Sequence(
            new ASN1OctetString("member"), new ASN1Sequence(new ASN1OctetString(attribute)));
    return new Control(
        "1.3.6.1.4.1.4203.666.5.16", true, new ASN1OctetString(new ASN1Sequence(one).encode()));
  }
}
