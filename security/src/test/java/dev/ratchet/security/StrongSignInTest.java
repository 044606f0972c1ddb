package dev.ratchet.security;

import static dev.ratchet.write.fixture.WritableStore.ADMIN;
import static dev.ratchet.write.fixture.WritableStore.ANN;
import static dev.ratchet.write.fixture.WritableStore.BOB;
import static dev.ratchet.write.fixture.WritableStore.CAT;
import static dev.ratchet.write.fixture.WritableStore.NURSES;
import static dev.ratchet.write.fixture.WritableStore.delete;
import static dev.ratchet.write.fixture.WritableStore.hash;
import static dev.ratchet.write.fixture.WritableStore.modify;
import static dev.ratchet.write.fixture.WritableStore.person;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.unboundid.ldap.sdk.Filter;
import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.unboundidds.OneTimePassword;
import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import dev.ratchet.security.policy.Caller;
import dev.ratchet.security.policy.Policies;
import dev.ratchet.security.signin.CodeUses;
import dev.ratchet.write.fixture.WritableStore;
import dev.ratchet.write.request.WriteOptions;
import java.util.Base64;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** One-time codes, banned passwords and dormant accounts. Ann is a nurse. */
class StrongSignInTest extends TwoServers {
  private static final String SECRET = "12345678901234567890";

  private void askNursesForCodes() {

    server.save(
        "dn: cn=codes,cn=config|objectClass: ratchetPolicy|ratchetNeedsCode: TRUE|member: "
            + NURSES);
    assertThat(server.signsIn(ANN, "pw")).isFalse();
    server.save(set(ANN, "oathSecret", SECRET));
    heal();
  }

  private String code(int steps) throws LDAPException {
    return OneTimePassword.hotp(SECRET.getBytes(UTF_8), server.core.timeMillis() / 30_000 + steps);
  }

  @Test
  void aCodeWorksOnceAndOnlyWithThePassword() throws Exception {
    askNursesForCodes();
    assertThat(server.signsIn(BOB, "pw")).isTrue();
    assertThat(List.of("pw", code(0), "no" + code(0), "pw" + code(2), "pw" + code(-2)))
        .noneMatch(typed -> server.signsIn(ANN, typed));
    assertThat(server.signsIn(ANN, "pw" + code(0))).isTrue();
    heal();
    assertThat(List.of(code(0), code(-1))).noneMatch(code -> other.signsIn(ANN, "pw" + code));
    assertThat(other.signsIn(ANN, "pw" + code(1))).isTrue();
    assertThat(CodeUses.replays(other.directory)).isEmpty();
  }

  private void define(String... names) {
    for (String name : names) {
      server.save(
          modify(
              "cn=schema",
              "add: attributeTypes|attributeTypes: ( 1.3.6.1.4.1.32473.%d NAME '%s' SUP description )"
                  .formatted(Integer.toUnsignedLong(name.hashCode()), name)));
    }
  }

  /** Ann and Bob share it. */
  private String addToken() {
    String token = "cn=fob,o=h";
    askNursesForCodes();
    define(
        "oathTOTPToken",
        "oathTOTPParams",
        "oathTOTPTimeStepPeriod",
        "oathTOTPLastTimeStep",
        "oathTOTPTimeStepDrift");
    server.save(
        "dn: %1$s|objectClass: device|objectClass: extensibleObject|oathSecret: %2$s|oathTOTPParams: %1$s"
            .formatted(token, SECRET));
    for (String dn : List.of(ANN, BOB)) {
      server.save(
          modify(dn, "add: objectClass|objectClass: extensibleObject"),
          set(dn, "oathTOTPToken", token));
    }
    return token;
  }

  @Test
  void aCodeWorksForOnlyOneOfATokensAccounts() throws Exception {
    addToken();
    assertThat(server.signsIn(ANN, "pw" + code(0))).isTrue();
    assertThat(server.signsIn(BOB, "pw" + code(0))).isFalse();
    assertThat(server.signsIn(BOB, "pw" + code(1))).isTrue();
  }

