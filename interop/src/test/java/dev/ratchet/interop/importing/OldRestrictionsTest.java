package dev.ratchet.interop.importing;

import static dev.ratchet.interop.importing.Imports.BASE;
import static dev.ratchet.interop.importing.Imports.devices;
import static dev.ratchet.interop.importing.Imports.entries;
import static dev.ratchet.interop.importing.Imports.entry;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ratchet.interop.importing.ImportSettings.Strictness;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What other servers barred or hid stays so. */
class OldRestrictionsTest {
  private static final String DOMAIN =
      "dn: dc=x\nobjectClass: domain\nmaxPwdAge: -36288000000000\nlockoutDuration: -9223372036854775808\n\n";

  private static final String POLICIES =
      """
      dn: cn=default,dc=x/objectClass: pwdPolicy/pwdAttribute: userPassword/pwdMaxAge: 86400/pwdMaxIdle: 86400
      dn: cn=lenient,dc=x/objectClass: pwdPolicy/pwdAttribute: userPassword/pwdLockoutDuration: 60
      dn: cn=grace,dc=x/objectClass: pwdPolicy/pwdAttribute: userPassword/pwdMaxAge: 60/pwdGraceAuthNLimit: 2
      dn: cn=brief,dc=x/objectClass: pwdPolicy/pwdAttribute: userPassword/pwdMaxAge: 60/pwdGraceAuthNLimit: 2/pwdGraceExpiry: 60
      dn: cn=open,dc=x/objectClass: pwdPolicy/pwdAttribute: userPassword/pwdLockout: FALSE/pwdMustChange: FALSE/pwdMaxIdle: 60
      dn: cn=bare,dc=x/objectClass: pwdPolicy/pwdAttribute: userPassword/entryCSN: 1/structuralObjectClass: device
      dn: cn=local,dc=x/objectClass: passwordPolicy/passwordExp: off/passwordLockout: off
      dn: cn=twice,dc=x/objectClass: passwordPolicy/passwordExp: on/passwordMaxAge: 30d/passwordGraceLimit: 2
      dn: cn=idle,dc=x/objectClass: accountPolicy/accountInactivityLimit: 86400
      dn: cn=global_policy,dc=x/objectClass: krbPwdPolicy/krbPwdMaxFailure: 6/krbPwdLockoutDuration: 0
      dn: cn=nsDisabledRole,dc=x/objectClass: nsNestedRoleDefinition/nsRoleDN: cn=temps,dc=x/nsRoleDN: cn=left,dc=x
      dn: cn=left,dc=x/objectClass: nsFilteredRoleDefinition/nsRoleFilter: (employeeType=left)
      dn: cn=service,dc=x/objectClass: cosClassicDefinition/cosAttribute: nsAccountLock operational/cosSpecifier: departmentNumber/cosTemplateDn: dc=x
      dn: cn=closed,dc=x/objectClass: cosTemplate/cn: closed/nsAccountLock: true
      """
          .replace("\n", "\n\n")
          .replace('/', '\n');

