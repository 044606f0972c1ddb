package dev.ratchet.ldap;

import static dev.ratchet.ldap.Clinic.PEOPLE;
import static org.assertj.core.api.Assertions.assertThat;

import com.unboundid.ldap.sdk.LDAPConnection;
import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.SearchRequest;
import com.unboundid.ldap.sdk.SearchScope;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Every way in which a membership tells of an audited attribute. */
class AuditedMembershipsTest {
  private static final String WARD = "ou=ward," + Clinic.BASE;
  private static final String ANN = "uid=ann," + WARD;
  private static final String BOB = "uid=bob," + WARD;
  private static final String STORED = "cn=stored," + WARD;
  private static final String OTHER = "cn=other," + PEOPLE;
  private static final String DYNAMIC = "cn=dynamic," + PEOPLE;
  private static final String CHAIN = ":1.2.840.113556.1.4.1941:=";

  @TempDir Path home;
  @AutoClose Clinic clinic;
  @AutoClose LDAPConnection admin;

  private interface Way {
    void learn() throws LDAPException;
  }

  @BeforeEach
  void start() throws Exception {
    clinic = new Clinic(home);
    admin = clinic.admin();
    admin.add("dn: " + WARD, "objectClass: organizationalUnit");
    admin.add("dn: " + ANN, "objectClass: inetOrgPerson", "cn: x", "sn: x", "carLicense: hush");
    admin.add("dn: " + BOB, "objectClass: inetOrgPerson", "cn: x", "sn: x");
    admin.add("dn: " + STORED, "objectClass: groupOfNames", "member: " + ANN);
    admin.add("dn: " + OTHER, "objectClass: groupOfNames", "member: " + Clinic.user(1));
  }

  private Map<String, Way> fromTheMember(String group) {
    return Map.of(
        "memberOf", () -> search(ANN, "(uid=*)", "memberOf"),
        "an empty memberOf", () -> search(BOB, "(uid=*)", "memberOf"),
        "a range", () -> search(ANN, "(uid=*)", "memberOf;range=0-*"),
        "a filter", () -> search(Clinic.BASE, "(memberOf=" + group + ")", "1.1"),
        "one that finds nothing", () -> search(BOB, "(&(sn=no)(memberOf=" + group + "))", "1.1"),
        "presence", () -> search(BOB, "(memberOf=*)", "1.1"),
        "a chain", () -> search(ANN, "(memberOf" + CHAIN + OTHER + ")", "1.1"),
        "a compare", () -> admin.compare(ANN, "memberOf", group));
  }

  private Map<String, Way> fromTheGroup(String group) {
    return Map.of(
        "member", () -> search(group, "(cn=*)", "member"),
        "all attributes", () -> search(group, "(cn=*)", "*"),
        "a filter", () -> search(Clinic.BASE, "(member=" + ANN + ")", "1.1"),
        "one that finds nothing", () -> search(Clinic.BASE, "(member=" + BOB + ")", "1.1"),
        "a chain", () -> search(OTHER, "(member" + CHAIN + ANN + ")", "1.1"),
        "a compare", () -> admin.compare(group, "member", BOB));
  }

  @Test
  void memberOfTellsOfMember() throws Exception {
    rule("ratchetAttribute: member", "ratchetScope: " + STORED);
    assertEachTellsOf("member", fromTheMember(STORED));
    assertEachTellsOf("member", Map.of("tokenGroups", () -> search(ANN, "(uid=*)", "tokenGroups")));
    assertThat(linesOf(() -> search(Clinic.BASE, "(memberOf=" + OTHER + ")", "cn"))).isEmpty();
  }

  @Test
  void memberTellsOfMemberOf() throws Exception {
    rule("ratchetAttribute: memberOf", "ratchetScope: " + WARD);
    assertEachTellsOf("memberOf", fromTheGroup(STORED));
    assertThat(linesOf(() -> search(Clinic.BASE, "(member=" + Clinic.user(1) + ")", "cn")))
        .isEmpty();
  }

  @Test
  void anExpiryTellsOfMember() throws Exception {
    admin.modify(
        "dn: " + STORED,
        "changetype: modify",
        "add: ratchetMemberEnd",
        "ratchetMemberEnd: 29990101000000Z " + ANN);
    rule("ratchetAttribute: member");
    assertEachTellsOf("member", Map.of("end", () -> search(STORED, "(cn=*)", "ratchetMemberEnd")));
  }

  @Test
  void aDynamicGroupTellsOfWhatItsUrlTests() throws Exception {
    dynamicGroup("(carLicense=hush)");
    rule("ratchetAttribute: carLicense", "ratchetScope: " + WARD);
    assertEachTellsOf("carLicense", fromTheMember(DYNAMIC));
    assertEachTellsOf("carLicense", fromTheGroup(DYNAMIC));
    for (Way way :
        List.<Way>of(
            () -> search(STORED, "(cn=*)", "member"),
            () -> search(DYNAMIC, "(cn=*)", "cn"),
            () -> search(Clinic.BASE, "(memberOf=" + STORED + ")", "cn"),
            () -> search(Clinic.user(1), "(uid=*)", "memberOf"))) {
      assertThat(linesOf(way)).isEmpty();
    }
  }

  @Test
  void soDoesOneThatFindsNobody() throws Exception {
    dynamicGroup("(carLicense=guess)");
    rule("ratchetAttribute: carLicense");
    assertThat(linesOf(() -> search(DYNAMIC, "(cn=*)", "member")))
        .singleElement()
        .asString()
        .contains("(cn=*); reveals carLicense");
  }

  @Test
  void aSecretInAUrlCountsWithoutARuleButOnlyForThoseWhoMayReadIt() throws Exception {
    dynamicGroup("(|(sn=x)(userPassword=*))");
    assertEachTellsOf("userPassword", fromTheGroup(DYNAMIC));
    try (LDAPConnection client = clinic.as(1)) {
      assertThat(linesOf(() -> client.search(ANN, SearchScope.BASE, "(uid=*)", "memberOf")))
          .isEmpty();
    }
  }

  private void assertEachTellsOf(String attribute, Map<String, Way> ways) throws Exception {
    for (var way : ways.entrySet()) {
      assertThat(linesOf(way.getValue()))
          .as(way.getKey())
          .singleElement()
          .asString()
          .containsPattern("(tests|reveals) (\\w+, )*" + attribute + "\\b")
          .doesNotContain("hush");
    }
  }

  private List<String> linesOf(Way way) throws LDAPException, IOException {
    int before = reads().size();
    way.learn();
    return reads().stream().skip(before).toList();
  }

  private List<String> reads() throws IOException {
    return Files.readAllLines(home.resolve("audit.log")).stream()
        .filter(line -> line.matches(".*\"operation\":\"(search|compare)\".*"))
        .toList();
  }

  private void search(String base, String filter, String attribute) throws LDAPException {
    admin.search(new SearchRequest(base, SearchScope.SUB, filter, attribute));
  }

  private void dynamicGroup(String filter) throws Exception {
    admin.add(
        "dn: " + DYNAMIC,
        "objectClass: groupOfURLs",
        "memberURL: ldap:///" + WARD + "??sub?" + filter);
  }

  private void rule(String... parts) throws Exception {
    admin.add(
        Stream.concat(
                Stream.of("dn: cn=rule,cn=config", "objectClass: ratchetAuditRule"),
                Stream.of(parts))
            .toArray(String[]::new));
  }
}