  @Test
  void aCodeStaysSpentWhenItsTokenIsAddedAnew() throws Exception {
    String token = addToken();
    assertThat(server.signsIn(ANN, "pw" + code(0))).isTrue();
    server.save(
        delete(token),
        "dn: "
            + token
            + "|objectClass: device|objectClass: extensibleObject|oathSecret: "
            + SECRET);
    assertThat(server.signsIn(ANN, "pw" + code(0))).isFalse();
    assertThat(server.signsIn(ANN, "pw" + code(1))).isTrue();
  }

  @Test
  void aNewSecretHasNoDrift() throws Exception {
    String token = addToken();
    server.save(set(token, "oathSecret", "o".repeat(20)), set(token, "oathTOTPTimeStepDrift", "5"));
    pass(1000);
    server.save(set(token, "oathSecret", SECRET));
    assertThat(server.signsIn(ANN, "pw" + code(0))).isTrue();
  }

  @Test
  void aTokenKeepsTheDriftAndTheLastUseThatOpenLdapHasNoted() throws Exception {
    String token = addToken();
    server.save(
        set(token, "oathTOTPTimeStepDrift", "5"),
        set(token, "oathTOTPLastTimeStep", "" + (server.core.timeMillis() / 30_000 + 5)));
    assertThat(server.signsIn(ANN, "pw" + code(5))).isFalse();
    assertThat(server.signsIn(ANN, "pw" + code(6))).isTrue();
  }

  @Test
  void usesUnderAShorterPeriodNeitherSpendNorPushOutThoseOfALongerOne() throws Exception {
    String token = addToken();
    for (int use = 0; use < 17; use++) {
      assertThat(server.signsIn(ANN, "pw" + code(0))).isTrue();
      pass(30_000);
    }
    server.save(set(token, "oathTOTPTimeStepPeriod", "60"));
    long step = server.core.timeMillis() / 60_000;
    for (boolean fresh : List.of(true, false)) {
      for (long each : List.of(step, step + 1)) {
        assertThat(server.signsIn(ANN, "pw" + OneTimePassword.hotp(SECRET.getBytes(UTF_8), each)))
            .isEqualTo(fresh);
      }
    }
  }

  @Test
  @Timeout(60)
  void someoneWhoSignsInIsNotDormantOnJoiningAnOldPolicy() throws InterruptedException {
    String busy = "uid=busy,o=h";
    String idle = "uid=idle,o=h";
    server.save(
        person(busy),
        person(idle),
        "dn: cn=idle,cn=config|objectClass: ratchetPolicy|ratchetMaxIdle: 1000|member: " + NURSES);
    pass(5_000_000);
    assertThat(server.signsIn(busy, "pw")).isTrue();
    while (server.values(busy, "ratchetLastSignIn").isEmpty()) {
      Thread.sleep(1);
    }
    server.save(modify(NURSES, "add: member|member: " + busy + "|member: " + idle));
    assertThat(List.of(busy, idle))
        .map(dn -> server.signsIn(dn, "pw"))
        .containsExactly(true, false);
  }

  @Test
  void aSecondPasswordCountsAgainstDormancy() {
    String job = "uid=job,o=h";
    server.save(person(job), policy("ratchetMaxIdle: 1000"));
    pass(700_000);
    server.save(modify(job, "add: userPassword|userPassword: " + hash("second")));
    pass(700_000);
    assertThat(server.signsIn(job, "second")).isTrue();
  }

  @Test
  void neitherAServicePrincipalNorATokenIsEverDormant() {
    define("krbPrincipalName");
    String principal = "|objectClass: extensibleObject|krbPrincipalName: ";
    server.save(
        role("copy", "password-reader", CAT),
        policy("ratchetMaxIdle: 1000"),
        "dn: cn=tgt,o=h|objectClass: device" + principal + "krbtgt/H@H",
        "dn: cn=eve,o=h|objectClass: device" + principal + "eve@H",
        person("uid=boss,o=h") + principal + "boss/admin@H",
        "dn: cn=fob,o=h|objectClass: device|oathSecret: " + SECRET);
    pass(2_000_000);
    Caller reader = server.signIn(CAT);
    assertThat(List.of("cn=tgt,o=h", "cn=eve,o=h", "uid=boss,o=h"))
        .map(dn -> reads(reader, dn, "krbPrincipalKey"))
        .containsExactly(true, false, false);
    assertThat(reads(reader, "cn=fob,o=h", "oathSecret")).isTrue();
  }

