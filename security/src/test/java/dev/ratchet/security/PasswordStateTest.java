package dev.ratchet.security;

import static dev.ratchet.write.fixture.WritableStore.BOB;
import static dev.ratchet.write.fixture.WritableStore.CAT;
import static dev.ratchet.write.fixture.WritableStore.hash;
import static dev.ratchet.write.fixture.WritableStore.modify;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.security.access.PasswordResult;
import dev.ratchet.security.hashing.Passwords;
import dev.ratchet.security.policy.Caller;
import dev.ratchet.write.request.Requester;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Expiry, a forced change and the least age go by the passwords that a write leaves. */
class PasswordStateTest extends TwoServers {
  private static final long MINUTE = 60_000;

  @Test
  void swappingASpareDoesNotRenewTheFirstPassword() {
    server.save(policy("pwdMaxAge: 600"), set("first"));
    Caller bob = server.bind(BOB, "first").caller();
    assertThat(server.code(bob, modify(BOB, add("spare")))).isZero();
    pass(6 * MINUTE);
    assertThat(server.code(bob, modify(BOB, remove("spare") + "|-|" + add("other")))).isZero();
    pass(6 * MINUTE);
    assertThat(server.signsIn(BOB, "first")).isFalse();
    assertThat(server.signsIn(BOB, "other")).isTrue();
  }

  @Test
  void aRotatedPasswordIsAsOldAsItIs() {
    server.save(policy("pwdMaxAge: 600"), set("old"));
    pass(5 * MINUTE);
    server.save(modify(BOB, add("new")));
    pass(2 * MINUTE);
    server.save(modify(BOB, remove("old")));
    assertThat(server.values(BOB, "pwdChangedTime")).containsExactly("20270105070500Z");
    pass(7 * MINUTE);
    assertThat(server.signsIn(BOB, "new")).isTrue();
    pass(MINUTE);
    assertThat(server.signsIn(BOB, "new")).isFalse();
  }

  @Test
  void aForcedChangeEndsOnlyWithEveryOldPassword() {
    server.save(modify(BOB, add("spare") + "|-|replace: pwdReset|pwdReset: TRUE"));
    Caller bob = server.signIn(BOB);
    assertThat(server.code(bob, modify(BOB, remove("spare") + "|-|" + add("other")))).isEqualTo(50);
    assertThat(server.code(bob, set("other"))).isZero();
    assertThat(server.values(BOB, "pwdReset")).isEmpty();
  }

  @Test
  void aForcedChangeMayAddTheNewPasswordFirst() {
    server.save(modify(BOB, "replace: pwdReset|pwdReset: TRUE"));
    Caller bob = server.signIn(BOB);
    assertThat(server.code(bob, modify(BOB, add("other") + "|-|" + remove("pw")))).isZero();
    assertThat(server.values(BOB, "pwdReset")).isEmpty();
  }

  @Test
  void aConcurrentSpareBringsBackTheOldPasswordOnlyWithItsAge() {
    server.save(policy("pwdMaxAge: 600"), set("old"));
    heal();
    pass(5 * MINUTE);
    server.save(set("new"));
    pass(MINUTE);
    other.save(modify(BOB, add("spare")));
    heal();
    pass(5 * MINUTE);
    assertThat(server.signsIn(BOB, "old")).isFalse();
    assertThat(server.signsIn(BOB, "spare")).isTrue();
  }

  @Test
  void aChangeInTwoStepsWaitsLikeAnyOther() {
    server.save(policy("pwdMinAge: 3600"));
    Caller bob = server.signIn(BOB);
    assertThat(
            Stream.of(add("one"), remove("one"), add("two"))
                .map(step -> server.code(bob, modify(BOB, step))))
        .containsExactly(0, 0, 19);
    pass(60 * MINUTE);
    assertThat(
            Stream.of(add("two"), remove("pw"), add("three"))
                .map(step -> server.code(bob, modify(BOB, step))))
        .containsExactly(0, 0, 19);
  }

  @Test
  void oneRequestSetsOnlyOnePasswordUnderAMinimumAge() {
    server.save(policy("pwdMinAge: 3600|pwdInHistory: 2"));
    Caller bob = server.signIn(BOB);
    String replace = "replace: userPassword|userPassword: one";
    assertThat(
            Stream.of(
                    replace + "|userPassword: two|userPassword: three",
                    replace + "|-|replace: userPassword|userPassword: two",
                    replace)
                .map(step -> server.code(bob, modify(BOB, step))))
        .containsExactly(19, 19, 0);
  }

  @Test
  void aSecondPasswordFromTheHelpDeskForcesAChange() {
    server.save(policy("pwdMustChange: TRUE"), role("desk", "help-desk", CAT));
    assertThat(server.code(server.signIn(CAT), modify(BOB, add("known to the desk")))).isZero();
    assertThat(server.values(BOB, "pwdReset")).containsExactly("TRUE");
  }

  @Test
  void anAdministratorsOwnPasswordMeetsThePolicy() {
    server.save(policy("pwdMinLength: 12"), role("boss", "administrator", BOB));
    assertThat(server.code(server.signIn(BOB), set(hash("x")))).isEqualTo(19);
  }

  @Test
  void aGeneratedPasswordIsLongEnough() {
    server.save(policy("pwdMinLength: 21"));
    PasswordResult result =
        server
            .security
            .writes()
            .changePassword(server.admin, BOB, null, null, Requester.STEADFAST)
            .join();
    assertThat(result.generated()).hasSize(21);
    assertThat(server.signsIn(BOB, new String(result.generated(), UTF_8))).isTrue();
  }

  /** The hash is by Python's hashlib. */
  @Test
  void pbkdf2TakesThePasswordsBytesAsTheyCame() {
    byte[] stored =
        "{PBKDF2-SHA256}1000$c2FsdHNhbHQ$Z05ncF1JC+f3tL/qnNd0s7aTGtcmBe5Bhz24+tojEtRK1trIvF3DjA=="
            .getBytes(UTF_8);
    assertThat(Passwords.matches(stored, "sésame".getBytes(ISO_8859_1))).isTrue();
    assertThat(Passwords.matches(stored, "sèsame".getBytes(ISO_8859_1))).isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {"20301231235960Z", "20301231120000,5Z", "2030123112Z"})
  void everyValidEndTimeIsRead(String time) {
    server.save(modify(BOB, "add: pwdEndTime|pwdEndTime: " + time));
    assertThat(server.signsIn(BOB, "pw")).isTrue();
  }

  private static String set(String password) {
    return modify(BOB, "replace: userPassword|userPassword: " + password);
  }

  private static String add(String password) {
    return "add: userPassword|userPassword: " + password;
  }

  private static String remove(String password) {
    return "delete: userPassword|userPassword: " + password;
  }
}
