package dev.ratchet.ldap;

import static dev.ratchet.ldap.Clinic.BASE;
import static dev.ratchet.ldap.Clinic.EVERYONE;
import static dev.ratchet.ldap.Clinic.user;
import static dev.ratchet.ldap.Expect.refused;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.unboundid.ldap.sdk.Attribute;
import com.unboundid.ldap.sdk.Entry;
import com.unboundid.ldap.sdk.Filter;
import com.unboundid.ldap.sdk.LDAPConnection;
import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.Modification;
import com.unboundid.ldap.sdk.ModificationType;
import com.unboundid.ldap.sdk.ResultCode;
import com.unboundid.ldap.sdk.SearchScope;
import dev.ratchet.directory.Directory;
import dev.ratchet.directory.search.Access;
import dev.ratchet.directory.search.Scope;
import dev.ratchet.schema.BinaryIds;
import dev.ratchet.schema.Schema;
import dev.ratchet.schema.Times;
import dev.ratchet.state.change.EntryId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a client that was written for Active Directory sends, and what it expects back. */
class ActiveDirectoryTest extends OneClinic {
  private static final String DISABLED = "(userAccountControl:1.2.840.113556.1.4.803:=2)";

  @Test
  void theViewsFollowTheAccountsOwnAttributes() throws Exception {
    String dn = user(1);
    assertThat(read(dn, "userAccountControl", "accountExpires", "lockoutTime"))
        .containsExactly("512", "9223372036854775807", "0");
    set(dn, "accountExpires", "140000000001234567");
    assertThat(read(dn, "accountExpires")).containsExactly("140000000001234567");
    set(dn, "nsAccountLock", "TRUE");
    set(dn, "pwdEndTime", "20300101000000Z");
    set(dn, "pwdReset", "TRUE");
    set(dn, "pwdAccountLockedTime", "20990101000000Z");
    assertThat(read(dn, "userAccountControl", "accountExpires", "pwdLastSet", "lockoutTime"))
        .containsExactly("514", "135379296000000000", "0", "157153824000000000");
    for (String term :
        List.of(
            DISABLED,
            "(pwdLastSet=0)",
            "(lockoutTime>=1)",
            "(accountExpires<=135379296000000000)")) {
      assertThat(find("(&(|(uid=u1)(uid=u0))" + term + ")")).as(term).containsExactly(dn);
    }
    set(dn, "userPassword", "another");
    assertThat(read(dn, "pwdLastSet", "lockoutTime"))
        .containsExactly(
            "" + Times.ticks(read(dn, "pwdChangedTime").getFirst().getBytes(UTF_8)), "0");
  }

  @Test
  void aLockoutThatIsOverShowsNoTimeAndAPermanentLockIsADisable() throws Exception {
    set(user(2), "pwdAccountLockedTime", "20200101000000Z");
    assertThat(read(user(2), "lockoutTime")).containsExactly("0");
    set(user(2), "pwdAccountLockedTime", "000001010000Z");
    set(user(2), "lockoutTime", "0");
    assertThat(read(user(2), "userAccountControl")).containsExactly("514");
    refused(
        ResultCode.NO_SUCH_ATTRIBUTE,
        () ->
            admin.modify(
                user(2),
                new Modification(ModificationType.DELETE, "userAccountControl", "512"),
                new Modification(ModificationType.ADD, "userAccountControl", "66048")));
    set(user(2), "userAccountControl", "512");
    clinic.as(2).close();
  }

  @Test
  void unicodePwdIsThePassword() throws Exception {
    admin.modify(user(3), password(ModificationType.REPLACE, "{SHA}pässword"));
    refused(ResultCode.INVALID_CREDENTIALS, () -> clinic.as(3));
    try (LDAPConnection own = clinic.anonymous()) {
      own.bind(user(3), "{SHA}pässword");
      refused(
          ResultCode.NO_SUCH_ATTRIBUTE,
          () ->
              own.modify(
                  user(3),
                  password(ModificationType.DELETE, "wrong"),
                  password(ModificationType.ADD, "next")));
      refused(
          ResultCode.INSUFFICIENT_ACCESS_RIGHTS,
          () -> own.modify(user(4), password(ModificationType.REPLACE, "next")));
      own.modify(
          user(3),
          password(ModificationType.DELETE, "{SHA}pässword"),
          password(ModificationType.ADD, "next"));
      own.bind(user(3), "next");
    }
    refused(ResultCode.CONSTRAINT_VIOLATION, () -> set(user(3), "unicodePwd", "unquoted"));
    assertThat(admin.getEntry(user(3), "unicodePwd").getAttributes()).isEmpty();
  }

