package dev.ratchet.ldap;

import static dev.ratchet.ldap.Clinic.BASE;
import static dev.ratchet.ldap.Clinic.EVERYONE;
import static dev.ratchet.ldap.Clinic.user;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import com.unboundid.ldap.sdk.Control;
import com.unboundid.ldap.sdk.LDAPConnection;
import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.LDAPResult;
import com.unboundid.ldap.sdk.LDAPSearchException;
import com.unboundid.ldap.sdk.Modification;
import com.unboundid.ldap.sdk.ModificationType;
import com.unboundid.ldap.sdk.ModifyRequest;
import com.unboundid.ldap.sdk.ResultCode;
import com.unboundid.ldap.sdk.SearchRequest;
import com.unboundid.ldap.sdk.SearchScope;
import com.unboundid.ldap.sdk.controls.ContentSyncRequestControl;
import com.unboundid.ldap.sdk.controls.ContentSyncRequestMode;
import com.unboundid.ldap.sdk.controls.PostReadRequestControl;
import com.unboundid.ldap.sdk.controls.PreReadRequestControl;
import com.unboundid.ldap.sdk.controls.ProxiedAuthorizationV2RequestControl;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The rest of the site never shows a test's writes, so each result that has to wait gets busy. */
class HeldRepliesTest extends OneClinic {
  private interface Request {
    void send(LDAPConnection connection) throws LDAPException;
  }

  @BeforeEach
  void stopTheSite() {
    clinic.replica.commonUsn = clinic.directory.seenUsn();
  }

  @AfterEach
  void resumeTheSite() {
    clinic.replica.commonUsn = Long.MAX_VALUE;
    clinic.replica.siteCatchesUp = false;
    clinic.replica.doubtedUsn = 0;
  }

  @Test
  void aWriteInDoubtHoldsOnlyTheReadsOfWhatItWrote() throws Exception {
    doubt(user(21), new Modification(ModificationType.REPLACE, "uidNumber", "79"));
    for (int later : List.of(21, 22)) {
      admin.modify(user(later), new Modification(ModificationType.REPLACE, "title", "later"));
    }

    assertThat(waits(search("(uid=u22)"))).isFalse();
    assertThat(waits(it -> it.bind(user(22), "secret-22"))).isFalse();
    assertThat(waits(search("(uid=u21)"))).as("under a later write").isTrue();
    assertThat(waits(search("(uidNumber=9021)"))).as("what it no longer finds").isTrue();
    assertThat(waits(it -> it.bind(user(21), "secret-21"))).isTrue();
    assertThat(waits(search("(description=nobody's)"))).as("a scan").isTrue();
    for (String both : List.of("(|(uid=u22)(uid=u21))", "(|(uid=u21)(uid=u22))")) {
      assertThat(waits(search(both))).as(both).isTrue();
    }
  }

  @Test
  void aNewerEntryThatComesFirstHidesNoWriteInDoubt() throws Exception {
    doubt(user(24), new Modification(ModificationType.REPLACE, "title", "doubted"));
    admin.modify(user(23), new Modification(ModificationType.REPLACE, "title", "later"));

    assertThat(waits(search("(|(uid=u23)(uid=u24))"))).isTrue();
  }

