package dev.ratchet.ldap;

import static dev.ratchet.ldap.Clinic.BASE;
import static dev.ratchet.ldap.Clinic.PEOPLE;
import static dev.ratchet.ldap.Clinic.user;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.unboundid.asn1.ASN1OctetString;
import com.unboundid.ldap.sdk.Entry;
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
import com.unboundid.ldap.sdk.controls.SimplePagedResultsControl;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DynamicGroupsTest extends OneClinic {
  private static final String CHAIN = ":1.2.840.113556.1.4.1941:=";

  @Test
  void everyWayToAskFollowsTheEntries() throws Exception {
    String group = add("nurses", "(title=nurse)");
    assertMembers(admin, group, 1);
    set(user(1), "title", "Nurse");
    set(user(2), "title", "nurse");
    assertMembers(admin, group, 1, user(1), user(2));
    set(user(1), "title", "left");
    assertMembers(admin, group, 1, user(2));
    set(group, "memberURL", "ldap:///" + user(1));
    assertMembers(admin, group, 1, user(1));
    admin.delete(group);
    assertThat(admin.getEntry(user(1), "memberOf").getAttributeValues("memberOf"))
        .doesNotContain(group);
  }

  @Test
  void itsDatesMoveWithItsMembers() throws Exception {
    String group = add("dated", "(title=dated)");
    for (String date : List.of("modifyTimestamp", "uSNChanged")) {
      String seen = admin.getEntry(group, date).getAttributeValue(date);
      set(user(40), "title", date.equals("uSNChanged") ? "left" : "dated");
      assertThat(admin.getEntry(group, date).getAttributeValue(date)).isNotEqualTo(seen);
      assertThat(found(admin, "(&(%1$s>=%2$s)(!(%1$s=%2$s)))".formatted(date, seen)))
          .contains(group);
      ModifyRequest edit =
          new ModifyRequest(group, new Modification(ModificationType.REPLACE, "description", date));
      edit.addControl(new AssertionRequestControl("(" + date + "=" + seen + ")"));
      admin.modify(edit);
      assertRefused(ResultCode.ASSERTION_FAILED, () -> admin.modify(edit));
    }
  }

  @Test
  void onlyOneEditPassesAsUnchangedSinceADate() throws Exception {
    String group = add("bounded", "(title=bounded)");
    for (int round = 0; round < 5; round++) {
      String seen = admin.getEntry(group, "modifyTimestamp").getAttributeValue("modifyTimestamp");
      ModifyRequest edit =
          new ModifyRequest(group, new Modification(ModificationType.REPLACE, "description", seen));
      edit.addControl(new AssertionRequestControl("(modifyTimestamp<=" + seen + ")"));
      admin.modify(edit);
      assertRefused(ResultCode.ASSERTION_FAILED, () -> admin.modify(edit));
    }
  }

  @Test
  void aChainLeadsThroughIt() throws Exception {
    String inner = add("porters", "(uid=u5)");
    String outer = "cn=services," + BASE;
    admin.add("dn: " + outer, "objectClass: groupOfNames", "member: " + inner);
    assertThat(found(admin, "(memberOf" + CHAIN + outer + ")"))
        .containsExactlyInAnyOrder(inner, user(5));
    assertThat(found(admin, "(member" + CHAIN + user(5) + ")"))
        .containsExactlyInAnyOrder(inner, outer, Clinic.EVERYONE);
  }

  @Test
  void storedMembersCountTooAndNoneIsListedTwice() throws Exception {
    String group = add("mixed", "(|(uid=u6)(uid=u7))");
    admin.modify(
        group,
        new Modification(ModificationType.ADD, "objectClass", "extensibleObject"),
        new Modification(ModificationType.ADD, "member", user(7), user(8)));
    assertMembers(admin, group, 7, user(6), user(7), user(8));
  }

  @ParameterizedTest
  @ValueSource(strings = {"rename", "move", "url"})
  void pagesOfItsMembersOutlastAChangeOfWhatItsUrlSays(String change) throws Exception {
    String unit = "ou=" + change + "," + BASE;
    String inner = "cn=clinical," + unit;
    admin.add("dn: " + unit, "objectClass: organizationalUnit");
    Entry stored = new Entry("dn: " + inner, "objectClass: groupOfNames");
    List<String> members = IntStream.range(500, 2000).mapToObj(Clinic::user).toList();
    stored.addAttribute("member", members);
    admin.add(stored);
    String group = add("paged-" + change, "(memberOf=" + inner + ")");

    List<String> found = new ArrayList<>();
    ASN1OctetString cookie = null;
    do {
      SearchRequest request =
          new SearchRequest(PEOPLE, SearchScope.ONE, "(memberOf=" + group + ")", "1.1");
      request.addControl(new SimplePagedResultsControl(found.isEmpty() ? 1 : 500, cookie));
      if (found.size() == 1) {
        switch (change) {
          case "rename" -> admin.modifyDN(inner, "cn=staff", true);
          case "move" -> admin.modifyDN(unit, "ou=moved", true);
          default -> {
            stored.setDN("cn=copy," + unit);
            admin.add(stored);
            set(
                group,
                "memberURL",
                "ldap:///%s??one?(memberOf=%s)".formatted(PEOPLE, stored.getDN()));
            admin.delete(inner);
          }
        }
      }
      SearchResult page = admin.search(request);
      page.getSearchEntries().forEach(entry -> found.add(entry.getDN()));
      cookie = SimplePagedResultsControl.get(page).getCookie();
    } while (cookie.getValueLength() > 0);
    assertThat(found).containsExactlyInAnyOrderElementsOf(members);
  }

  @ParameterizedTest
  @ValueSource(strings = {"renamed", "stored"})
  void itsRangesMissNobodyWhoIsEditedBetweenThem(String edit) throws Exception {
    String unit = "ou=" + edit + "," + BASE;
    admin.add("dn: " + unit, "objectClass: organizationalUnit");
    for (int i = 100; i < 200; i++) {
      admin.add("dn: cn=b" + i + "," + unit, "objectClass: device");
    }
    String group = "cn=ranged-" + edit + "," + BASE;
    admin.add(
        "dn: " + group,
        "objectClass: groupOfURLs",
        "objectClass: extensibleObject",
        "memberURL: ldap:///" + unit + "??one");
    List<String> read = new ArrayList<>(range(group, "0-49"));
    assertThat(read).doesNotContain("cn=b199," + unit);

    String last = (edit.equals("renamed") ? "cn=a," : "cn=b199,") + unit;
    if (edit.equals("renamed")) {
      admin.modifyDN("cn=b199," + unit, "cn=a", true);
    } else {
      admin.modify(group, new Modification(ModificationType.ADD, "member", last));
    }
    read.addAll(range(group, "50-*"));
    assertThat(read).containsExactlyInAnyOrderElementsOf(range(group, "0-*")).contains(last);
  }

  /** The new entries of the last 32 that were sent lie behind all others. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rangesMissNobodyIfTheLastSentAreMadeAgain(boolean stored) throws Exception {
    String group = "cn=again-" + stored + "," + BASE;
    List<String> names = IntStream.range(100, 150).mapToObj(n -> "cn=" + n + "," + group).toList();
    admin.add(
        "dn: " + group,
        "objectClass: " + (stored ? "device" : "groupOfURLs"),
        "objectClass: extensibleObject",
        "memberURL: ldap:///" + group + "??one");
    for (String name : names) {
      addMember(group, name, stored);
    }
    List<String> read = new ArrayList<>(range(group, "0-39"));
    for (String name : read.subList(8, 40)) {
      admin.delete(name);
      addMember(group, name, stored);
    }
    read.addAll(range(group, "40-*"));
    assertThat(read).containsAll(names);
  }

  private static void addMember(String group, String name, boolean stored) throws Exception {
    admin.add("dn: " + name, "objectClass: device");
    if (stored) {
      admin.modify(group, new Modification(ModificationType.ADD, "member", name));
    }
  }

  @Test
  void norAStoredNameThatAnOlderEntryTakes() throws Exception {
    String group = add("early", "(|(uid=u1500)(uid=u1501)(uid=u1502))");
    String name = "uid=late," + PEOPLE;
    admin.modify(
        group,
        new Modification(ModificationType.ADD, "objectClass", "extensibleObject"),
        new Modification(ModificationType.ADD, "member", name));
    List<String> read = new ArrayList<>(range(group, "0-1"));
    admin.modifyDN(user(100), "uid=late", true);
    read.addAll(range(group, "2-*"));
    assertThat(read).contains(name, user(1500), user(1501), user(1502));
  }

  private static List<String> range(String group, String range) throws LDAPException {
    return List.of(
        admin
            .getEntry(group, "member;range=" + range)
            .getAttributes()
            .iterator()
            .next()
            .getValues());
  }

  @Test
  void itGivesAwayNothingThatTheCallerMayNotRead() throws Exception {
    set(user(10), "carLicense", "A1");
    admin.add(
        "dn: cn=cars,cn=config", "objectClass: ratchetReadRule", "ratchetAttribute: carLicense");
    admin.add("dn: cn=vip,cn=config", "objectClass: ratchetReadRule", "ratchetScope: " + user(11));
    String group = add("probe", "(|(carLicense=A1)(uid=u11)(&(uid=u12)(userPassword=*))(uid=u13))");
    assertMembers(admin, group, 10, user(10), user(11), user(12), user(13));
    try (LDAPConnection user = clinic.as(14)) {
      assertMembers(user, group, 10, user(13));
      assertMembers(user, group, 12, user(13));
    }
  }

  @Test
  void itGivesNoRole() throws Exception {
    String group = add("bosses", "(uid=u20)");
    admin.add(
        "dn: cn=bosses,cn=config",
        "objectClass: ratchetAccessRule",
        "ratchetRole: administrator",
        "member: " + group);
    try (LDAPConnection user = clinic.as(20)) {
      assertThatThrownBy(() -> user.delete(user(21))).hasMessageContaining("no right");
    }
  }

  @Test
  void aUrlThatCannotBeUnderstoodIsRefused() throws Exception {
    String loose = "(& (sn=a) (title=nurse))";
    assertRefused(ResultCode.CONSTRAINT_VIOLATION, () -> add("loose", loose));
    String strict = add("strict", "(uid=u31)");
    assertRefused(
        ResultCode.CONSTRAINT_VIOLATION,
        () -> set(strict, "memberURL", "ldap:///" + BASE + "??subtree"));
  }

  @Test
  void eachUrlAndTheirSumAreBounded() throws Exception {
    ResultCode tooMuch = ResultCode.ADMIN_LIMIT_EXCEEDED;
    assertRefused(tooMuch, () -> add("long", "(|" + "(uid=nobody)".repeat(22_000) + ")"));
    assertRefused(tooMuch, () -> add("wide", "(|" + "(:caseIgnoreMatch:=a)".repeat(1000) + ")"));
    String quarterMegabyte = "(|" + "(uid=nobody)".repeat(21_000) + "(uid=u30))";
    List<String> groups = new ArrayList<>();
    for (int i = 0; i < 16; i++) {
      groups.add(add("list" + i, quarterMegabyte));
    }
    assertRefused(tooMuch, () -> add("list16", quarterMegabyte));
    String each = groups.stream().map(dn -> "(memberOf=" + dn + ")").collect(Collectors.joining());
    assertThat(found(admin, "(&" + each + ")")).containsExactly(user(30));
    for (String group : groups) {
      admin.delete(group);
    }
    admin.delete(add("list16", quarterMegabyte));
  }

  private static void assertRefused(ResultCode code, ThrowingCallable write) {
    assertThatThrownBy(write)
        .isInstanceOfSatisfying(
            LDAPException.class, e -> assertThat(e.getResultCode()).isEqualTo(code));
  }

  /** Asks for the members, and about one user in each other way. */
  private static void assertMembers(LDAPConnection as, String group, int asked, String... members)
      throws LDAPException {
    String[] listed = as.getEntry(group).getAttributeValues("member");
    assertThat(listed == null ? new String[0] : listed).containsExactlyInAnyOrder(members);
    assertThat(found(as, "(memberOf=" + group + ")")).containsExactlyInAnyOrder(members);
    assertThat(found(as, "(member=*)").contains(group)).isEqualTo(members.length > 0);
    String dn = user(asked);
    assertThat(
            List.of(
                found(as, "(member=" + dn + ")").contains(group),
                as.getEntry(dn, "memberOf").hasAttributeValue("memberOf", group),
                as.compare(dn, "memberOf", group).compareMatched(),
                members.length > 0 && as.compare(group, "member", dn).compareMatched()))
        .containsOnly(List.of(members).contains(dn));
  }

  private static List<String> found(LDAPConnection as, String filter) throws LDAPException {
    return as.search(BASE, SearchScope.SUB, filter, "1.1").getSearchEntries().stream()
        .map(SearchResultEntry::getDN)
        .toList();
  }

  private static String add(String name, String filter) throws Exception {
    String dn = "cn=" + name + "," + BASE;
    admin.add(
        "dn: " + dn,
        "objectClass: groupOfURLs",
        "memberURL: ldap:///" + PEOPLE + "??one?" + filter);
    return dn;
  }

  private static void set(String dn, String attribute, String value) throws LDAPException {
    admin.modify(dn, new Modification(ModificationType.REPLACE, attribute, value));
  }
}