  @Test
  void filtersAnswerFromIndexes() throws Exception {
    String ward = "cn=ward," + BASE;
    String wing = "cn=wing," + BASE;
    admin.add("dn: " + ward, "objectClass: groupOfNames", "member: " + user(1234));
    admin.add("dn: " + wing, "objectClass: group", "member: " + ward);
    set(user(1234), "givenName", "Nia");
    Entry nia = admin.getEntry(user(1234), "objectGUID", "whenChanged", "tokenGroups");
    byte[] sid = BinaryIds.sidBytes(read(wing, "objectSid").getFirst().getBytes(UTF_8));
    assertThat(nia.getAttributeValueByteArrays("tokenGroups")).hasNumberOfRows(3);
    assertThat(nia.hasAttributeValue("tokenGroups", sid)).isTrue();
    Map<String, List<String>> answers =
        Map.of(
            "(distinguishedName=" + user(1234) + ")",
            List.of(user(1234)),
            ""
                + Filter.createEqualityFilter(
                    "objectGUID", nia.getAttributeValueBytes("objectGUID")),
            List.of(user(1234)),
            "" + Filter.createEqualityFilter("tokenGroups", sid),
            List.of(user(1234), ward),
            "" + Filter.createEqualityFilter("objectSid", sid),
            List.of(wing),
            "(objectCategory=group)",
            List.of(EVERYONE, ward, wing),
            "(objectCategory=CN=Organizational-Unit,CN=Schema,CN=Configuration," + BASE + ")",
            List.of(Clinic.PEOPLE),
            "(&(objectCategory=User)(objectClass=user)(sAMAccountName=U1234))",
            List.of(user(1234)),
            "(|(userPrincipalName=u1234@clinic.example)(userPrincipalName=u1235@*))",
            List.of(user(1234), user(1235)),
            "(anr=name4 ni)",
            List.of(user(1234)),
            "(|(anr=u1234)(anr==u123))",
            List.of(user(1234), user(123)));
    for (var answer : answers.entrySet()) {
      assertThat(find(answer.getKey()))
          .as(answer.getKey())
          .containsExactlyInAnyOrderElementsOf(answer.getValue());
      assertThat(isIndexed(answer.getKey())).as(answer.getKey()).isTrue();
    }
    String changed = "(whenChanged>=" + nia.getAttributeValue("whenChanged") + ")";
    assertThat(changed).endsWith(".0Z)");
    assertThat(find(changed)).contains(user(1234));
    assertThat(isIndexed(changed)).isTrue();
    assertThat(find("(whenChanged>=20990101000000.0Z)")).isEmpty();
    assertThat(admin.getEntry(ward, "distinguishedName").getAttributes())
        .containsExactly(new Attribute("distinguishedName", ward));

    admin.add("dn: cn=hide,cn=config", "objectClass: ratchetReadRule", "ratchetScope: " + ward);
    admin.add(
        "dn: cn=ends,cn=config", "objectClass: ratchetReadRule", "ratchetAttribute: pwdEndTime");
    try (LDAPConnection other = clinic.as(9)) {
      Entry seen = other.getEntry(user(1234), "tokenGroups", "accountExpires");
      assertThat(seen.getAttributes()).singleElement().matches(groups -> groups.size() == 1);
      assertThat(
              other
                  .search(BASE, SearchScope.SUB, Filter.createEqualityFilter("tokenGroups", sid))
                  .getEntryCount())
          .isZero();
    }
  }

  @Test
  void onlyAnEntryOfActiveDirectorysClassesHasTheViewsAmongAllItsAttributes() throws Exception {
    String dn = "cn=Omar," + BASE;
    admin.add(
        "dn: " + dn,
        "objectClass: user",
        "sAMAccountName: omar",
        "userAccountControl: 66050",
        "distinguishedName: " + dn);
    Entry all = admin.getEntry(dn);
    assertThat(all.getAttributeValues("userAccountControl")).containsExactly("66050");
    assertThat(all.getAttributes())
        .extracting(Attribute::getName)
        .contains("objectGUID", "whenChanged", "objectCategory", "pwdLastSet")
        .doesNotContain("tokenGroups");
    assertThat(admin.getEntry(user(0), "*", "+").getAttributes())
        .noneMatch(each -> Schema.initial().attr(each.getName()).view() != null);
  }

  @Test
  void aBindTakesAPrincipalNameOrADomainAndAName() throws Exception {
    admin.add(
        "dn: cn=Pia," + BASE,
        "objectClass: user",
        "sAMAccountName: pia",
        "userPrincipalName: p.lee@mail.example",
        "userPassword: pw");
    try (LDAPConnection connection = clinic.anonymous()) {
      for (String name : List.of("P.Lee@mail.example", "CLINIC\\pia", "pia@clinic.example")) {
        connection.bind(name, "pw");
        refused(ResultCode.INVALID_CREDENTIALS, () -> connection.bind(name, "wrong"));
      }
      connection.bind("clinic\\u5", "secret-5");
      connection.bind("u5@clinic.example", "secret-5");
      set(user(6), "userPrincipalName", "p.lee@mail.example");
      for (String name :
          List.of(
              "p.lee@mail.example", "OTHER\\pia", "pia@other.example", "clinic\\", "clinic\\*")) {
        refused(ResultCode.INVALID_CREDENTIALS, () -> connection.bind(name, "pw"));
      }
      connection.bind("clinic\\pia", "pw");
    }
  }

