package dev.ratchet.ldap.feed;

import static dev.ratchet.ldap.Clinic.BASE;
import static dev.ratchet.ldap.Clinic.EVERYONE;
import static dev.ratchet.ldap.Clinic.PEOPLE;
import static dev.ratchet.ldap.Clinic.user;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import com.unboundid.asn1.ASN1OctetString;
import com.unboundid.ldap.sdk.AsyncRequestID;
import com.unboundid.ldap.sdk.AsyncSearchResultListener;
import com.unboundid.ldap.sdk.IntermediateResponse;
import com.unboundid.ldap.sdk.IntermediateResponseListener;
import com.unboundid.ldap.sdk.LDAPConnection;
import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.Modification;
import com.unboundid.ldap.sdk.ModificationType;
import com.unboundid.ldap.sdk.ResultCode;
import com.unboundid.ldap.sdk.SearchRequest;
import com.unboundid.ldap.sdk.SearchResult;
import com.unboundid.ldap.sdk.SearchResultEntry;
import com.unboundid.ldap.sdk.SearchResultReference;
import com.unboundid.ldap.sdk.SearchScope;
import com.unboundid.ldap.sdk.controls.ContentSyncDoneControl;
import com.unboundid.ldap.sdk.controls.ContentSyncInfoIntermediateResponse;
import com.unboundid.ldap.sdk.controls.ContentSyncRequestControl;
import com.unboundid.ldap.sdk.controls.ContentSyncRequestMode;
import com.unboundid.ldap.sdk.controls.ContentSyncStateControl;
import com.unboundid.ldap.sdk.extensions.CancelExtendedRequest;
import dev.ratchet.ldap.Clinic;
import dev.ratchet.ldap.Expect;
import dev.ratchet.model.RunId;
import dev.ratchet.model.SessionToken;
import dev.ratchet.schema.Times;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.LongFunction;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What each visit to the change feed brings. */
class FeedTest {
  @TempDir Path home;
  @AutoClose Clinic clinic;
  @AutoClose LDAPConnection admin;

  /** A client's copy of one search. */
  private static final class Copy {
    final Map<UUID, String> names = new HashMap<>();
    final String[] attributes;
    final List<UUID> gone = new ArrayList<>();
    final LDAPConnection connection;
    final String base;
    final String filter;
    ASN1OctetString cookie;

    Copy(LDAPConnection connection, String base, String filter, String... attributes) {
      this.attributes = attributes.length == 0 ? new String[] {"cn"} : attributes;
      this.connection = connection;
      this.base = base;
      this.filter = filter;
    }

    /** Checks the copy against a plain search, and returns how many entries came. */
    int visit() throws LDAPException {
      SearchRequest request = new SearchRequest(base, SearchScope.SUB, filter, attributes);
      request.addControl(
          new ContentSyncRequestControl(ContentSyncRequestMode.REFRESH_ONLY, cookie, false));
      List<IntermediateResponse> infos = new ArrayList<>();
      request.setIntermediateResponseListener(infos::add);
      SearchResult result = connection.search(request);
      ContentSyncDoneControl done = ContentSyncDoneControl.get(result);
      cookie = done.getCookie();
      gone.clear();
      for (IntermediateResponse info : infos) {
        gone.addAll(ContentSyncInfoIntermediateResponse.decode(info).getEntryUUIDs());
      }
      names.keySet().removeIf(uuid -> !done.refreshDeletes() || gone.contains(uuid));
      for (SearchResultEntry entry : result.getSearchEntries()) {
        names.put(ContentSyncStateControl.get(entry).getEntryUUID(), text(entry));
      }
      assertThat(names.values().stream().sorted())
          .containsExactlyElementsOf(
              connection
                  .search(base, SearchScope.SUB, filter, attributes)
                  .getSearchEntries()
                  .stream()
                  .map(Copy::text)
                  .sorted()
                  .toList());
      return result.getEntryCount();
    }

    private static String text(SearchResultEntry entry) {
      return entry.getDN() + entry.getAttributes();
    }
  }

