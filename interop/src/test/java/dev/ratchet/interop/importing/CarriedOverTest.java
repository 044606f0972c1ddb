package dev.ratchet.interop.importing;

import static dev.ratchet.interop.importing.Imports.BASE;
import static dev.ratchet.interop.importing.Imports.entries;
import static dev.ratchet.interop.importing.Imports.entry;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.interop.importing.ImportSettings.Strictness;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the old server computed, enforced or told apart. */
class CarriedOverTest {
  private static final String GENERAL = "cn=password-policy,cn=config";

  private Imports imports;

  @BeforeEach
  void prepare(@TempDir Path dir) {
    imports = new Imports(dir);
    imports.strictness = new Strictness(false, 8);
  }

  /** An entry's lines have "|" between them. Its export must import to the same directory. */
  private String imported(String... entries) throws IOException {
    String ldif =
        imports.of(
            Stream.of(entries)
                .map(entry -> "dn: " + entry.replace('|', '\n') + "\n\n")
                .collect(Collectors.joining("", entries[0].startsWith("dc=x") ? "" : BASE, "")));
    assertThat(entries(imports.of(ldif))).isEqualTo(entries(ldif));
    return ldif;
  }

  private static List<String> policyFrom(String ldif, String oldName) {
    return entries(ldif).stream()
        .filter(lines -> lines.stream().anyMatch(line -> line.contains("Made from " + oldName)))
        .findAny()
        .orElseThrow();
  }

  @Test
  void withNoOldPolicyPasswordsStillHaveALeastLength() throws IOException {
    assertThat(entry(imported("uid=a,dc=x|objectClass: account"), GENERAL))
        .contains("pwdMinLength: 8");
  }

  @Test
  void openLdapsPoliciesBecomeTheGeneralOneAndOnesWithMembers() throws IOException {
    String policy = "|objectClass: pwdPolicy|pwdAttribute: userPassword";
    String ldif =
        imported(
            "uid=a,dc=x|objectClass: account|uid: a|pwdPolicySubentry: cn=service,dc=x",
            "uid=b,dc=x|objectClass: account|uid: b|pwdPolicySubentry: cn=default,dc=x",
            "uid=c,dc=x|objectClass: account|uid: c|pwdPolicySubentry: cn=gone,dc=x",
            "cn=default,dc=x|pwdMaxAge: 600|pwdLockout: TRUE|pwdMaxFailure: 3|pwdMinLength: 12|pwdMaxIdle: 9"
                + policy,
            "cn=service,dc=x|pwdMaxFailure: 3" + policy);
    assertThat(entry(ldif, GENERAL))
        .contains(
            "pwdMaxAge: 600", "pwdMaxFailure: 3", "pwdLockoutDuration: 0", "pwdMinLength: 12");
    assertThat(policyFrom(ldif, "cn=service"))
        .contains("pwdMaxAge: 0", "pwdMaxFailure: 0", "pwdMinLength: 8", "member: uid=a,dc=x")
        .doesNotContain("member: uid=b,dc=x");
    assertThat(entry(ldif, "cn=imported-no-expiry,cn=config")).contains("member: uid=c,dc=x");
    assertThat(imports.report).anyMatch(line -> line.endsWith("pwdMaxIdle is not carried over"));
  }

  @Test
  void openLdapsIdleLimitBarsOnlyIfItRecordedSignIns() throws IOException {
    String policy =
        "cn=default,dc=x|objectClass: pwdPolicy|pwdAttribute: userPassword|pwdLockout: TRUE|pwdMaxIdle: 60|entryCSN: 1|structuralObjectClass: device";
    String idle =
        "uid=a,dc=x|objectClass: account|pwdChangedTime: 20200101000000Z||"
            + Imports.devices(10_000);

    assertThat(imported(policy, idle)).doesNotContain("pwdAccountLockedTime");
    assertThat(
            entry(
                imported(
                    policy,
                    idle,
                    "uid=b,dc=x|objectClass: account|pwdLastSuccess: 29990101000000Z"),
                "uid=a,dc=x"))
        .anyMatch(line -> line.startsWith("pwdAccountLockedTime"));
  }

