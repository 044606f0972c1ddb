package dev.ratchet.security;

import static dev.ratchet.write.fixture.WritableStore.ADMIN;
import static dev.ratchet.write.fixture.WritableStore.BOB;
import static dev.ratchet.write.fixture.WritableStore.hash;
import static dev.ratchet.write.fixture.WritableStore.modify;
import static dev.ratchet.write.fixture.WritableStore.person;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.security.policy.Caller;
import java.util.Base64;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each bar, factor or policy of another server takes effect, or its write is refused. */
class ForeignAttributesTest extends TwoServers {
  private static final String NAMES =
      """
      userAccountControl msDS-UserAccountDisabled accountExpires pwdLastSet lockoutTime logonHours
      ds-pwp-account-disabled ds-pwp-account-expiration-time krbTicketFlags krbPrincipalExpiration
      krbPasswordExpiration oathTOTPToken oathHOTPToken ipaUserAuthType nsRoleDN maxPwdAge
      passwordHistory
      """;

  @BeforeEach
  void defineThem() {
    String[] names = NAMES.split("\\s+", 0);
    for (int i = 0; i < names.length; i++) {
      if (!server.directory.schema().type(names[i]).known()) {
        server.save(
            modify(
                "cn=schema",
                "add: attributeTypes|attributeTypes: ( 1.2.3.%d NAME '%s' EQUALITY octetStringMatch SYNTAX 1.3.6.1.4.1.1466.115.121.1.40 )"
                    .formatted(i, names[i])));
      }
    }
    for (String dn : List.of(BOB, ADMIN)) {
      server.save(modify(dn, "add: objectClass|objectClass: extensibleObject"));
    }
  }

  @ParameterizedTest
  @CsvSource({
    "userAccountControl, 514, 512",
    "userAccountControl, 262656, 512",
    "msDS-UserAccountDisabled, TRUE, FALSE",
    "ds-pwp-account-disabled, true, ''",
    "krbTicketFlags, 192, 128",
    "accountExpires, 132000000000000000, 9223372036854775807",
    "accountExpires, 132000000000000000, 0",
    "ds-pwp-account-expiration-time, 20200101000000Z, ''",
    "krbPrincipalExpiration, 20200101000000Z, 19700101000000Z",
    "oathTOTPToken, cn=token, ''",
    "oathHOTPToken, cn=token, ''",
    "ipaUserAuthType, otp, password"
  })
  void aBarHoldsEverywhereUntilItIsTakenBack(String name, String barring, String opening) {
    Caller earlier = server.signIn(BOB);
    server.save(
        set(BOB, name, barring),
        person("uid=new,o=h") + "|objectClass: extensibleObject|%s: %s".formatted(name, barring));
    heal();
    assertThat(List.of(BOB, "uid=new,o=h")).noneMatch(dn -> other.signsIn(dn, "pw"));
    assertThat(server.code(set(ADMIN, name, barring))).isEqualTo(19);

    pass(1000);
    server.save(set(BOB, name, opening));
    heal();
    assertThat(other.signsIn(BOB, "pw")).isTrue();
    assertThat(reads(earlier, BOB, "cn")).isFalse();
  }

  @ParameterizedTest
  @CsvSource({
    "userAccountControl, 514, nsAccountLock, FALSE, TRUE",
    "accountExpires, 132000000000000000, pwdEndTime, 20990101000000Z, 20100101000000Z",
    "pwdLastSet, 0, pwdReset, FALSE, TRUE"
  })
  void aBarThatItsOwnWriteUndoesIsRefused(
      String view, String barring, String own, String opening, String agreeing) {
    String both = "replace: %s|%1$s: %s|-|replace: %s".formatted(view, barring, own);
    assertThat(server.code(modify(BOB, both))).isEqualTo(19);
    assertThat(server.code(modify(BOB, both + "|" + own + ": " + opening))).isEqualTo(19);
    String added =
        "|objectClass: extensibleObject|%s: %s|%s: %s".formatted(view, barring, own, opening);
    assertThat(server.code(person("uid=new,o=h") + added)).isEqualTo(19);
    server.save(modify(BOB, both + "|" + own + ": " + agreeing));
  }

  @ParameterizedTest
  @CsvSource({"ipaGuiConfig, ipaUserAuthType, otp", "cosTemplate, nsAccountLock, TRUE"})
  void aBarThatIsMeantForOtherEntriesIsRefused(String kind, String name, String barring) {
    server.save(
        modify(
            "cn=schema", "add: objectClasses|objectClasses: ( 1.2.4 NAME '" + kind + "' MAY cn )"),
        "dn: cn=all,o=h|objectClass: extensibleObject|objectClass: " + kind);
    assertThat(server.code(set("cn=all,o=h", name, barring))).isEqualTo(19);
  }

  @ParameterizedTest
  @ValueSource(strings = {"userAccountControl=514", "uid=x+accountExpires=1", "nsRoleDN=off"})
  void aNameCannotBringOneIn(String rdn) {
    assertThat(
            server.code("dn: " + BOB + "|changetype: modrdn|newrdn: " + rdn + "|deleteoldrdn: 0"))
        .isEqualTo(19);
    assertThat(
            server.code(
                "dn: " + rdn + ",o=h|objectClass: account|objectClass: extensibleObject|uid: x"))
        .isEqualTo(19);
  }

  @Test
  void neitherEnablingNorAResetSparesTheSecondFactor() {
    server.save(
        set(BOB, "oathTOTPToken", BOB),
        set(BOB, "nsAccountLock", "FALSE"),
        set(BOB, "userPassword", hash("new")));
    assertThat(server.signsIn(BOB, "new")).isFalse();
  }