  @Test
  void rangesGiveEachMemberOnce() throws Exception {
    List<String> members = new ArrayList<>();
    members.addAll(
        List.of(
            admin
                .getEntry(EVERYONE, "member;range=0-1499")
                .getAttributeValues("member;range=0-1499")));
    members.addAll(
        List.of(
            admin
                .getEntry(EVERYONE, "member;Range=1500-1999")
                .getAttributeValues("member;range=1500-*")));
    assertThat(members).hasSize(Clinic.USERS).doesNotHaveDuplicates();
    assertThat(admin.getEntry(EVERYONE, "member;range=2000-*").getAttributes()).isEmpty();
  }

  /** After the first range, the values from one position up to another leave. */
  @ParameterizedTest
  @CsvSource({
    "member,0,1",
    "member,9,10",
    "member,5,12",
    "member,0,10",
    "seeAlso,0,1",
    "seeAlso,9,11"
  })
  void rangesMissNobodyWhoStays(String attribute, int from, int to) throws Exception {
    String group = "cn=ranged," + BASE;
    Entry added = new Entry("dn: " + group, "objectClass: groupOfNames", "member: " + user(1));
    added.addAttribute(attribute, IntStream.rangeClosed(1, 35).mapToObj(Clinic::user).toList());
    admin.add(added);
    try {
      String[] all = admin.getEntry(group, attribute).getAttributeValues(attribute);
      List<String> got = new ArrayList<>();
      for (String name = ""; !name.endsWith("*"); ) {
        String range = attribute + ";range=" + got.size() + "-" + (got.size() + 9);
        var part = admin.getEntry(group, range).getAttributes().iterator().next();
        assertThat(admin.getEntry(group, range).getAttributes()).containsExactly(part);
        if (got.isEmpty()) {
          admin.modify(
              group,
              new Modification(
                  ModificationType.DELETE, attribute, Arrays.copyOfRange(all, from, to)));
        }
        got.addAll(List.of(part.getValues()));
        name = part.getName();
      }

      assertThat(got)
          .doesNotHaveDuplicates()
          .contains(admin.getEntry(group, attribute).getAttributeValues(attribute));
    } finally {
      admin.delete(group);
    }
  }

  /** All but the first of them were listed before they existed, and so are kept as text. */
  @ParameterizedTest
  @CsvSource({"11,12", "0,12", "0,5", "3,12"})
  void rangesMissNobodyWhoIsWrittenAgain(int from, int to) throws Exception {
    String group = "cn=again-%d-%d,%s".formatted(from, to, BASE);
    String[] names =
        IntStream.range(10, 22).mapToObj(n -> "cn=" + n + "," + group).toArray(String[]::new);
    Entry added = new Entry("dn: " + group, "objectClass: groupOfNames", "member: " + user(1));
    added.addAttribute("member", names);
    admin.add(added);
    for (String name : Arrays.asList(names).reversed()) {
      admin.add("dn: " + name, "objectClass: device");
    }
    String[] again = Arrays.copyOfRange(names, from, to);
    List<String> got = new ArrayList<>();
    for (String name = ""; !name.endsWith("*"); ) {
      String range = "member;range=" + got.size() + "-" + (got.size() + 3);
      var part = admin.getEntry(group, range).getAttributes().iterator().next();
      if (got.isEmpty()) {
        admin.modify(
            group,
            new Modification(ModificationType.DELETE, "member", again),
            new Modification(ModificationType.ADD, "member", again));
      }
      got.addAll(List.of(part.getValues()));
      name = part.getName();
    }

    assertThat(got).contains(names).contains(user(1));
  }

  @Test
  void rangesThatOverlapAreAnsweredAsOne() throws Exception {
    List<String> asked =
        new ArrayList<>(List.of("member;range=5-9", "member;range=0-4", "member;range=12-11"));
    for (int first = 20; first < 1000; first++) {
      asked.add("member;range=" + first + "-" + (first + Clinic.USERS));
    }
    assertThat(admin.getEntry(EVERYONE, asked.toArray(String[]::new)).getAttributes())
        .extracting(part -> part.getName() + " " + part.size())
        .containsExactly(
            "member;range=0-4 5", "member;range=5-9 5", "member;range=20-* " + (Clinic.USERS - 20));
  }

  private static Modification password(ModificationType type, String text) {
    return new Modification(type, "unicodePwd", ('"' + text + '"').getBytes(UTF_16LE));
  }

  private static void set(String dn, String attribute, String value) throws LDAPException {
    admin.modify(dn, new Modification(ModificationType.REPLACE, attribute, value));
  }

  private static List<String> read(String dn, String... attributes) throws LDAPException {
    return Stream.of(attributes).map(admin.getEntry(dn, attributes)::getAttributeValue).toList();
  }

  private static List<String> find(String filter) throws LDAPException {
    return admin.search(BASE, SearchScope.SUB, filter, "1.1").getSearchEntries().stream()
        .map(Entry::getDN)
        .toList();
  }

  private static boolean isIndexed(String filter) throws LDAPException {
    Directory directory = clinic.directory;
    var compiled = dev.ratchet.schema.Filter.compile(Filter.create(filter), directory.schema());
    return directory
        .search(directory.get(EntryId.BASE), Scope.SUBTREE, compiled, Access.ALL)
        .indexed();
  }
}
