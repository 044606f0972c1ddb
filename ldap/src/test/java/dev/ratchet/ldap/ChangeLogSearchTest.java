package dev.ratchet.ldap;

import static dev.ratchet.ldap.Clinic.BASE;
import static dev.ratchet.ldap.Clinic.EVERYONE;
import static dev.ratchet.ldap.Clinic.PEOPLE;
import static dev.ratchet.ldap.Clinic.user;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.unboundid.asn1.ASN1OctetString;
import com.unboundid.ldap.sdk.LDAPConnection;
import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.Modification;
import com.unboundid.ldap.sdk.ModificationType;
import com.unboundid.ldap.sdk.ResultCode;
import com.unboundid.ldap.sdk.SearchRequest;
import com.unboundid.ldap.sdk.SearchResult;
import com.unboundid.ldap.sdk.SearchScope;
import com.unboundid.ldap.sdk.controls.SimplePagedResultsControl;
import dev.ratchet.changelog.Cuts;
import dev.ratchet.changelog.Slice;
import dev.ratchet.history.Query;
import dev.ratchet.state.change.EntryId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ChangeLogSearchTest {
  private static final String LOG = "cn=changelog";
  private static final String CLOSED = "ou=closed," + BASE;
  private static final String ANN = "uid=ann," + PEOPLE;
  private static final String ADMINISTRATORS = "cn=administrators,cn=config";
  private static final String WARD = "( 1.2.3.4 NAME 'ward' SUP name )";
  private static final int READER = 1;

  @TempDir Path home;
  @AutoClose LoggedClinic logged;
  @AutoClose LDAPConnection admin;

  @BeforeEach
  void start() throws Exception {
    logged = new LoggedClinic(home);
    admin = logged.clinic.admin();
    admin.add(
        "dn: cn=readers,cn=config",
        "objectClass: ratchetAccessRule",
        "ratchetRole: reader",
        "member: " + user(READER));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 1000})
  void eachWriteHasTheNamesOfItsTimeHoweverLateItIsNumbered(int eventsACut) throws Exception {
    logged.eventsACut = eventsACut;
    add(ANN);
    replace(ANN, "sn", "y");
    replace(ANN, "userPassword", "hush4712");
    admin.modifyDN(ANN, "uid=eve", true);
    admin.delete("uid=eve," + PEOPLE);

    assertThat(told(admin, 0))
        .containsExactly(
            "add " + ANN + " objectClass: inetOrgPerson|cn: x|sn: x|uid: ann|",
            "modify " + ANN + " replace: sn|sn: y|-|",
            "modify " + ANN + " replace: pwdAccountLockedTime|-|",
            "modrdn " + ANN + " uid=eve",
            "delete uid=eve," + PEOPLE);
  }

  @Test
  void aLargeGroupLosesOnlyTheNameThatHasChanged() throws Exception {
    admin.modifyDN(user(5), "uid=five", true);
    admin.delete(user(6));
    assertThat(told(admin, 1).getLast())
        .isEqualTo(
            "modify %s delete: member|member: %s|member: %s|-|add: member|member: uid=five,%s|-|"
                .formatted(EVERYONE, user(5), user(6), PEOPLE));
  }

  @Test
  void everyWayToAskFindsTheSameEntries() throws Exception {
    for (int i = 1; i <= 40; i++) {
      replace(user(i), "sn", "n" + i);
      assertThat(lastNumber()).isEqualTo(i);
    }
    assertThat(numbers(search(admin, "(&(changeNumber>=3)(changeNumber<=5))")))
        .containsExactly(3L, 4L, 5L);
    assertThat(numbers(search(admin, "(|(changeNumber=9)(changeNumber=7))")))
        .containsExactly(7L, 9L);
    assertThat(numbers(search(admin, "(!(changeNumber<=39))"))).containsExactly(40L);
    assertThat(numbers(search(admin, "(targetDN=" + user(17) + ")"))).containsExactly(17L);
    assertThat(admin.getEntry("changeNumber=23," + LOG).getAttributeValue("targetDN"))
        .isEqualTo(user(23));
    assertThat(admin.getEntry("changeNumber=41," + LOG)).isNull();
    assertThat(admin.getRootDSE().getLastChangeNumber()).isEqualTo(40);

    List<Long> paged = new ArrayList<>();
    ASN1OctetString cookie = null;
    do {
      SearchRequest request =
          new SearchRequest(LOG, SearchScope.ONE, "(objectClass=changeLogEntry)");
      request.addControl(new SimplePagedResultsControl(7, cookie));
      SearchResult page = admin.search(request);
      assertThat(page.getEntryCount()).isBetween(1, 7);
      paged.addAll(numbers(page));
      cookie = SimplePagedResultsControl.get(page).getCookie();
    } while (cookie.getValueLength() > 0);
    assertThat(paged).isEqualTo(LongStream.rangeClosed(1, 40).boxed().toList());
  }

  @Test
  void aNumberThatHasExpiredOrWasNeverGivenFails() throws Exception {
    replace(user(2), "sn", "old");
    assertThat(lastNumber()).isEqualTo(1);
    waitTwoDays();
    replace(user(2), "sn", "new");
    assertThat(lastNumber()).isEqualTo(2);
    expireAllButADay();

    assertStops(1);
    assertStops(4);
    assertThat(numbers(search(admin, "(changeNumber=*)"))).containsExactly(2L);
    assertThat(admin.getEntry("", "firstChangeNumber").getAttributeValue("firstChangeNumber"))
        .isEqualTo("2");
  }

  @Test
  void changesThatExpireBeforeAnyoneReadsStopEvenAConsumerThatHadEverything() throws Exception {
    long last = lastNumber();
    replace(user(2), "sn", "unread");
    waitTwoDays();
    replace(user(3), "sn", "later");
    expireAllButADay();

    assertStops(last + 1);
    long again = lastNumber();
    replace(user(4), "sn", "next");
    assertThat(told(admin, again + 1)).singleElement().asString().contains("next");
  }

  @Test
  void aRestoreOrAChangedDefinitionStopsEveryConsumer() throws Exception {
    replace(user(2), "sn", "y");
    long last = lastNumber();
    logged.timeline = 2;
    assertStops(last + 1);
    assertThat(lastNumber()).isGreaterThan(last + 100_000_000);

    last = lastNumber();
    admin.modify("cn=schema", new Modification(ModificationType.ADD, "attributeTypes", WARD));
    admin.add("dn: " + ANN, "objectClass: account", "objectClass: extensibleObject", "ward: icu");
    assertThat(told(admin, last + 1)).singleElement().asString().contains("ward: icu");
    admin.modify(
        "cn=schema",
        new Modification(ModificationType.DELETE, "attributeTypes", WARD),
        new Modification(
            ModificationType.ADD,
            "attributeTypes",
            WARD.replace("'ward'", "( 'station' 'ward' )")));
    assertStops(last + 2);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "(2.16.840.1.113730.3.1.5>=NEXT)",
        "(changeNumber~=NEXT)",
        "(changeNumber:=NEXT)",
        "(!(changeNumber:integerOrderingMatch:=NEXT))",
        "(!(|(changeNumber<=LAST)(changeType=modrdn)))",
        "(&(changeNumber>=LAST)(!(changeNumber=LAST)))",
        "(|(changeNumber>=NEXT)(unknown=x)(!(objectClass=*)))"
      })
  void everyWayToGoOnStopsAtALostNumberAndNoOther(String form) throws Exception {
    LongFunction<String> above =
        last -> form.replace("LAST", "" + last).replace("NEXT", "" + (last + 1));
    long lost = lastNumber();
    logged.timeline = 2;
    long last = lastNumber();
    replace(user(2), "sn", "y");
    assertThatThrownBy(() -> search(admin, above.apply(lost)))
        .hasFieldOrPropertyWithValue("resultCode", ResultCode.E_SYNC_REFRESH_REQUIRED);
    assertThat(numbers(search(admin, above.apply(last)))).containsExactly(last + 1);
  }

  @Test
  void aStuckLogGivesWhatItHasAndThenSaysBusy() throws Exception {
    replace(user(2), "sn", "y");
    logged.status = Slice.Status.STUCK;
    assertThat(told(admin, 1)).hasSize(1);
    assertThatThrownBy(() -> told(admin, 2))
        .hasFieldOrPropertyWithValue("resultCode", ResultCode.BUSY);
  }

  @Test
  void onlyOneCutFollowsAnother() throws Exception {
    var _ = lastNumber();
    Cuts.Latest stale = logged.cuts.latest();
    replace(user(2), "sn", "y");
    assertThat(lastNumber()).isEqualTo(1);
    assertThat(logged.cuts.append(stale, stale.stored())).isFalse();
    assertThat(logged.cuts.append(null, stale.stored())).isFalse();
    assertThat(told(admin, 1)).hasSize(1);
    assertThat(logged.page(new Query(EntryId.CONFIG, null, 0, Long.MAX_VALUE, "")).events())
        .isEmpty();
  }

  @Test
  void aCutMakesNoServerReadItsRulesAgain() throws Exception {
    long version = logged.clinic.directory.configVersion();
    replace(user(2), "sn", "y");
    assertThat(lastNumber()).isEqualTo(1);
    assertThat(logged.clinic.directory.configVersion()).isEqualTo(version);
  }

  @Test
  void readRulesHoldAndHiddenChangesKeepTheirNumbers() throws Exception {
    admin.add("dn: " + CLOSED, "objectClass: organizationalUnit");
    admin.add("dn: cn=closed,cn=config", "objectClass: ratchetReadRule", "ratchetScope: " + CLOSED);
    admin.add(
        "dn: cn=cars,cn=config", "objectClass: ratchetReadRule", "ratchetAttribute: carLicense");
    long from = lastNumber() + 1;
    add("uid=star," + CLOSED);
    admin.modify(EVERYONE, new Modification(ModificationType.ADD, "member", "uid=star," + CLOSED));
    replace(user(2), "carLicense", "hush");
    add(ANN);
    admin.modifyDN(ANN, "uid=ann", true, CLOSED);
    add("uid=bob," + CLOSED);
    admin.modifyDN("uid=bob," + CLOSED, "uid=bob", true, PEOPLE);
    admin.modifyDN("uid=star," + CLOSED, "uid=star2", true);
    String star = admin.getEntry("uid=star2," + CLOSED, "entryUUID").getAttributeValue("entryUUID");

    try (LDAPConnection reader = logged.clinic.as(READER);
        LDAPConnection other = logged.clinic.as(2)) {
      assertThat(wholeLog(reader)).doesNotContain(star, "star", "hush", "ann", "closed");
      admin.modifyDN(CLOSED, "ou=shut", true);
      assertThat(wholeLog(reader)).doesNotContain(star, "star", "hush", "ann", "shut", "closed");
      assertThat(numbers(search(reader, "(changeNumber=*)")))
          .isEqualTo(numbers(search(admin, "(changeNumber>=1)")));
      assertThatThrownBy(() -> told(other, from))
          .hasFieldOrPropertyWithValue("resultCode", ResultCode.INSUFFICIENT_ACCESS_RIGHTS);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"uid=ann,ou=ward,", "ou=ward,"})
  void aValueThatWasHiddenStaysSoWhenItsEntryMovesOn(String mover) throws Exception {
    admin.add("dn: " + CLOSED, "objectClass: organizationalUnit");
    admin.add("dn: ou=ward," + CLOSED, "objectClass: organizationalUnit");
    admin.add(
        "dn: cn=cars,cn=config",
        "objectClass: ratchetReadRule",
        "ratchetScope: " + CLOSED,
        "ratchetAttribute: carLicense");
    var _ = lastNumber();
    add("uid=ann,ou=ward," + CLOSED);
    replace("uid=ann,ou=ward," + CLOSED, "carLicense", "hush");
    admin.modifyDN(mover + CLOSED, mover.split(",", 2)[0], true, PEOPLE);
    replace(
        admin.searchForEntry(PEOPLE, SearchScope.SUB, "(uid=ann)").getDN(), "carLicense", "open");

    try (LDAPConnection reader = logged.clinic.as(READER)) {
      assertThat(wholeLog(reader)).contains("open").doesNotContain("hush");
    }
  }

  @Test
  void aFormerNameOfAScopeShowsNoHiddenMember() throws Exception {
    admin.add("dn: " + CLOSED, "objectClass: organizationalUnit");
    admin.add("dn: cn=closed,cn=config", "objectClass: ratchetReadRule", "ratchetScope: " + CLOSED);
    add("uid=star," + CLOSED);
    admin.modifyDN(CLOSED, "ou=shut", true);
    var _ = lastNumber();
    join(EVERYONE, "uid=star,ou=shut," + BASE);
    try (LDAPConnection reader = logged.clinic.as(READER)) {
      assertThat(wholeLog(reader)).contains(EVERYONE).doesNotContain("star");
    }
  }

  @Test
  void aMoveOutOfSightStopsAReaderAndNamesNoStandIn() throws Exception {
    admin.add("dn: " + CLOSED, "objectClass: organizationalUnit");
    admin.add("dn: cn=closed,cn=config", "objectClass: ratchetReadRule", "ratchetScope: " + CLOSED);
    add(ANN);
    try (LDAPConnection reader = logged.clinic.as(READER)) {
      assertOnlyStops(reader, 1, () -> admin.modifyDN(ANN, "uid=ann", true, CLOSED));
      assertOnlyStops(
          reader, 1, () -> admin.modifyDN("uid=ann," + CLOSED, "uid=ann", true, PEOPLE));
      assertThat(wholeLog(reader)).doesNotContain("changeType: delete");
    }
  }

  @Test
  void withoutReadRulesNoRoleStopsAReader() throws Exception {
    long from = lastNumber() + 1;
    makeAdministrator(user(READER));
    admin.delete(ADMINISTRATORS);
    try (LDAPConnection reader = logged.clinic.as(READER)) {
      assertThat(told(reader, from)).isEmpty();
    }
  }

  private void makeAdministrator(String member) throws Exception {
    admin.add(
        "dn: " + ADMINISTRATORS,
        "objectClass: ratchetAccessRule",
        "ratchetRole: administrator",
        "member: " + member);
  }

  private static String wholeLog(LDAPConnection client) throws LDAPException {
    return search(client, "(changeNumber=*)").getSearchEntries().stream()
        .flatMap(entry -> entry.getAttributes().stream())
        .map(held -> held.getName() + ": " + held.getValue())
        .collect(Collectors.joining("\n"));
  }

  @Test
  void aChangeOfWhatAReaderMaySeeStopsThatReaderAlone() throws Exception {
    String rule = "cn=cars,cn=config";
    String fleet = "cn=fleet," + BASE;
    String tools = "cn=tools," + BASE;
    admin.add("dn: " + fleet, "objectClass: groupOfNames", "member: " + user(2));
    admin.add("dn: " + tools, "objectClass: groupOfNames", "member: " + user(3));
    try (LDAPConnection reader = logged.clinic.as(READER)) {
      assertOnlyStops(
          reader,
          1,
          () ->
              admin.add(
                  "dn: " + rule,
                  "objectClass: ratchetReadRule",
                  "ratchetAttribute: carLicense",
                  "member: " + fleet));

      long from = lastNumber() + 1;
      join(fleet, user(4));
      join(tools, user(READER));
      assertThat(told(reader, from)).hasSize(3).filteredOn(text -> !text.contains(LOG)).hasSize(2);

      assertOnlyStops(reader, 2, () -> join(fleet, tools));
      assertOnlyStops(reader, 2, () -> join(fleet, user(READER)));
      assertOnlyStops(
          reader, 3, () -> replace(fleet, "ratchetMemberEnd", "20991231180000Z " + user(READER)));
      assertOnlyStops(reader, 2, () -> admin.delete(fleet));
      assertOnlyStops(reader, 1, () -> makeAdministrator(user(READER)));
      assertOnlyStops(reader, 1, () -> replace(ADMINISTRATORS, "member", user(3)));
      assertOnlyStops(reader, 1, () -> replace(rule, "ratchetAttribute", "homePhone"));
      assertOnlyStops(reader, 1, () -> admin.delete(rule));
    }
  }

  private void assertOnlyStops(LDAPConnection reader, int numbers, ThrowingCallable change)
      throws Exception {
    long from = lastNumber() + 1;
    assertThatCode(change).doesNotThrowAnyException();
    assertThatThrownBy(() -> told(reader, from))
        .hasFieldOrPropertyWithValue("resultCode", ResultCode.E_SYNC_REFRESH_REQUIRED);
    assertThat(told(admin, from)).hasSize(numbers);
    assertThat(told(reader, lastNumber() + 1)).isEmpty();
  }

  private void join(String group, String member) throws LDAPException {
    admin.modify(group, new Modification(ModificationType.ADD, "member", member));
  }

  @Test
  void anEntryBelowARenamedOneGetsItsNewNameBeforeItsNextChange() throws Exception {
    admin.add("dn: " + CLOSED, "objectClass: organizationalUnit");
    add("uid=a," + CLOSED);
    add("uid=b," + CLOSED);
    add("uid=c," + CLOSED);
    long from = lastNumber() + 1;
    String shut = "ou=shut," + BASE;
    admin.modifyDN(CLOSED, "ou=shut", true);
    replace("uid=a," + shut, "sn", "y");
    admin.delete("uid=b," + shut);
    admin.modifyDN("uid=c," + shut, "uid=d", true);

    assertThat(told(admin, from))
        .containsExactly(
            "modrdn " + CLOSED + " ou=shut",
            "modrdn uid=a," + CLOSED + " uid=a",
            "modify uid=a," + shut + " replace: sn|sn: y|-|",
            "modrdn uid=b," + CLOSED + " uid=b",
            "delete uid=b," + shut,
            "modrdn uid=c," + CLOSED + " uid=c",
            "modrdn uid=c," + shut + " uid=d");
  }

  @Test
  void aClientThatOnlyLooksAtTheRootNumbersNothing() throws Exception {
    replace(user(2), "sn", "y");
    try (LDAPConnection other = logged.clinic.as(2)) {
      assertThat(other.getEntry("", "lastChangeNumber").getAttributeValue("lastChangeNumber"))
          .isEqualTo("0");
    }
    assertThat(admin.getEntry("", "+").getAttributeValue("lastChangeNumber")).isEqualTo("0");
    assertThat(admin.getEntry("", "*").hasAttribute("lastChangeNumber")).isFalse();
    // This library names the numbers too, beside "+".
    assertThat(admin.getRootDSE().getLastChangeNumber()).isZero();
    assertThat(logged.cuts.latest()).isNull();
  }

  @Test
  void readingOrTestingAnAuditedValueLeavesALine() throws Exception {
    admin.add(
        "dn: cn=cars,cn=config", "objectClass: ratchetAuditRule", "ratchetAttribute: carLicense");
    replace(user(2), "carLicense", "hush");
    replace(user(2), "sn", "y");
    admin.search(LOG, SearchScope.ONE, "(changeNumber=2)");
    admin.search(LOG, SearchScope.ONE, "(changeNumber=1)", "targetDN");
    assertThat(searchLines()).isZero();
    admin.search(LOG, SearchScope.ONE, "(changeNumber=1)");
    assertThat(searchLines()).isEqualTo(1);
    admin.search(LOG, SearchScope.ONE, "(changes=guess)", "1.1");
    assertThat(searchLines()).isEqualTo(2);
  }

  @Test
  void soDoesOneWhoseEntryHasLeftTheScope() throws Exception {
    admin.add("dn: " + CLOSED, "objectClass: organizationalUnit");
    admin.add(
        "dn: cn=cars,cn=config",
        "objectClass: ratchetAuditRule",
        "ratchetAttribute: carLicense",
        "ratchetScope: " + CLOSED);
    add("uid=ann," + CLOSED);
    long number = lastNumber() + 1;
    replace("uid=ann," + CLOSED, "carLicense", "hush");
    admin.modifyDN("uid=ann," + CLOSED, "uid=ann", true, PEOPLE);
    admin.search(LOG, SearchScope.ONE, "(changeNumber=" + number + ")");
    assertThat(searchLines()).isEqualTo(1);
  }

  private long searchLines() throws IOException {
    return Files.readAllLines(home.resolve("audit.log")).stream()
        .filter(line -> line.contains("\"operation\":\"search\"") && line.contains("carLicense"))
        .count();
  }

  private void waitTwoDays() {
    logged.clinic.replica.aheadMillis = Duration.ofDays(2).toMillis();
  }

  private void expireAllButADay() {
    logged.catchUp();
    var _ =
        logged.store.expire(logged.clinic.replica.timeMillis(), Duration.ofDays(1), Long.MAX_VALUE);
  }

  private void assertStops(long from) {
    assertThatThrownBy(() -> told(admin, from))
        .hasFieldOrPropertyWithValue("resultCode", ResultCode.E_SYNC_REFRESH_REQUIRED);
  }

  private long lastNumber() throws LDAPException {
    return admin.getEntry("", "lastChangeNumber").getAttributeValueAsLong("lastChangeNumber");
  }

  private void add(String dn) throws Exception {
    admin.add(
        "dn: " + dn, "objectClass: inetOrgPerson", "cn: x", "sn: x", "userPassword: hush4711");
  }

  private void replace(String dn, String attribute, String value) throws LDAPException {
    admin.modify(dn, new Modification(ModificationType.REPLACE, attribute, value));
  }

  private static SearchResult search(LDAPConnection client, String filter) throws LDAPException {
    return client.search(LOG, SearchScope.ONE, filter);
  }

  private static List<Long> numbers(SearchResult result) {
    return result.getSearchEntries().stream()
        .map(entry -> entry.getAttributeValueAsLong("changeNumber"))
        .toList();
  }

  private static List<String> told(LDAPConnection client, long from) throws LDAPException {
    return search(client, "(changeNumber>=" + from + ")").getSearchEntries().stream()
        .map(entry ->
            Stream.of("changeType", "targetDN", "changes", "newRDN")
                .flatMap(name -> Stream.ofNullable(entry.getAttributeValue(name)))
                .collect(Collectors.joining(" "))
                .replace('\n', '|'))
        .toList();
  }
}