  @Test
  void theFlagsShowADisableSoThatWritingThemBackKeepsIt() {
    server.save(set(BOB, "userAccountControl", "66048"), set(BOB, "nsAccountLock", "TRUE"));
    assertThat(server.values(BOB, "userAccountControl")).containsExactly("66050");
    server.save(set(BOB, "nsAccountLock", ""));
    assertThat(server.values(BOB, "userAccountControl")).containsExactly("66048");
  }

  @Test
  void aChangeOfAnotherFlagUndoesNoDisableFromAnotherSite() {
    server.save(set(BOB, "userAccountControl", "512"));
    heal();
    pass(1000);
    server.save(set(BOB, "nsAccountLock", "TRUE"));
    pass(1000);
    other.save(set(BOB, "userAccountControl", "66048"));
    heal();
    assertThat(List.of(server, other)).noneMatch(each -> each.signsIn(BOB, "pw"));
    assertThat(other.values(BOB, "userAccountControl")).containsExactly("66050");
    server.save(set(BOB, "userAccountControl", "66048"));
    assertThat(server.signsIn(BOB, "pw")).isTrue();
  }

  @Test
  void aBarThatWasSavedOnlyInACopyHoldsUntilTheStateIsWritten() throws Exception {
    assertThat(reproduce(set(BOB, "userAccountControl", "514"))).isZero();
    assertThat(server.signsIn(BOB, "pw")).isFalse();
    pass(1000);
    server.save(modify(BOB, "delete: nsAccountLock"));
    assertThat(server.values(BOB, "userAccountControl")).containsExactly("512");
    assertThat(reproduce(set(BOB, "accountExpires", "132000000000000000"))).isZero();
    assertThat(server.signsIn(BOB, "pw")).isFalse();
    pass(1000);
    server.save(modify(BOB, "delete: pwdEndTime"));
    assertThat(server.values(BOB, "accountExpires")).containsExactly("9223372036854775807");
    assertThat(server.signsIn(BOB, "pw")).isTrue();
  }

  @Test
  void aKerberosServersOwnWritesLiftNobodyElsesBar() {
    server.save(
        set(BOB, "nsAccountLock", "TRUE"),
        set(BOB, "pwdEndTime", "20280101000000Z"),
        set(BOB, "krbTicketFlags", "128"),
        set(BOB, "krbPrincipalExpiration", "19700101000000Z"),
        set(BOB, "krbPrincipalExpiration", "20290101000000Z"),
        set(BOB, "krbTicketFlags", "64"),
        set(BOB, "krbTicketFlags", ""));
    assertThat(server.values(BOB, "nsAccountLock")).containsExactly("TRUE");
    assertThat(server.values(BOB, "pwdEndTime")).containsExactly("20280101000000Z");
  }

  @Test
  void aForcedChangeAndAnUnlockWorkAsInActiveDirectory() {
    server.save(set(BOB, "pwdLastSet", "0"));
    assertThat(server.signIn(BOB).mustChangePassword()).isTrue();
    server.save(set(BOB, "pwdLastSet", "-1"));
    assertThat(server.signIn(BOB).mustChangePassword()).isFalse();

    server.guess(BOB, 20);
    pass(1000);
    server.save(set(BOB, "lockoutTime", "0"));
    assertThat(server.signsIn(BOB, "pw")).isTrue();
  }

  @Test
  void aFlagSparesAPasswordItsExpiry() {
    server.save(policy("pwdMaxAge: 10"), set(BOB, "userPassword", hash("pw")));
    pass(10_000);
    assertThat(server.signsIn(BOB, "pw")).isFalse();
    server.save(set(BOB, "userAccountControl", "66048"));
    assertThat(server.signsIn(BOB, "pw")).isTrue();
  }

  @Test
  void anAccountSignsInOnlyInItsHours() {
    byte[] week = new byte[21];
    week[(2 * 24 + 7) / 8] = (byte) 0x80; // The clock stands at 07:00 on a Tuesday.
    server.save(
        modify(BOB, "add: logonHours|logonHours:: " + Base64.getEncoder().encodeToString(week)));
    assertThat(server.signsIn(BOB, "pw")).isTrue();
    pass(3_600_000);
    assertThat(server.signsIn(BOB, "pw")).isFalse();
  }

  @ParameterizedTest
  @CsvSource({
    "userAccountControl, 528",
    "userAccountControl, 99999999999999999999",
    "userAccountControl;lang-en, 514",
    "lockoutTime, 132000000000000000",
    "pwdLastSet, 132000000000000000",
    "logonHours, short",
    "nsAccountLock, yes",
    "nsAccountLock;lang-en, TRUE",
    "nsRoleDN, cn=nsManagedDisabledRole",
    "maxPwdAge, -864000000000",
    "passwordHistory, on",
    "pwdMaxAge, 60",
    "pwdPolicySubentry, cn=policy"
  })
  void whatWouldHaveNoEffectIsRefused(String name, String value) {
    assertThat(server.code(set(BOB, name, value))).isEqualTo(19);
  }

  @Test
  void thePolicyThatOpenLdapConsumersNeedIsTaken() {
    server.save(
        "dn: cn=p,o=h|objectClass: device|objectClass: pwdPolicy|pwdAttribute: userPassword|pwdLockout: TRUE|pwdLockoutDuration: 300");
    assertThat(server.values("cn=p,o=h", "pwdLockout")).containsExactly("TRUE");
  }
}