  @Test
  void aReplayAcrossACutIsListed() throws Exception {
    askNursesForCodes();
    String typed = "pw" + code(0);
    assertThat(List.of(server, other)).allMatch(each -> each.signsIn(ANN, typed));
    heal();
    assertThat(CodeUses.replays(server.directory)).map(Object::toString).containsExactly(ANN);
  }

  @Test
  void wrongCodesLockTheAccount() throws Exception {
    askNursesForCodes();
    for (int step = 10; step < 30; step++) {
      assertThat(server.signsIn(ANN, "pw" + code(step))).isFalse();
    }
    assertThat(server.signsIn(ANN, "pw" + code(0))).isFalse();
  }

  @Test
  void aStrongerHashIsOfThePasswordWithoutItsCode() throws Exception {
    askNursesForCodes();
    server.security.upgradeFastHashes();
    assertThat(server.signsIn(ANN, "pw" + code(0))).isTrue();
    while (!server.values(ANN, "userPassword").getFirst().startsWith("{ARGON2}")) {
      Thread.onSpinWait();
    }
    assertThat(server.signsIn(ANN, "pw" + code(1))).isTrue();
  }

  @Test
  void anotherGroupsIdleLimitWakesNoDormantAccount() {
    String idle = "uid=idle,o=h";
    server.save(person(idle), policy("ratchetMaxIdle: 1000"));
    pass(2_000_000);
    server.save(
        "dn: cn=idle,cn=config|objectClass: ratchetPolicy|ratchetMaxIdle: 500|member: " + NURSES);
    assertThat(server.signsIn(idle, "pw")).isFalse();
    assertThat(server.security.obstacles(server.entry(idle), _ -> true))
        .anyMatch(sentence -> sentence.contains("dormant"));
  }

  @Test
  void aProxiedCallerThatIsPassedToTheOwnerStillRestsOnItsProxy() throws Exception {
    server.save(role("portal", "proxy", ANN));
    heal();
    ByteWriter mail = new ByteWriter();
    server.security.proxied(server.signIn(ANN), "u:bob").write(mail);
    Caller passed = Caller.read(new ByteReader(mail.toArray()));
    assertThat(other.code(passed, set(BOB, "mobile", "1"))).isZero();
    other.security.audit().awaitLines();
    assertThat(other.auditFile)
        .content()
        .contains("\"actor\":\"%s\",\"proxy\":\"%s\"".formatted(BOB, ANN));
    other.save(without("portal", "member", ANN));
    assertThat(other.code(passed, set(BOB, "mobile", "2"))).isEqualTo(50);
  }

  @Test
  void aReaderRoleExcusesFromCodesOnlyAnAccountWithNoOtherRole() {
    askNursesForCodes();
    server.save(role("readers", "reader", ANN));
    assertThat(server.signsIn(ANN, "pw")).isTrue();
    server.save(role("desk", "help-desk", ANN));
    assertThat(server.signsIn(ANN, "pw")).isFalse();
  }

  @Test
  void theTokenOfARolesHolderIsGuardedLikeTheHolder() {
    String token = "cn=token," + LAB;
    String parameters = "cn=parameters," + LAB;
    String device = "|objectClass: device|objectClass: extensibleObject|";
    String definition =
        "attributeTypes: ( 1.3.6.1.4.1.32473.%d NAME '%s' EQUALITY caseIgnoreMatch SYNTAX 1.3.6.1.4.1.1466.115.121.1.15 )";
    server.save(
        modify(
            "cn=schema",
            String.join(
                "|",
                "add: attributeTypes",
                definition.formatted(1, "oathTOTPToken"),
                definition.formatted(2, "oathTOTPParams"),
                definition.formatted(3, "oathOTPLength"))),
        "dn: " + token + device + "oathSecret: " + SECRET + "|oathTOTPParams: " + parameters,
        "dn: " + parameters + device + "oathOTPLength: 8",
        modify(
            ANN,
            "add: objectClass|objectClass: extensibleObject|-|add: oathTOTPToken|oathTOTPToken: "
                + token),
        role("lab", "subtree-administrator", BOB, LAB),
        role("copy", "password-reader", BOB));
    Caller bob = server.signIn(BOB);
    assertThat(server.code(bob, set(token, "oathSecret", "first"))).isEqualTo(50);
    server.save(role("icu", "help-desk", BOB, ICU));
    assertThat(server.code(bob, set(token, "oathSecret", "first"))).isZero();
    assertThat(reads(bob, token, "oathSecret")).isTrue();

    server.save(role("desk", "help-desk", NURSES));
    assertThat(
            List.of(
                set(token, "oathSecret", "second"),
                set(parameters, "oathOTPLength", "6"),
                WritableStore.delete(token)))
        .allMatch(write -> server.code(bob, write) == 50);
    assertThat(reads(bob, token, "oathSecret")).isFalse();
    server.save(WritableStore.delete(token));
    assertThat(server.code(bob, "dn: " + token + device + "oathSecret: own")).isEqualTo(50);
  }