  @BeforeEach
  void start() throws Exception {
    clinic = new Clinic(home);
    admin = clinic.admin();
    admin.add("dn: ou=left," + BASE, "objectClass: organizationalUnit");
  }

  @Test
  void aDomainsUserHasTheViewsThatASearchGives() throws Exception {
    admin.add("dn: cn=ann," + Clinic.BASE, "objectClass: user", "sAMAccountName: ann");
    var request = new SearchRequest(Clinic.BASE, SearchScope.SUB, "(cn=ann)", "*");
    SearchResultEntry searched = admin.searchForEntry(request);
    request.addControl(new ContentSyncRequestControl(ContentSyncRequestMode.REFRESH_ONLY));

    assertThat(admin.search(request).getSearchEntries().getFirst().getAttributes())
        .containsAll(searched.getAttributes());
  }

  @Test
  void aCertificateIsSentInTheEncodingThatASearchGives() throws Exception {
    byte[] certificate = {0x30, 0};
    admin.modify(
        Clinic.user(1), new Modification(ModificationType.ADD, "userCertificate", certificate));

    assertThat(new Copy(admin, Clinic.BASE, "(uid=u1)", "userCertificate;binary").visit()).isOne();
  }

  @Test
  void aVisitBringsOnlyWhatHasEnteredChangedOrLeft() throws Exception {
    Copy copy = new Copy(admin, PEOPLE, "(sn=Name1)");
    assertThat(copy.visit()).isEqualTo(200);
    assertThat(copy.visit()).isZero();

    admin.delete(user(1));
    clinic.directory.tidy();
    admin.delete(user(11));
    admin.modifyDN(user(21), "uid=u21", true, "ou=left," + BASE);
    replace(user(31), "sn: Other");
    replace(user(2), "sn: Name1");
    assertThat(copy.visit()).isEqualTo(1);
    assertThat(copy.gone).hasSize(4);
  }

  @Test
  void aPolicyThatAsksForCodesTakesHashesFromTheCopyAndGivesThemBack() throws Exception {
    String policy = "cn=codes,cn=config";
    String team = "cn=team," + BASE;
    admin.add("dn: " + team, "objectClass: groupOfNames", "member: " + user(1));
    admin.add("dn: " + policy, "objectClass: ratchetPolicy", "member: " + team);
    admin.add("dn: cn=password-policy,cn=config", "objectClass: ratchetPolicy");
    admin.add(
        "dn: cn=hashes,cn=config",
        "objectClass: ratchetAccessRule",
        "ratchetRole: password-reader",
        "member: " + user(5));
    try (LDAPConnection reader = clinic.as(5)) {
      Copy copy = new Copy(reader, PEOPLE, "(sn=Name1)", "userPassword");
      copy.visit();
      for (List<String> change :
          List.of(
              List.of(policy, "ratchetNeedsCode: TRUE"),
              List.of(team, "member: " + user(11)),
              List.of(policy, "ratchetNeedsCode: FALSE"),
              List.of("cn=password-policy,cn=config", "ratchetNeedsCode: TRUE"))) {
        Map<UUID, String> before = Map.copyOf(copy.names);
        admin.modify(
            "dn: " + change.getFirst(),
            "changetype: modify",
            "replace: " + change.getLast().split(":", 0)[0],
            change.getLast());
        copy.visit();
        assertThat(copy.names).isNotEqualTo(before);
        assertThat(copy.visit()).isZero();
      }
      admin.delete(team);
      copy.visit();
    }
  }

  @Test
  void aMovedSubtreeEntersAndLeavesWhole() throws Exception {
    Copy copy = new Copy(admin, "ou=left," + BASE, "(sn=Name1)");
    copy.visit();
    admin.modifyDN(PEOPLE, "ou=people", true, "ou=left," + BASE);
    assertThat(copy.visit()).isEqualTo(200);

    admin.modifyDN("ou=people,ou=left," + BASE, "ou=people", true, BASE);
    admin.delete(user(1));
    assertThat(copy.visit()).isZero();
  }

