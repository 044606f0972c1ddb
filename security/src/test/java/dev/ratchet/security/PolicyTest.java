package dev.ratchet.security;

import static dev.ratchet.write.fixture.WritableStore.ADMIN;
import static dev.ratchet.write.fixture.WritableStore.ANN;
import static dev.ratchet.write.fixture.WritableStore.BOB;
import static dev.ratchet.write.fixture.WritableStore.CAT;
import static dev.ratchet.write.fixture.WritableStore.NURSES;
import static dev.ratchet.write.fixture.WritableStore.hash;
import static dev.ratchet.write.fixture.WritableStore.modify;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.security.access.PasswordResult;
import dev.ratchet.security.policy.Caller;
import dev.ratchet.security.policy.PolicyState;
import dev.ratchet.write.request.PolicyError;
import dev.ratchet.write.request.Requester;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PolicyTest {
  private static final String POLICY =
      "dn: cn=password-policy,cn=config|objectClass: ratchetPolicy|";

  @TempDir Path folder;
  @AutoClose Fixture server;

  @BeforeEach
  void start() throws Exception {
    server = new Fixture(folder);
  }

  @Test
  void hashesClearTextAndKeepsAnAdministratorsHash() {
    String given = hash("given");
    server.save(
        modify(ANN, "replace: userPassword|userPassword: {a curly} text"),
        modify(BOB, "replace: userPassword|userPassword: " + given));
    assertThat(server.values(ANN, "userPassword"))
        .singleElement()
        .asString()
        .startsWith("{ARGON2}$argon2id$");
    assertThat(server.values(ANN, "pwdChangedTime")).containsExactly("20270105070000Z");
    assertThat(server.values(BOB, "userPassword")).containsExactly(given);
    assertThat(server.signsIn(ANN, "{a curly} text")).isTrue();
    assertThat(server.signsIn(ANN, "pw")).isFalse();
    assertThat(server.code(modify(BOB, "replace: userPassword|userPassword: {SSHA}broken")))
        .isEqualTo(19);
    assertThat(
            server.code(
                server.signIn(CAT), modify(CAT, "replace: userPassword|userPassword: " + given)))
        .isEqualTo(19);
    assertThat(server.code(modify(ADMIN, "delete: userPassword"))).isEqualTo(53);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{SASL}ann@EXAMPLE",
        "{K5KEY}",
        "{a-scheme-with-a-very-long-name}x",
        "{CRYPT}$2b$18$aaaaaaaaaaaaaaaaaaaaa.bbbbbbbbbbbbbbbbbbbbbbbbbbbbbbb",
        "{PBKDF2}10000000$c2FsdA$c2FsdHNhbHRzYWx0c2FsdA"
      })
  void anUnknownSchemeOrACostlyHashIsRefusedExceptAsAPasswordInPasswordModify(String value) {
    String replace = modify(BOB, "replace: userPassword|userPassword: " + value);
    assertThat(server.code(replace)).isEqualTo(19);
    assertThat(server.code(server.signIn(BOB), replace)).isEqualTo(19);
    assertThat(server.code("dn: cn=x,o=h|objectClass: person|sn: x|userPassword: " + value))
        .isEqualTo(19);
    assertThat(server.signsIn(BOB, value)).isFalse();

    assertThat(change(server.admin, BOB, null, value).write().saved()).isTrue();
    assertThat(server.signsIn(BOB, value)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"{SSHA512}!", "{SSHA512}*", "!{SSHA512}"})
  void aHashCanBeLockedByAMarkAndUnlocked(String start) {
    String stored = server.values(BOB, "userPassword").getFirst();
    String locked = stored.replace("{SSHA512}", start);
    server.save(modify(BOB, "replace: userPassword|userPassword: " + locked));
    assertThat(List.of("pw", locked)).noneMatch(password -> server.signsIn(BOB, password));
    server.save(modify(BOB, "replace: userPassword|userPassword: " + stored));
    assertThat(server.signsIn(BOB, "pw")).isTrue();
  }

  @Test
  void encodedClearTextIsHashed() {
    server.save(modify(BOB, "replace: userPassword|userPassword: {BASE64}bmV3"));
    assertThat(server.values(BOB, "userPassword").getFirst()).startsWith("{ARGON2}");
    assertThat(server.signsIn(BOB, "new")).isTrue();
  }

  @Test
  void anAccountHasFewPasswords() {
    assertThat(
            IntStream.range(0, 8)
                .map(i ->
                    server.code(modify(BOB, "add: userPassword|userPassword: " + hash("p" + i)))))
        .containsExactly(0, 0, 0, 0, 0, 0, 0, 19);
    assertThat(server.signsIn(BOB, "p6")).isTrue();
  }

  @Test
  void everyRefusalWaits() {
    server.save(modify(ANN, "add: nsAccountLock|nsAccountLock: TRUE"));
    for (String dn : List.of(ANN, BOB, NURSES, "uid=nobody,o=h", "cn=config")) {
      long start = System.nanoTime();
      assertThat(server.bind(dn, "wrong").code()).isEqualTo(ResultCode.INVALID_CREDENTIALS);
      assertThat(System.nanoTime() - start).isGreaterThanOrEqualTo(40_000_000);
    }
  }

  @Test
  void changesAPasswordGivenTheOldOne() {
    Caller bob = server.signIn(BOB);
    assertThat(change(bob, null, "wrong", "two").write().code())
        .isEqualTo(ResultCode.UNWILLING_TO_PERFORM);
    assertThat(change(bob, ANN, "pw", "two").write().code())
        .isEqualTo(ResultCode.INSUFFICIENT_ACCESS_RIGHTS);
    assertThat(change(bob, null, "pw", "two").write().saved()).isTrue();
    assertThat(
            server.code(
                bob,
                modify(
                    BOB,
                    "delete: userPassword|userPassword: two|-|add: userPassword|userPassword: three")))
        .isZero();
    assertThat(server.signsIn(BOB, "two")).isFalse();
    assertThat(server.signsIn(BOB, "three")).isTrue();
    assertThat(
            server.signsIn(
                BOB, new String(change(server.admin, "dn:" + BOB, null, null).generated(), UTF_8)))
        .isTrue();
  }

  @Test
  void guessingLocksAnAccountForAWhile() {
    server.guess(BOB, 19);
    assertThat(server.signsIn(BOB, "pw")).isTrue();
    server.guess(BOB, 20);
    assertThat(server.bind(BOB, "pw")).isEqualTo(server.bind("uid=nobody,o=h", "pw"));
    server.save(POLICY + "ratchetReportLock: TRUE");
    assertThat(server.bind(BOB, "pw").policy())
        .isEqualTo(PolicyState.of(PolicyError.ACCOUNT_LOCKED));
    assertThat(server.values(BOB, "pwdAccountLockedTime")).hasSize(1);
    server.core.pass(300_000);
    assertThat(server.signsIn(BOB, "pw")).isTrue();
  }

  @Test
  void aLockHoldsWithoutASavedWriteAndEndsWithAReset() {
    server.guess(ANN, 20);
    server.core.witnessed = false;
    server.guess(BOB, 20);
    server.core.witnessed = true;
    for (String dn : List.of(ANN, BOB)) {
      assertThat(server.signsIn(dn, "pw")).isFalse();
      server.save(modify(dn, "replace: userPassword|userPassword: " + hash("new")));
      assertThat(server.signsIn(dn, "new")).isTrue();
    }
  }

  @Test
  void nobodyLocksOutTheHospital() {
    server.save(
        "dn: cn=r,cn=config|objectClass: ratchetAccessRule|ratchetRole: reader|member: " + CAT);
    server.guess(ADMIN, 25);
    server.guess(CAT, 25);
    IntStream.range(0, 25)
        .forEach(_ -> assertThat(server.signsIn(BOB, "an old password")).isFalse());
    assertThat(List.of(ADMIN, CAT, BOB)).allMatch(dn -> server.signsIn(dn, "pw"));
  }

  @Test
  void aResetDoesNotEnableADisabledAccount() {
    server.save(
        modify(ANN, "add: nsAccountLock|nsAccountLock: TRUE"),
        modify(BOB, "add: pwdAccountLockedTime|pwdAccountLockedTime: 000001010000Z"));
    for (String dn : List.of(ANN, BOB)) {
      server.save(modify(dn, "replace: userPassword|userPassword: " + hash("new")));
      assertThat(server.signsIn(dn, "new")).isFalse();
    }
  }

  @Test
  void warnsThenGivesGraceThenExpires() {
    server.save(
        POLICY + "pwdMaxAge: 1000|pwdExpireWarning: 100|pwdGraceAuthNLimit: 1",
        modify(BOB, "replace: userPassword|userPassword: " + hash("pw")));
    assertThat(server.bind(BOB, "pw").policy()).isNull();
    server.core.pass(950_000);
    assertThat(server.bind(BOB, "pw").policy().secondsUntilExpiry()).isEqualTo(50);
    server.core.pass(50_000);
    assertThat(server.bind(BOB, "pw").policy().graceSignIns()).isZero();
    assertThat(server.bind(BOB, "pw").policy())
        .isEqualTo(PolicyState.of(PolicyError.PASSWORD_EXPIRED));
    assertThat(server.signsIn(BOB, "pw")).isFalse();
    assertThat(server.bind(BOB, "wrong").policy()).isNull();
    assertThat(server.signsIn(ANN, "pw")).isTrue();
  }

  @Test
  void aResetPasswordMustBeChangedFirst() {
    server.save(
        POLICY + "pwdMustChange: TRUE|pwdMinLength: 8",
        modify(BOB, "replace: userPassword|userPassword: " + hash("pw")));
    Caller bob = server.signIn(BOB);
    assertThat(server.security.readAccess(bob).entry(server.entry(BOB))).isFalse();
    assertThat(server.code(bob, modify(BOB, "replace: mobile|mobile: 1"))).isEqualTo(50);
    assertThat(server.code(bob, modify(BOB, "add: userPassword|userPassword: a second one")))
        .isEqualTo(50);
    assertThat(change(bob, null, null, "short").write().policyError())
        .isEqualTo(PolicyError.PASSWORD_TOO_SHORT);
    assertThat(change(bob, null, null, "long enough").write().saved()).isTrue();
    assertThat(server.security.readAccess(bob).entry(server.entry(BOB))).isTrue();
    assertThat(bob.mustChangePassword()).isFalse();
    assertThat(server.bind(BOB, "long enough").policy()).isNull();
  }

  @Test
  void theAuditLogSaysWhoDidWhatAndHoldsNoSecret() {
    server.save(
        modify(BOB, "replace: userPassword|userPassword: hunter2"),
        modify(NURSES, "add: member|member: " + BOB));
    assertThat(server.signsIn(BOB, "hunter3")).isFalse();
    assertThat(server.signsIn("hunter2", "hunter2")).isFalse();
    server.security.close();
    assertThat(server.auditFile)
        .content()
        .contains(
            "\"actor\":\"cn=admin,o=h\",\"target\":\""
                + BOB
                + "\",\"result\":0,\"detail\":\"REPLACE userPassword\"")
        .contains("ADD member <" + BOB + ">", "\"result\":49,\"detail\":\"wrong password\"")
        .doesNotContain("hunter", "ARGON2");
  }

  private PasswordResult change(Caller caller, String user, String old, String fresh) {
    return server
        .security
        .writes()
        .changePassword(
            caller,
            user,
            old == null ? null : old.getBytes(UTF_8),
            fresh == null ? null : fresh.getBytes(UTF_8),
            Requester.STEADFAST)
        .join();
  }
}