  @Test
  void onlyTurningTheIdleLimitOffWakesDormantAccounts() {
    String idle = "uid=idle,o=h";
    String own = "cn=own,cn=config";
    server.save(person(idle), policy("ratchetMaxIdle: 1000"));
    pass(5_000_000);
    for (String change :
        List.of(
            set(Policies.GENERAL, "ratchetMaxIdle", "900"),
            set(Policies.GENERAL, "ratchetMaxIdle", "2000"),
            "dn: " + own + "|objectClass: ratchetPolicy|ratchetMaxIdle: 500|member: " + idle,
            set(own, "ratchetMaxIdle", "600"))) {
      server.save(change);
      assertThat(server.signsIn(idle, "pw")).as(change).isFalse();
    }
    server.save(set(own, "ratchetMaxIdle", "0"), set(own, "ratchetMaxIdle", "600"));
    assertThat(server.signsIn(idle, "pw")).isTrue();
  }

  @Test
  void anIdleLimitThatIsSetUnderAnAssertionCountsFromThen() throws Exception {
    String busy = "uid=busy,o=h";
    String idle = "uid=idle,o=h";
    server.save(person(busy), person(idle), policy("pwdMinLength: 1"));
    pass(5_000_000);
    WriteOptions unset =
        new WriteOptions(Filter.create("(!(ratchetMaxIdle=*))"), false, false, false, false);
    String limit = set(Policies.GENERAL, "ratchetMaxIdle", "1000");
    assertThat(server.start(limit, unset.needingOwner()).join().saved()).isTrue();
    pass(900_000);
    assertThat(server.signsIn(busy, "pw")).isTrue();
    pass(200_000);
    assertThat(server.signsIn(idle, "pw")).isFalse();
  }

  @Test
  void aBannedPasswordIsRefusedInAnyCase() {
    server.save(policy("ratchetBannedPassword: winter2027"));
    assertThat(server.code(set(BOB, "userPassword", "Winter2027"))).isEqualTo(19);
    assertThat(server.code(set(BOB, "userPassword", "spring2027"))).isZero();
  }

  @Test
  void whatDoesNotShowInABannedPasswordIsNoPartOfIt() {
    List<String> lines = List.of("\uFEFFspring2027", "summer2027 ", "autumn2027\r");
    server.save(
        policy(
            lines.stream()
                .map(line -> Base64.getEncoder().encodeToString(line.getBytes(UTF_8)))
                .collect(
                    Collectors.joining(
                        "|ratchetBannedPassword:: ", "ratchetBannedPassword:: ", ""))));

    assertThat(List.of("spring2027", "summer2027", "autumn2027"))
        .map(password -> server.code(set(BOB, "userPassword", password)))
        .containsOnly(19);
  }

  @Test
  void aDormantAccountIsBarredUntilAReset() {
    String busy = "uid=busy,o=h";
    String idle = "uid=idle,o=h";
    server.save(person(busy), person(idle));
    pass(5_000_000);
    server.save(policy("ratchetMaxIdle: 1000"));
    pass(600_000);
    assertThat(server.signsIn(busy, "pw")).isTrue();
    while (server.values(busy, "ratchetLastSignIn").isEmpty()) {
      Thread.onSpinWait();
    }
    pass(600_000);
    assertThat(List.of(busy, ADMIN, idle))
        .map(dn -> server.signsIn(dn, "pw"))
        .containsExactly(true, true, false);
    server.save(set(idle, "userPassword", "new"));
    assertThat(server.signsIn(idle, "new")).isTrue();
  }
}