  @Test
  void aFilterOnMemberOfSeesALeaver() throws Exception {
    Copy copy = new Copy(admin, BASE, "(&(sn=Name1)(memberOf=" + EVERYONE + "))");
    copy.visit();
    admin.modify("dn: " + EVERYONE, "changetype: modify", "delete: member", "member: " + user(1));
    assertThat(copy.visit()).isEqualTo(199);
  }

  @Test
  void aUrlFollowsARenameInTheCopy() throws Exception {
    String group = "cn=reports," + BASE;
    admin.add(
        "dn: " + group,
        "objectClass: groupOfURLs",
        "memberURL: ldap:///" + BASE + "??sub?(manager=" + user(1) + ")");
    Copy copy = new Copy(admin, group, "(&)", "memberURL");
    copy.visit();
    admin.modifyDN(user(2), "uid=other", true);
    assertThat(copy.visit()).isZero();
    admin.modifyDN(user(1), "uid=chief", true);
    assertThat(copy.visit()).isEqualTo(1);
    assertThat(copy.names.values()).singleElement().asString().contains("manager=uid=chief");
  }

  @Test
  void soItDoesIfTheRenamedEntryIsGoneBeforeTheNextVisit() throws Exception {
    String group = "cn=ward," + BASE;
    admin.add(
        "dn: " + group,
        "objectClass: groupOfURLs",
        "memberURL: ldap:///ou=left," + BASE + "??sub?(sn=*)");
    Copy copy = new Copy(admin, group, "(&)", "memberURL");
    copy.visit();
    admin.modifyDN("ou=left," + BASE, "ou=closed", true);
    admin.delete("ou=closed," + BASE);
    assertThat(copy.visit()).isEqualTo(1);
    admin.add("dn: ou=CLOSED," + BASE, "objectClass: organizationalUnit");
    assertThat(copy.visit()).isZero();
    assertThat(copy.names.values()).singleElement().asString().contains("///ou=closed,");
  }

  @Test
  void aMembershipThatEndsLeavesTheCopy() throws Exception {
    Copy copy = new Copy(admin, EVERYONE, "(&)", "member");
    copy.visit();
    admin.modify(
        "dn: " + EVERYONE,
        "changetype: modify",
        "add: ratchetMemberEnd",
        "ratchetMemberEnd: 20200101000000Z " + user(1));
    Expect.eventually(
        () -> !admin.getEntry(EVERYONE, "ratchetMemberEnd").hasAttribute("ratchetMemberEnd"));
    assertThat(copy.visit()).isEqualTo(1);
    assertThat(copy.names.values())
        .singleElement()
        .asString()
        .contains(user(2))
        .doesNotContain(user(1));
  }

  @Test
  void aNewReadRuleTakesEntriesAwayAndTheirChangesStayHidden() throws Exception {
    admin.modifyDN(user(1), "uid=u1", true, "ou=left," + BASE);
    try (LDAPConnection reader = clinic.as(5)) {
      Copy copy = new Copy(reader, BASE, "(sn=Name1)");
      assertThat(copy.visit()).isEqualTo(200);
      admin.add(
          "dn: cn=left,cn=config", "objectClass: ratchetReadRule", "ratchetScope: ou=left," + BASE);
      assertThat(copy.visit()).isEqualTo(199);

      admin.add("dn: cn=vip,ou=left," + BASE, "objectClass: person", "sn: Name1");
      assertThat(copy.visit()).isZero();
      assertThat(copy.gone).isEmpty();
      admin.delete("cn=vip,ou=left," + BASE);
      assertThat(copy.visit()).isZero();
      assertThat(copy.gone).isEmpty();
    }
  }