  @Test
  void aMembershipInDoubtHoldsTheReadsOfItsMember() throws Exception {
    doubt(EVERYONE, new Modification(ModificationType.DELETE, "member", user(25)));
    admin.modify(user(26), new Modification(ModificationType.REPLACE, "title", "later"));

    assertThat(waits(it -> it.getEntry(user(25), "memberOf"))).isTrue();
    assertThat(waits(it -> it.getEntry(EVERYONE, "member"))).isTrue();
    assertThat(waits(it -> it.getEntry(user(26), "title"))).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLaterWritesReadControlWaitsForTheWriteInDoubt(boolean before) throws Exception {
    Control read =
        before ? new PreReadRequestControl("title") : new PostReadRequestControl("title");
    doubt(user(27), new Modification(ModificationType.REPLACE, "title", "doubted " + before));

    assertThat(describe(user(28), read).getResponseControls()).hasSize(1);
    assertThat(describe(user(27)).getResultCode()).isEqualTo(ResultCode.SUCCESS);
    assertThatExceptionOfType(LDAPException.class)
        .isThrownBy(() -> describe(user(27), read))
        .satisfies(unsure -> {
          assertThat(unsure.getResultCode()).isEqualTo(ResultCode.TIME_LIMIT_EXCEEDED);
          assertThat(unsure.getResponseControls()).isEmpty();
        });

    clinic.replica.siteCatchesUp = true;
    assertThat(describe(user(27), read).getResponseControls()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norDoesItShowOneThatIsPassedBeforeItsOwnWriteIsSaved(boolean before) throws Exception {
    Control read =
        before ? new PreReadRequestControl("title") : new PostReadRequestControl("title");
    passAtNextWrite(user(29), 1);
    assertThatExceptionOfType(LDAPException.class)
        .isThrownBy(() -> describe(user(29), read))
        .satisfies(unsure -> {
          assertThat(unsure.getResultCode()).isEqualTo(ResultCode.TIME_LIMIT_EXCEEDED);
          assertThat(unsure.getResponseControls()).isEmpty();
        });
    assertThat(describe(user(29), read).getResponseControls()).as("the next write").hasSize(1);

    passAtNextWrite(user(29), 1);
    assertThat(describe(user(30), read).getResponseControls()).as("another entry").hasSize(1);

    passAtNextWrite(user(29), -1);
    assertThat(describe(user(29), read).getResponseControls()).as("overwritten first").hasSize(1);
  }

  /** The write in doubt stops showing so many changes after the next one. */
  private void passAtNextWrite(String dn, int distance) throws LDAPException {
    stopTheSite();
    doubt(dn, new Modification(ModificationType.REPLACE, "title", "passed"));
    var usual = clinic.replica.journaled;
    clinic.replica.journaled =
        usual.andThen((usn, _) -> {
          clinic.replica.journaled = usual;
          clinic.replica.pass(usn - 1, usn + distance);
        });
  }

  @Test
  void noReadShowsAWriteThatIsPassedBeforeTheReadBeginsToWait() throws Exception {
    assertThat(waitsIfPassedMeanwhile(search("(uid=u31)"))).isTrue();
    assertThat(waitsIfPassedMeanwhile(search("(description=nobody's)"))).as("a scan").isTrue();
    assertThat(waitsIfPassedMeanwhile(it -> it.compare(user(31), "title", "passed"))).isTrue();
    assertThat(waitsIfPassedMeanwhile(it -> it.bind(user(31), "secret-31"))).isTrue();
    assertThat(waitsIfPassedMeanwhile(search("(uid=u32)"))).isFalse();
    assertThat(waitsIfPassedMeanwhile(it -> it.bind(user(32), "secret-32"))).isFalse();
    assertThat(waits(search("(uid=u31)"))).as("a read that begins afterwards").isFalse();
  }

  private boolean waitsIfPassedMeanwhile(Request request) throws LDAPException {
    resumeTheSite();
    try (LDAPConnection connection = clinic.admin()) {
      stopTheSite();
      doubt(user(31), new Modification(ModificationType.REPLACE, "title", "passed"));
      long usn = clinic.replica.doubtedUsn;
      clinic.replica.commonIsAsked = () -> clinic.replica.pass(usn, usn + 1);
      return waits(connection, request);
    } finally {
      clinic.replica.commonIsAsked = () -> {};
    }
  }

  private static LDAPResult describe(String dn, Control... controls) throws LDAPException {
    Modification edit = new Modification(ModificationType.REPLACE, "description", "later");
    return admin.modify(new ModifyRequest(dn, edit, controls));
  }

  private static void doubt(String dn, Modification edit) throws LDAPException {
    admin.modify(dn, edit);
    clinic.replica.doubtedUsn = clinic.directory.seenUsn();
  }

  @Test
  void onlyReadsOfAChangedEntryWait() throws Exception {
    admin.modify(user(1), new Modification(ModificationType.REPLACE, "title", "new"));

    assertThat(waits(search("(uid=u1)"))).isTrue();
    assertThat(waits(it -> it.compare(user(1), "title", "old"))).isTrue();
    assertThat(waits(it -> it.bind(user(1), "secret-1"))).isTrue();
    assertThat(waits(it -> it.bind(user(1), "wrong"))).isTrue();
    assertThat(waits(search("(description=nobody's)"))).as("a scan").isTrue();
    assertThat(waits(search("(&(objectClass=person)(uid=u2))"))).isFalse();
    assertThat(waits(search("(uid=nobody)"))).isFalse();
    assertThat(waits(it -> it.compare(user(2), "title", "old"))).isFalse();
    assertThat(waits(it -> it.bind(user(2), "secret-2"))).isFalse();
  }

  @Test
  void soDoReadsThatNoLongerFindIt() throws Exception {
    admin.delete(user(3));
    admin.modifyDN(user(4), "uid=renamed", true);
    admin.modify(user(5), new Modification(ModificationType.REPLACE, "uidNumber", "77"));
    clinic.directory.tidy();

    for (String filter : List.of("(uid=u3)", "(uid=u4)", "(uidNumber=9005)")) {
      assertThat(waits(search(filter))).as(filter).isTrue();
    }
    assertThat(waits(it -> it.getEntry(user(3)))).isTrue();
    assertThat(waits(it -> it.getEntry(user(4)))).isTrue();
    assertThat(waits(it -> it.bind(user(3), "secret-3"))).isTrue();
    assertThat(waits(it -> it.delete(user(3)))).as("a refused write").isTrue();
    assertThat(waits(search("(uid=u6)"))).isFalse();
  }

  /** JNDI hands an entry to its caller before the result has come. */
  @ParameterizedTest
  @ValueSource(ints = {10, 50_000})
  void aLookupsEntryWaitsWithItsResult(int photoBytes) throws Exception {
    byte[] photo = new byte[photoBytes];
    Arrays.fill(photo, (byte) 7);
    admin.modify(user(13), new Modification(ModificationType.REPLACE, "jpegPhoto", photo));
    SearchRequest lookup = new SearchRequest(BASE, SearchScope.SUB, "(uid=u13)");

    assertThatExceptionOfType(LDAPSearchException.class)
        .isThrownBy(() -> admin.search(lookup))
        .satisfies(busy -> assertThat(busy.getEntryCount()).isZero());

    clinic.replica.siteCatchesUp = true;
    assertThat(admin.searchForEntry(lookup).getAttributeValueBytes("jpegPhoto")).isEqualTo(photo);
  }

  @Test
  void aProxysRefusalWaitsForTheChangeBehindIt() throws Exception {
    admin.modify(user(14), new Modification(ModificationType.REPLACE, "nsAccountLock", "TRUE"));
    SearchRequest lookup = new SearchRequest(BASE, SearchScope.SUB, "(uid=u2)");
    lookup.addControl(new ProxiedAuthorizationV2RequestControl("u:u14"));

    assertThat(waits(it -> it.search(lookup))).isTrue();
  }

  @Test
  void tidyingHidesNoNewChange() throws Exception {
    admin.modify(user(7), new Modification(ModificationType.REPLACE, "title", "common"));
    stopTheSite();
    admin.modify(user(7), new Modification(ModificationType.REPLACE, "uidNumber", "78"));
    clinic.directory.tidy();

    assertThat(waits(search("(uidNumber=9007)"))).isTrue();
  }

  @Test
  void aLeaverOfAGroupIsNothingToItsOtherMembers() throws Exception {
    admin.modify(EVERYONE, new Modification(ModificationType.DELETE, "member", user(8)));

    assertThat(waits(it -> it.getEntry(user(8), "memberOf"))).isTrue();
    assertThat(waits(it -> it.getEntry(EVERYONE, "member"))).isTrue();
    assertThat(waits(it -> it.getEntry(user(9), "memberOf"))).isFalse();
    assertThat(waits(search("(&(uid=u9)(memberOf=" + EVERYONE + "))"))).isFalse();
  }

  @Test
  void aSearchForSomeonesGroupsWaitsOnlyIfItsAnswerMayDiffer() throws Exception {
    String team = "cn=team," + BASE;
    resumeTheSite();
    admin.add(
        "dn: " + team,
        "objectClass: groupOfNames",
        "cn: team",
        "member: " + user(15),
        "member: " + user(16));
    stopTheSite();
    admin.modify(team, new Modification(ModificationType.DELETE, "member", user(15)));
    admin.modify(team, new Modification(ModificationType.ADD, "member", user(17)));
    String stayer = "(&(objectClass=groupOfNames)(member=" + user(16) + "))";

    assertThat(waits(search(stayer, "cn"))).isFalse();
    assertThat(waits(it -> it.getEntry(team, "cn"))).isFalse();
    for (int changed : List.of(15, 17)) {
      String filter = "(member=" + user(changed) + ")";
      assertThat(waits(search(filter, "cn"))).as(filter).isTrue();
      assertThat(waits(it -> it.search(team, SearchScope.BASE, filter, "cn"))).isTrue();
      assertThat(waits(it -> it.search(team, SearchScope.BASE, "(!" + filter + ")", "cn")))
          .isTrue();
    }
    for (String shown :
        List.of(
            "*",
            "+",
            "member",
            "member;range=0-*",
            "modifyTimestamp",
            "whenChanged",
            "uSNChanged")) {
      assertThat(waits(search(stayer, shown))).as(shown).isTrue();
    }
    for (String test : List.of("(member=*)", "(modifyTimestamp>=20200101000000Z)")) {
      assertThat(waits(it -> it.search(team, SearchScope.BASE, test, "cn"))).as(test).isTrue();
    }

    stopTheSite();
    admin.modify(
        team,
        new Modification(ModificationType.ADD, "member", user(15)),
        new Modification(ModificationType.ADD, "cn", "crew"));
    assertThat(waits(search(stayer, "cn"))).isTrue();
  }

  @Test
  void aGroupsNewParentOrDeletionReachesItsMembersAndTheirRights() throws Exception {
    String ward = "cn=ward," + BASE;
    resumeTheSite();
    admin.add("dn: " + ward, "objectClass: groupOfNames", "cn: ward", "member: " + user(10));
    try (LDAPConnection member = clinic.as(10)) {
      stopTheSite();
      admin.modify(EVERYONE, new Modification(ModificationType.ADD, "member", ward));
      assertThat(waits(member, it -> it.getEntry(user(11)))).isTrue();

      stopTheSite();
      assertThat(waits(member, it -> it.getEntry(user(11)))).isFalse();
      admin.delete(ward);
      assertThat(waits(it -> it.getEntry(user(10), "memberOf"))).isTrue();
    }
  }

  @Test
  void aContainersRenameReachesAllBelowIt() throws Exception {
    admin.add("dn: ou=east," + BASE, "objectClass: organizationalUnit", "ou: east");
    admin.add("dn: uid=e,ou=east," + BASE, "objectClass: account", "uid: e");
    stopTheSite();
    admin.modifyDN("ou=east," + BASE, "ou=west", true);

    assertThat(waits(search("(uid=e)"))).isTrue();
  }

  @Test
  void aBindThatGetsBusyLeavesTheConnectionAnonymous() throws Exception {
    try (LDAPConnection connection = clinic.anonymous()) {
      admin.modify(user(12), new Modification(ModificationType.REPLACE, "title", "new"));
      assertThat(waits(connection, it -> it.bind(user(12), "secret-12"))).isTrue();
      assertThat(connection.processExtendedOperation("1.3.6.1.4.1.4203.1.11.3").getValue())
          .satisfies(who -> assertThat(who == null ? "" : who.stringValue()).isEmpty());
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theEarlyEntriesOfALongSearchOrAFeedWaitToo(boolean feed) throws Exception {
    admin.modify(user(20), new Modification(ModificationType.REPLACE, "title", "early " + feed));
    SearchRequest all = new SearchRequest(BASE, SearchScope.SUB, "(objectClass=*)");
    if (feed) {
      all.addControl(new ContentSyncRequestControl(ContentSyncRequestMode.REFRESH_ONLY));
    }

    assertThatExceptionOfType(LDAPSearchException.class)
        .isThrownBy(() -> admin.search(all))
        .satisfies(busy ->
            assertThat(busy.getSearchEntries()).noneMatch(entry -> entry.getDN().equals(user(20))));
    clinic.replica.siteCatchesUp = true;
    assertThat(admin.search(all).getSearchEntry(user(20)).getAttributeValue("title"))
        .isEqualTo("early " + feed);
  }

  private static Request search(String filter, String... attributes) {
    return it -> it.search(BASE, SearchScope.SUB, filter, attributes);
  }

  private static boolean waits(Request request) throws LDAPException {
    long commonUsn = clinic.replica.commonUsn;
    clinic.replica.commonUsn = Long.MAX_VALUE;
    try (LDAPConnection connection = clinic.admin()) {
      clinic.replica.commonUsn = commonUsn;
      return waits(connection, request);
    }
  }

  private static boolean waits(LDAPConnection connection, Request request) {
    try {
      request.send(connection);
      return false;
    } catch (LDAPException e) {
      return e.getResultCode().equals(ResultCode.BUSY);
    }
  }
}