  /** An account's attributes under those policies, and the state that they must give it. */
  private static final String ACCOUNTS =
      """
      pwdAccountLockedTime: 000001010000Z | pwdAccountLockedTime: 000001010000Z
      pwdAccountLockedTime: 20200101000000Z | locked
      pwdAccountLockedTime: 20200101000000Z/pwdPolicySubentry: cn=lenient,dc=x | pwdAccountLockedTime: 20200101000000Z
      pwdAccountLockedTime: 19700101000000Z/pwdPolicySubentry: cn=lenient,dc=x | locked
      pwdAccountTmpLockoutEnd: 29990101000000Z | pwdAccountLockedTime: 29990101000000Z
      pwdChangedTime: 20200101000000Z | locked
      pwdChangedTime: 20200101000000Z/pwdPolicySubentry: cn=lenient,dc=x | open
      pwdChangedTime: 20200101000000Z/pwdAccountLockedTime: 000001010000Z | pwdAccountLockedTime: 000001010000Z
      pwdChangedTime: 20200101000000Z/pwdPolicySubentry: cn=grace,dc=x | open
      pwdChangedTime: 20200101000000Z/pwdPolicySubentry: cn=brief,dc=x | locked
      pwdLastSuccess: 20200101000000Z | locked
      pwdStartTime: 29990101000000Z | pwdStartTime: 29990101000000Z
      pwdAccountLockedTime: 000001010000Z/pwdPolicySubentry: cn=open,dc=x | open
      pwdAccountTmpLockoutEnd: 29990101000000Z/pwdLastSuccess: 20200101000000Z/pwdPolicySubentry: cn=open,dc=x | open
      pwdReset: TRUE/pwdPolicySubentry: cn=open,dc=x | open
      pwdReset: TRUE/pwdAccountLockedTime: 20200101000000Z/pwdPolicySubentry: cn=bare,dc=x | open
      pwdReset: TRUE | pwdReset: TRUE
      entryCSN: 1/structuralObjectClass: account/pwdReset: TRUE/pwdChangedTime: 20200101000000Z/pwdPolicySubentry: cn=grace,dc=x/pwdGraceUseTime: 20200101000000Z/pwdGraceUseTime: 20200102000000Z | pwdReset: TRUE
      entryCSN: 1/structuralObjectClass: account/pwdAccountLockedTime: 29990101000000Z | pwdEndTime: 29990101000000Z
      entryCSN: 1/structuralObjectClass: account/krbTicketFlags: 192/krbPasswordExpiration: 20200101000000Z | open
      passwordExpirationTime: 20200101000000Z/accountUnlockTime: 19700101000000Z/pwdPolicySubentry: cn=local,dc=x | open
      passwordExpirationTime: 20200101000000Z/passwordGraceUserTime: 1/pwdPolicySubentry: cn=twice,dc=x | open
      passwordExpirationTime: 20200101000000Z/passwordGraceUserTime: 2/pwdPolicySubentry: cn=twice,dc=x | locked
      krbPrincipalExpiration: 19700101000000Z | open
      ds-pwp-account-disabled: TRUE | disabled
      ds-pwp-account-disabled: false | open
      ds-pwp-account-expiration-time: 20200101010000.000+0100 | pwdEndTime: 20200101000000Z
      ds-pwp-account-expiration-time: 29990101000000Z/pwdEndTime: 20200101000000Z | pwdEndTime: 20200101000000Z
      ds-pwp-password-expiration-time: 20200101000000Z | locked
      nsRoleDN;vucsn-5e5335e3000000010000: CN=nsManagedDisabledRole, dc=x | disabled
      nsRoleDN;vdcsn-5e5335e3000000010000;deleted: cn=nsManagedDisabledRole,dc=x | open
      nsRoleDN: cn=temps,dc=x | disabled
      nsRoleDN: cn=nurses,dc=x | open
      employeeType: Left | disabled
      departmentNumber: closed | disabled
      passwordExpirationTime: 20200101000000Z | locked
      passwordExpirationTime: 19700101000000Z | pwdReset: TRUE
      passwordExpirationTime: 29990101000000Z | open
      accountUnlockTime: 19700101000000Z/passwordRetryCount: 3 | locked
      accountUnlockTime: 20200101000000Z/passwordRetryCount: 3 | open
      lastLoginTime: 20200101000000Z | disabled
      krbPrincipalExpiration: 20200101000000Z | pwdEndTime: 20200101000000Z
      krbPasswordExpiration: 20200101000000Z | pwdReset: TRUE
      krbTicketFlags: 192 | disabled
      krbTicketFlags: 128 | open
      krbLoginFailedCount: 6/krbLastFailedAuth: 20200101000000Z | locked
      krbLoginFailedCount: 6/krbLastFailedAuth: 20200101000000Z/krbLastAdminUnlock: 20210101000000Z | open
      userAccountControl: 514 | disabled
      userAccountControl: 512/accountExpires: 9223372036854775807/lockoutTime: 0 | open
      accountExpires: 0 | open
      accountExpires: 132223104000000000 | pwdEndTime: 20200101000000Z
      lockoutTime: 132223104000000000 | locked
      pwdLastSet: 0 | pwdReset: TRUE
      pwdLastSet: 132223104000000000 | locked
      pwdLastSet: 132223104000000000/userAccountControl: 66048 | open
      nsds5ReplConflict: namingConflict uid=a,dc=x | disabled
      """;

  @TempDir Path dir;
  private Imports imports;

  @BeforeEach
  void prepare() {
    imports = new Imports(dir);
  }

  private static String account(String rdns, String lines) {
    return "dn: %s,dc=x\nobjectClass: account\nuserPassword: {SHA}W6ph5Mm5Pz8GgiULbPgzG37mj9g=\n%s\n\n"
        .formatted(rdns, lines);
  }

  private static List<String> state(String ldif, String rdns) {
    return entry(ldif, rdns + ",dc=x").stream()
        .filter(line ->
            line.matches(
                "(nsAccountLock|pwdAccountLockedTime|pwdReset|pwdStartTime|pwdEndTime):.*"))
        .toList();
  }