  @Test
  void rightsAreFollowedAfterTheCallersRename() throws Exception {
    admin.modifyDN(user(1), "uid=u1", true, "ou=left," + BASE);
    addReadRuleForLeft(user(5), user(6));
    try (LDAPConnection reader = clinic.as(5)) {
      admin.modifyDN(user(5), "uid=five", true);
      Copy copy = new Copy(reader, BASE, "(sn=Name1)");
      assertThat(copy.visit()).isEqualTo(200);
      editMember("cn=left,cn=config", "delete", "uid=five," + PEOPLE);
      assertThat(copy.visit()).isEqualTo(199);
    }
  }

  @Test
  void aRightThatStartsToCountBringsItsEntries() throws Exception {
    String team = "cn=team," + BASE;
    String sync = "cn=sync," + BASE;
    admin.modifyDN(user(1), "uid=u1", true, "ou=left," + BASE);
    admin.add("dn: " + team, "objectClass: groupOfNames", "member: " + user(6), "member: " + sync);
    addReadRuleForLeft(team, user(6));
    admin.add("dn: " + sync, "objectClass: person", "sn: sync", "userPassword: a-password");
    try (LDAPConnection reader = clinic.as(5)) {
      reader.bind(sync, "a-password");
      Copy copy = new Copy(reader, BASE, "(sn=Name1)");
      assertThat(copy.visit()).isEqualTo(199);
      editMember(team, "delete", sync);
      editMember(team, "add", sync);
      assertThat(copy.visit()).isEqualTo(200);
    }
  }

  @Test
  void aHashComesAndGoesWithItsOwnersRole() throws Exception {
    String desk = "cn=desk," + BASE;
    admin.add("dn: " + desk, "objectClass: groupOfNames", "member: " + user(1));
    addRole("help-desk", desk);
    addRole("password-reader", user(5));
    try (LDAPConnection reader = clinic.as(5)) {
      Copy copy = new Copy(reader, PEOPLE, "(sn=Name1)", "userPassword");
      copy.visit();
      editMember(EVERYONE, "delete", user(1));
      assertThat(copy.visit()).isLessThan(2);
      editMember(desk, "add", user(11));
      copy.visit();
      editMember("cn=help-desk,cn=config", "add", user(21));
      copy.visit();
      admin.delete("cn=help-desk,cn=config");
      copy.visit();
    }
  }

  @Test
  void memberOfShowsRoles() throws Exception {
    addRole("help-desk", user(1));
    Copy copy = new Copy(admin, PEOPLE, "(sn=Name1)", "memberOf");
    copy.visit();
    editMember("cn=help-desk,cn=config", "add", user(11));
    copy.visit();
  }

  @Test
  void aTeamFollowsItsLeadOutOfAChain() throws Exception {
    admin.modify("dn: " + user(2), "changetype: modify", "add: manager", "manager: " + user(1));
    admin.modify("dn: " + user(3), "changetype: modify", "add: manager", "manager: " + user(2));
    Copy copy = new Copy(admin, PEOPLE, "(manager:1.2.840.113556.1.4.1941:=" + user(1) + ")");
    assertThat(copy.visit()).isEqualTo(2);
    replace(user(3), "sn: Other");
    assertThat(copy.visit()).isEqualTo(1);
    admin.modify("dn: " + user(2), "changetype: modify", "delete: manager");
    copy.visit();
  }

  @Test
  void aParentChangesWithItsFirstAndLastChild() throws Exception {
    String child = "cn=child,ou=left," + BASE;
    List<Copy> copies =
        List.of(
            new Copy(admin, BASE, "(hasSubordinates=TRUE)"),
            new Copy(admin, BASE, "(objectClass=organizationalUnit)", "hasSubordinates"),
            new Copy(admin, BASE, "(objectClass=organizationalUnit)", "numSubordinates"));
    List<Executable> changes =
        List.of(
            () -> {},
            () -> admin.add("dn: " + child, "objectClass: person", "sn: child"),
            () -> admin.delete(child),
            () -> admin.modifyDN(user(1), "uid=u1", true, "ou=left," + BASE),
            () -> {
              admin.modifyDN("uid=u1,ou=left," + BASE, "uid=u1", true, PEOPLE);
              admin.delete(user(1));
            });
    for (Executable change : changes) {
      assertDoesNotThrow(change);
      for (Copy copy : copies) {
        copy.visit();
      }
    }
  }