  /** A pipe is refused wherever a file is read twice. */
  @Test
  void aLateFirstSignInNeedsNoSecondPassIfNoAccountWasIdle() throws IOException {
    imports.of(
        BASE
            + "dn: cn=default,dc=x|objectClass: pwdPolicy|pwdAttribute: userPassword|pwdLockout: TRUE|pwdMaxIdle: 60|entryCSN: 1|structuralObjectClass: device||"
                .replace('|', '\n')
            + Imports.devices(10_000)
            + "dn: uid=b,dc=x\nobjectClass: account\npwdLastSuccess: 29990101000000Z\n");

    assertThat(imports.report).noneMatch(line -> line.contains("looking for them"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"memberOf", "member", "member;range=0-*"})
  void aFineGrainedPolicyComesBeforeTheDomains(String link) throws IOException {
    UnaryOperator<String> up = name -> link.equals("memberOf") ? "|memberOf: " + name : "";
    UnaryOperator<String> down = name -> link.equals("memberOf") ? "" : "|" + link + ": " + name;
    String user = ",dc=x|objectClass: user|userAccountControl: 512|pwdLastSet: 132000000000000000";
    String group = ",dc=x|objectClass: group|groupType: -2147483646";
    String policy = ",dc=x|objectClass: msDS-PasswordSettings|msDS-PasswordSettingsPrecedence: ";
    String ldif =
        imported(
            "dc=x|objectClass: domain|maxPwdAge: -36288000000000",
            "cn=lasting"
                + policy
                + "1|msDS-PSOAppliesTo: cn=services,dc=x|msDS-MaximumPasswordAge: -9223372036854775808",
            "cn=brief"
                + policy
                + "2|msDS-PSOAppliesTo: cn=inner,dc=x|msDS-PSOAppliesTo: cn=named,dc=x|msDS-MaximumPasswordAge: -600000000|msDS-MinimumPasswordLength: 20",
            "cn=nested" + user + up.apply("cn=inner,dc=x"),
            "cn=primary" + user + "|primaryGroupID: 1105",
            "cn=named" + user + up.apply("cn=services,dc=x"),
            "cn=plain" + user + "||" + Imports.devices(10_000),
            "cn=inner" + group + up.apply("cn=services,dc=x") + down.apply("cn=nested,dc=x"),
            "cn=services"
                + group
                + "|objectSid: S-1-5-21-1-2-3-1105"
                + down.apply("cn=inner,dc=x")
                + down.apply("cn=named,dc=x"));

    assertThat(policyFrom(ldif, "cn=lasting"))
        .contains("pwdMaxAge: 0")
        .filteredOn(line -> line.startsWith("member"))
        .containsExactly("member: cn=nested,dc=x", "member: cn=primary,dc=x");
    assertThat(policyFrom(ldif, "cn=brief")).contains("pwdMinLength: 20", "member: cn=named,dc=x");
    assertThat(Stream.of("nested", "primary", "named", "plain"))
        .filteredOn(
            name -> entry(ldif, "cn=" + name + ",dc=x").toString().contains("pwdAccountLockedTime"))
        .containsExactly("named", "plain");
  }

  @Test
  void activeDirectorysPolicySparesComputers() throws IOException {
    String ldif =
        imported(
            "dc=x|objectClass: domain|maxPwdAge: -36288000000000|lockoutThreshold: 5|lockoutDuration: -9223372036854775808",
            "cn=a,dc=x|objectClass: device|userAccountControl: 4096");
    assertThat(entry(ldif, GENERAL))
        .contains("pwdMaxAge: 3628800", "pwdMaxFailure: 5", "pwdLockoutDuration: 0");
    assertThat(entry(ldif, "cn=imported-no-expiry,cn=config")).contains("member: cn=a,dc=x");
  }

  @Test
  void aSubtreesPolicyOf389GetsThatSubtreesAccounts() throws IOException {
    String ldif =
        imported(
            "ou=w,dc=x|objectClass: organizationalUnit",
            "uid=a,ou=w,dc=x|objectClass: account|uid: a|passwordExpirationTime: 20200111000000Z",
            "uid=b,dc=x|objectClass: account|uid: b",
            "cn=nsPwPolicyContainer,ou=w,dc=x|objectClass: nsContainer",
            "cn=cn\\3DnsPwPolicyEntry\\2Cou\\3Dw\\2Cdc\\3Dx,cn=nsPwPolicyContainer,ou=w,dc=x"
                + "|objectClass: passwordPolicy|passwordExp: on|passwordMaxAge: 10d");
    assertThat(policyFrom(ldif, "cn=cn"))
        .contains("pwdMaxAge: 864000", "member: uid=a,ou=w,dc=x")
        .doesNotContain("member: uid=b,dc=x");
    assertThat(entry(ldif, "uid=a,ou=w,dc=x")).contains("pwdChangedTime: 20200101000000Z");
  }

  @Test
  void freeIpasPoliciesGoToEveryoneAndToTheirGroups() throws IOException {
    String realm = "cn=X,cn=kerberos,dc=x";
    String ldif =
        imported(
            "cn=kerberos,dc=x|objectClass: nsContainer",
            realm + "|objectClass: nsContainer",
            "cn=global_policy," + realm + "|objectClass: krbPwdPolicy|krbMaxPwdLife: 7776000",
            "cn=admins," + realm + "|objectClass: krbPwdPolicy|krbMaxPwdLife: 60");
    assertThat(entry(ldif, GENERAL)).contains("pwdMaxAge: 7776000");
    assertThat(policyFrom(ldif, "cn=admins"))
        .contains("member: cn=admins,cn=groups,cn=accounts,dc=x");
  }

  @Test
  void aDynamicGroupStaysDynamicOrGetsAWarning() throws IOException {
    String ldif =
        imported(
            "cn=nurses,dc=x|objectClass: groupOfURLs|memberURL: ldap:///dc=x??one?(title=Nurse)|member: uid=a,dc=x",
            "cn=list,dc=x|objectClass: groupOfURLs|memberURL: ldap:///dc=x?mail?sub?(title=nurse)",
            "cn=other,dc=x|objectClass: groupOfMembers|labeledURI: ldap:///dc=x??sub|entryCSN: 1",
            "uid=a,dc=x|objectClass: account|title: nurse",
            "uid=b,dc=x|objectClass: account|title: nurse",
            "uid=c,dc=x|objectClass: account|title: doctor",
            "uid=d,uid=b,dc=x|objectClass: account|title: nurse");
    assertThat(entry(ldif, "cn=nurses,dc=x"))
        .filteredOn(line -> line.startsWith("member:"))
        .isEmpty();
    assertThat(String.join("\n", imports.report))
        .contains(
            "dropped a dynamic group's listed members",
            "WARNING: a dynamic group gets no members",
            "dynamic group from labeledURI",
            "WARNING: OpenLDAP's access lines");
  }

  @Test
  void namesThatDifferOnlyInCaseOrInWhatDoesNotShowAreAllKept() throws IOException {
    String upper = "principal=HTTP/www,dc=x";
    String lower = "principal=http/www,dc=x";
    String ldif =
        imported(
            "cn=schema|attributeTypes: ( 1.2.1 NAME 'principal' SUP name EQUALITY caseExactMatch )",
            upper + "|objectClass: device",
            lower + "|objectClass: device|seeAlso: " + upper + "|seeAlso: " + lower,
            "cn=key," + lower + "|objectClass: device",
            "cn=g,dc=x|objectClass: groupOfNames|member: " + lower,
            "uid=ann,dc=x|objectClass: account",
            "uid=an\u00adn,dc=x|objectClass: account");
    assertThat(entry(ldif, upper)).contains("principal: HTTP/www");
    assertThat(entry(ldif, lower)).contains("seeAlso: " + upper, "seeAlso: " + lower);
    assertThat(ldif).contains("dn: cn=key," + lower, "member: " + lower).doesNotContain("CNF:");
    assertThat(ldif.split("objectClass: account", -1)).hasSize(3);
  }

  @Test
  void anOptionOfTheOldServerIsDeclared() throws IOException {
    assertThat(imported("uid=a,dc=x|objectClass: account|uid;app-wiki: b"))
        .contains("uid;app-wiki: b");
    assertThat(imports.report)
        .anyMatch(line -> line.endsWith("option in uid;app-wiki"))
        .noneMatch(line -> line.contains("unrecognized option"));
  }
}