  private static List<String> rule(String ldif, String name) {
    return entry(ldif, "cn=" + name + ",cn=config").stream()
        .filter(line -> line.matches("(ratchet\\w+|member):.*"))
        .toList();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 10_000})
  void eachBarIsCarriedOverWhereverItsPolicyStands(int entriesBeforePolicies) throws IOException {
    List<String[]> rows = ACCOUNTS.lines().map(row -> row.split(" \\| ", 0)).toList();
    String accounts =
        IntStream.range(0, rows.size())
            .mapToObj(i -> account("uid=u" + i, rows.get(i)[0].replace('/', '\n')))
            .collect(Collectors.joining());
    String ldif =
        imports
            .of(DOMAIN + accounts + devices(entriesBeforePolicies) + POLICIES)
            .replaceAll("dn: cn=d\\d+,dc=x\n(.+\n)+\n", "");
    for (int i = 0; i < rows.size(); i++) {
      List<String> expected =
          switch (rows.get(i)[1]) {
            case "open" -> List.of();
            case "disabled" -> List.of("nsAccountLock: TRUE");
            case "locked" -> List.of("pwdAccountLockedTime: 99991231235959Z");
            case String line -> List.of(line);
          };
      assertThat(state(ldif, "uid=u" + i)).as(rows.get(i)[0]).isEqualTo(expected);
    }
    assertThat(entries(imports.of(ldif))).isEqualTo(entries(ldif));
  }

  @ParameterizedTest
  @CsvSource({
    "20200101000000Z, 20200101000000Z#20200101000100Z",
    "29990101000000Z, 29990101000100Z#29990101000100Z"
  })
  void aLockoutKeepsTheEndThatItHad(String start, String stored) throws IOException {
    String lines = "pwdPolicySubentry: cn=lenient,dc=x\npwdAccountLockedTime: " + start;
    assertThat(entry(imports.of(BASE + POLICIES + account("uid=a", lines)), "uid=a,dc=x"))
        .contains("ratchetLockoutEnd: " + stored);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"oathHOTPToken: uid=a,dc=x", "ipaUserAuthType: otp", "userAccountControl: 262656"})
  void aSecondFactorIsKeptForTheSignInAndReported(String line) throws IOException {
    String both = "ipaUserAuthType: otp\nipaUserAuthType: password";
    String ldif = imports.of(BASE + account("uid=a", line) + account("uid=b", both));
    assertThat(entry(ldif, "uid=a,dc=x")).contains(line);
    assertThat(imports.report)
        .filteredOn(finding -> finding.contains("second factor"))
        .singleElement()
        .asString()
        .startsWith("line 5: WARNING");
  }

  @Test
  void hoursAreKeptForTheSignIn() throws IOException {
    String never = "logonHours:: AAAAAAAAAAAAAAAAAAAAAAAAAAAA";
    assertThat(entry(imports.of(BASE + account("uid=a", never)), "uid=a,dc=x")).contains(never);
  }

  @Test
  void aFactorThatFreeIpaAsksOfEveryoneIsNotDropped() throws IOException {
    String ldif =
        imports.of(
            BASE
                + account("uid=a", "uid: a\nkrbPrincipalName: a@X")
                + account("uid=b", "uid: b\nkrbPrincipalName: b@X\nipaUserAuthType: password")
                + "dn: cn=ipaConfig,dc=x\nobjectClass: ipaGuiConfig\nipaUserAuthType: otp\n");
    assertThat(state(ldif, "uid=a")).containsExactly("nsAccountLock: TRUE");
    assertThat(state(ldif, "uid=b")).isEmpty();
  }

  @Test
  void aKerberosPolicyLocksOnlyThoseWhoNameIt() throws IOException {
    String failed = "krbLoginFailedCount: 5\nkrbLastFailedAuth: 20200101000000Z";
    String ldif =
        imports.of(
            BASE
                + "dn: cn=default,dc=x\nobjectClass: krbPwdPolicy\nkrbPwdMaxFailure: 3\n\n"
                + account("uid=a", failed)
                + account("uid=b", failed + "\nkrbPwdPolicyReference: cn=default,dc=x"));
    assertThat(state(ldif, "uid=a")).isEmpty();
    assertThat(state(ldif, "uid=b")).hasSize(1);
  }

  @Test
  void anExportForOpenLdapKeepsItsLockouts() throws IOException {
    String base = String.join("\n", entry(imports.of(BASE), "dc=x")).replace("dn: dc=x\n", "");
    String locked = account("uid=a", "pwdAccountTmpLockoutEnd: 20990101000000Z");
    assertThat(state(imports.of("dn: dc=x\n" + base + "\n\n" + locked), "uid=a"))
        .containsExactly("pwdAccountLockedTime: 20990101000000Z");
  }

  @Test
  void aPointerServiceAndFreeIpasContainersBarWhatIsUnderThem() throws IOException {
    String deleted = "cn=deleted users,cn=accounts,cn=provisioning";
    String containers =
        Stream.of("cn=provisioning", "cn=accounts,cn=provisioning", deleted, "cn=old")
            .map(rdns -> "dn: " + rdns + ",dc=x\nobjectClass: nsContainer\n\n")
            .collect(Collectors.joining());
    String ldif =
        imports.of(
            BASE
                + containers
                + account("uid=a," + deleted, "")
                + account("uid=b,cn=old", "")
                + account("uid=c", "")
                + """
                dn: cn=lock,cn=old,dc=x
                objectClass: ldapSubEntry
                cosAttribute: nsaccountlock operational
                cosTemplateDn: cn=template,dc=x

                dn: cn=template,dc=x
                objectClass: cosTemplate
                nsAccountLock: true
                """);
    assertThat(state(ldif, "uid=a," + deleted)).containsExactly("nsAccountLock: TRUE");
    assertThat(state(ldif, "uid=b,cn=old")).containsExactly("nsAccountLock: TRUE");
    assertThat(state(ldif, "uid=c")).isEmpty();
    assertThat(rule(ldif, "imported-hidden-entries"))
        .containsExactly("ratchetScope: " + deleted + ",dc=x", "ratchetScope: cn=lock,cn=old,dc=x");
  }

  @ParameterizedTest
  @ValueSource(strings = {"userAccountControl: off", "ds-pwp-account-expiration-time: 2020-01-01"})
  void aBarThatCannotBeReadStopsTheImport(String line) {
    assertThatThrownBy(() -> imports.of(BASE + account("uid=a", line)))
        .hasMessageContaining("line 8: " + line.split(":", 2)[0]);
  }

  @Test
  void theAdministratorIsNeverBarred() throws IOException {
    assertThat(
            state(
                imports.of(
                    BASE
                        + account(
                            "cn=admin",
                            "userAccountControl: 514\naccountExpires: 132223104000000000")),
                "cn=admin"))
        .isEmpty();
  }

  @Test
  void bookkeepingAndDeletedEntriesAreDroppedAndCustomAttributesHidden() throws IOException {
    String ldif =
        imports.of(
            BASE
                + account(
                    "uid=a",
                    "ds-sync-hist: userPassword:01:del:hunter2\nnationalId: 7\nsambaNTPassword: 00")
                + account("uid=gone", "isDeleted: TRUE"));
    assertThat(ldif).doesNotContain("hunter2", "uid=gone");
    assertThat(rule(ldif, "imported-attributes"))
        .contains("ratchetAttribute: nationalId")
        .doesNotContain("ratchetAttribute: sambaNTPassword");
    assertThat(imports.report).anyMatch(line -> line.matches("hid these attributes.*nationalId"));
  }

  @Test
  void anOwnExportKeepsItsStateAndItsRules() throws IOException {
    String edited =
        imports
            .of(BASE + account("uid=a", "userAccountControl: 514\nward: 7"))
            .replace("nsAccountLock: TRUE\n", "")
            .replace("ratchetAttribute: ward\n", "");
    assertThat(entries(imports.of(edited)))
        .isEqualTo(entries(edited.replace("userAccountControl: 514", "userAccountControl: 512")));
  }

  @Test
  void anAciThatHidesBecomesARuleOrAWarning() throws IOException {
    String ldif =
        imports.of(
            BASE
                + """
                dn: ou=hr,dc=x
                objectClass: organizationalUnit
                aci: (targetattr="*")(version 3.0; acl "a"; deny (read, search) groupdn != "ldap:///ou=hr,dc=x" and userdn != "ldap:///self";)
                aci: (targetattr != "userPassword || homePhone || aci")(version 3.0; acl "b"; allow (read)(userdn = "ldap:///anyone");)
                aci: (targetfilter="(ou=vip)")(targetattr="*")(version 3.0; acl "c"; deny (all) userdn = "ldap:///all";)
                aci: (targetattr="*")(version 3.0; acl "d"; deny (write) userdn = "ldap:///all";)
                aci: (targetattr="*")(version 3.0; acl "e"; deny (all) userdn != "ldap:///all";)
                """);
    assertThat(rule(ldif, "imported-aci-7"))
        .containsExactly(
            "member: ou=hr,dc=x",
            "ratchetAudience: nobody-else",
            "ratchetAudience: self",
            "ratchetScope: ou=hr,dc=x");
    assertThat(rule(ldif, "imported-aci-8"))
        .containsExactly(
            "ratchetAttribute: homePhone", "ratchetAudience: self", "ratchetScope: ou=hr,dc=x");
    assertThat(ldif).doesNotContain("imported-aci-9", "imported-aci-1");
    assertThat(imports.report).anyMatch(line -> line.startsWith("line 9: WARNING"));

    imports.strictness = new Strictness(false, 0);
    assertThatThrownBy(() -> imports.of(dir.resolve("in.ldif")))
        .hasMessageContainingAll("line 9: this aci denies", "--accept-open-access");
  }
}