  @Test
  void aNewSubclassEndsASearchThatPersists() throws Exception {
    BlockingQueue<String> news = new LinkedBlockingQueue<>();
    SearchRequest request =
        new SearchRequest(new Listener(news), BASE, SearchScope.SUB, "(objectClass=device)");
    request.addControl(new ContentSyncRequestControl(ContentSyncRequestMode.REFRESH_AND_PERSIST));
    request.setIntermediateResponseListener(new Listener(news));
    var _ = admin.asyncSearch(request);
    assertThat(news.poll(60, TimeUnit.SECONDS)).isEqualTo("REFRESH_PRESENT");
    admin.modify(
        "dn: cn=schema",
        "changetype: modify",
        "add: objectClasses",
        "objectClasses: ( 1.2.3.4 NAME 'pump' SUP device STRUCTURAL )");
    admin.add("dn: cn=pump," + BASE, "objectClass: pump");
    assertThat(news.poll(60, TimeUnit.SECONDS)).isEqualTo("ended with 4096");
  }

  @Test
  void aForeignOrDamagedCookieBringsEverything() throws Exception {
    Copy copy = new Copy(admin, PEOPLE, "(sn=Name1)");
    copy.visit();
    String good = copy.cookie.stringValue();
    for (String bad :
        List.of(
            "x",
            good.substring(0, good.lastIndexOf(';')),
            "rid=001,csn=20279999000000.000000Z#000000#000#000000")) {
      copy.cookie = new ASN1OctetString(bad);
      assertThat(copy.visit()).isEqualTo(200);
    }
  }

  @Test
  void aServerThatLacksWhatTheClientHasSeenIsBusyAndLaterSendsEverything() throws Exception {
    Copy copy = new Copy(admin, PEOPLE, "(sn=Name1)");
    copy.visit();
    FeedCookie real = FeedCookie.decode(copy.cookie.stringValue());
    SessionToken lost = new SessionToken(new RunId(7, 7), 1, 0);
    LongFunction<ASN1OctetString> aged =
        age ->
            new ASN1OctetString(
                new FeedCookie(
                        real.view(),
                        0,
                        lost,
                        real.invocation(),
                        real.clientUsn(),
                        real.seconds() - age,
                        Map.of())
                    .encode(Instant.now()));

    copy.cookie = aged.apply(0);
    assertThatThrownBy(copy::visit).hasMessageContaining("has not caught up");
    copy.cookie = aged.apply(3600);
    assertThat(copy.visit()).isEqualTo(200);
  }

  @Test
  void aCookieIsDatedByTheClustersTime() throws Exception {
    clinic.replica.aheadMillis = TimeUnit.HOURS.toMillis(1);
    long before = clinic.replica.timeMillis() / 1000;
    Copy copy = new Copy(admin, PEOPLE, "(sn=Name1)");
    copy.visit();

    assertThat(FeedCookie.decode(copy.cookie.stringValue()).seconds())
        .isBetween(before, clinic.replica.timeMillis() / 1000);
  }

  /** The limit is set after the first visit, so that only a change tells of it. */
  @ParameterizedTest
  @CsvSource({
    "pwdEndTime, 1, false",
    "pwdEndTime, 60, false",
    "pwdEndTime, 1, true",
    "pwdMaxAge, 1, true",
    "pwdMaxAge, 60, false",
    "ratchetMaxIdle, 1, true"
  })
  void anAccountThatTimeClosesComesAgainWithoutItsHash(String limit, int hours, boolean persists)
      throws Exception {
    admin.add(
        "dn: cn=copies,cn=config",
        "objectClass: ratchetAccessRule",
        "ratchetRole: password-reader",
        "member: " + user(5));
    admin.modify(
        user(1), new Modification(ModificationType.REPLACE, "userPassword", "a new password"));
    try (LDAPConnection reader = clinic.as(5)) {
      Copy copy = new Copy(reader, user(1), "(objectClass=*)", "userPassword");
      copy.visit();
      long millis = TimeUnit.HOURS.toMillis(hours);
      if (limit.equals("pwdEndTime")) {
        admin.modify(
            user(1),
            new Modification(
                ModificationType.REPLACE, limit, Times.text(clinic.replica.timeMillis() + millis)));
      } else {
        admin.add(
            "dn: cn=limit,cn=config",
            "objectClass: ratchetPolicy",
            limit + ": " + millis / 1000,
            "member: " + user(1));
      }
      copy.visit();
      assertThat(copy.names.values()).singleElement().asString().contains("userPassword");
      BlockingQueue<String> news = new LinkedBlockingQueue<>();
      if (persists) {
        SearchRequest request =
            new SearchRequest(
                new Listener(news), user(1), SearchScope.SUB, copy.filter, "userPassword");
        request.addControl(
            new ContentSyncRequestControl(
                ContentSyncRequestMode.REFRESH_AND_PERSIST, copy.cookie, false));
        request.setIntermediateResponseListener(new Listener(news));
        var _ = reader.asyncSearch(request);
        assertThat(news.poll(60, TimeUnit.SECONDS)).isEqualTo("REFRESH_DELETE");
      }

      clinic.replica.aheadMillis = millis + 60_000;

      if (persists) {
        assertThat(news.poll(60, TimeUnit.SECONDS)).isEqualTo(user(1));
      }
      assertThat(copy.visit()).isOne();
      assertThat(copy.names.values()).singleElement().asString().doesNotContain("userPassword");
      assertThat(copy.visit()).isZero();
    }
  }

  @Test
  void openLdapIsToldToSearchAgainByAnErrorThatItRetries() throws Exception {
    try (LDAPConnection reader = clinic.as(5)) {
      BlockingQueue<String> news = new LinkedBlockingQueue<>();
      SearchRequest request =
          new SearchRequest(new Listener(news), PEOPLE, SearchScope.SUB, "(sn=Nobody)", "sn");
      request.addControl(
          new ContentSyncRequestControl(
              ContentSyncRequestMode.REFRESH_AND_PERSIST, new ASN1OctetString("rid=001"), true));
      request.setIntermediateResponseListener(new Listener(news));
      var _ = reader.asyncSearch(request);
      assertThat(news.poll(60, TimeUnit.SECONDS)).isEqualTo("REFRESH_PRESENT");

      admin.add("dn: cn=l,cn=config", "objectClass: ratchetReadRule", "ratchetAttribute: l");
      assertThat(news.poll(60, TimeUnit.SECONDS)).isEqualTo("ended with 52");
    }
  }

  @Test
  void aSearchThatPersistsSharesItsConnectionAndEndsWhenItsRightsChange() throws Exception {
    try (LDAPConnection reader = clinic.as(5)) {
      BlockingQueue<String> news = new LinkedBlockingQueue<>();
      var _ = reader.asyncSearch(watch(news));
      assertThat(news.poll(60, TimeUnit.SECONDS)).isEqualTo("REFRESH_PRESENT");
      assertThat(reader.getEntry(user(1))).isNotNull();

      replace(user(1), "sn: Watched");
      assertThat(news.poll(60, TimeUnit.SECONDS)).isEqualTo(user(1));
      admin.delete(user(1));
      assertThat(news.poll(60, TimeUnit.SECONDS)).isEqualTo("SYNC_ID_SET");
      admin.add("dn: cn=sn,cn=config", "objectClass: ratchetReadRule", "ratchetAttribute: sn");
      assertThat(news.poll(60, TimeUnit.SECONDS)).isEqualTo("ended with 4096");
    }
  }

  @Test
  void aTimeLimitCoversOnlyTheRefresh() throws Exception {
    try (LDAPConnection reader = clinic.as(5)) {
      BlockingQueue<String> news = new LinkedBlockingQueue<>();
      SearchRequest request = watch(news);
      request.setTimeLimitSeconds(2);
      var _ = reader.asyncSearch(request);
      assertThat(news.poll(60, TimeUnit.SECONDS)).isEqualTo("REFRESH_PRESENT");
      assertThat(news.poll(2100, TimeUnit.MILLISECONDS)).isNull();
      replace(user(1), "sn: Watched");
      assertThat(news.poll(60, TimeUnit.SECONDS)).isEqualTo(user(1));
    }
  }

  @Test
  void cancelEndsAFeed() throws Exception {
    BlockingQueue<String> news = new LinkedBlockingQueue<>();
    CancelExtendedRequest cancel = new CancelExtendedRequest(admin.asyncSearch(watch(news)));
    assertThat(news.poll(60, TimeUnit.SECONDS)).isEqualTo("REFRESH_PRESENT");
    assertThat(admin.processExtendedOperation(cancel).getResultCode())
        .isEqualTo(ResultCode.SUCCESS);
    assertThat(news.poll(60, TimeUnit.SECONDS)).isEqualTo("ended with 118");
    assertThat(admin.processExtendedOperation(cancel.duplicate()).getResultCode())
        .isEqualTo(ResultCode.NO_SUCH_OPERATION);
  }

  @Test
  void feedsNeverKeepAReadOrABindWaiting() throws Exception {
    BlockingQueue<String> news = new LinkedBlockingQueue<>();
    for (int feeds = 0; feeds < 16; feeds++) {
      var _ = admin.asyncSearch(watch(news));
      assertThat(news.poll(60, TimeUnit.SECONDS))
          .isEqualTo(feeds < 15 ? "REFRESH_PRESENT" : "ended with 11");
    }
    assertThat(admin.getEntry(user(1))).isNotNull();
    admin.bind("", "");
    assertThat(news).hasSize(15).containsOnly("ended with 118");
  }

  private static SearchRequest watch(Queue<String> news) throws LDAPException {
    SearchRequest request =
        new SearchRequest(new Listener(news), PEOPLE, SearchScope.SUB, "(sn=Watched)", "sn");
    request.addControl(new ContentSyncRequestControl(ContentSyncRequestMode.REFRESH_AND_PERSIST));
    request.setIntermediateResponseListener(new Listener(news));
    return request;
  }

  private record Listener(Queue<String> news)
      implements AsyncSearchResultListener, IntermediateResponseListener {
    @Override
    public void searchEntryReturned(SearchResultEntry entry) {
      news.add(entry.getDN());
    }

    @Override
    public void searchReferenceReturned(SearchResultReference reference) {}

    @Override
    public void searchResultReceived(AsyncRequestID id, SearchResult result) {
      news.add("ended with " + result.getResultCode().intValue());
    }

    @Override
    public void intermediateResponseReturned(IntermediateResponse response) {
      try {
        String type = ContentSyncInfoIntermediateResponse.decode(response).getType().name();
        if (!type.equals("NEW_COOKIE")) {
          news.add(type);
        }
      } catch (LDAPException e) {
        news.add(e.toString());
      }
    }
  }

  private void addReadRuleForLeft(String member, String another) throws Exception {
    admin.add(
        "dn: cn=left,cn=config",
        "objectClass: ratchetReadRule",
        "ratchetScope: ou=left," + BASE,
        "member: " + member,
        "member: " + another);
  }

  private void addRole(String role, String member) throws Exception {
    admin.add(
        "dn: cn=" + role + ",cn=config",
        "objectClass: ratchetAccessRule",
        "ratchetRole: " + role,
        "member: " + member);
  }

  private void editMember(String group, String edit, String member) throws Exception {
    admin.modify("dn: " + group, "changetype: modify", edit + ": member", "member: " + member);
  }

  private void replace(String dn, String line) throws Exception {
    admin.modify("dn: " + dn, "changetype: modify", "replace: sn", line);
  }
}
