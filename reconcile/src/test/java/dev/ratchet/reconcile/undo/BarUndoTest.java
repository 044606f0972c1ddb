package dev.ratchet.reconcile.undo;

import static dev.ratchet.write.fixture.WritableStore.ADMIN;
import static dev.ratchet.write.fixture.WritableStore.ANN;
import static dev.ratchet.write.fixture.WritableStore.BOB;
import static dev.ratchet.write.fixture.WritableStore.CAT;
import static dev.ratchet.write.fixture.WritableStore.delete;
import static dev.ratchet.write.fixture.WritableStore.modify;
import static dev.ratchet.write.fixture.WritableStore.person;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.unboundid.ldap.sdk.ResultCode;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An undo and what keeps an account from signing in. */
class BarUndoTest extends UndoFixture {
  @Test
  void aResetDoesNotKeepAPermanentLockLifted() {
    as(admin, modify(BOB, "add: pwdAccountLockedTime|pwdAccountLockedTime: 000001010000Z"));
    as(job, modify(BOB, "delete: pwdAccountLockedTime"));
    as(admin, modify(BOB, "replace: userPassword|userPassword: his-new-secret"));
    assertThat(undo()).containsExactly("UNDONE " + BOB + ": set pwdAccountLockedTime");
    assertThat(signsIn(BOB, "his-new-secret")).isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {"|ratchetMaxIdle: 3601", "|ratchetMaxIdle: 0", ""})
  void theDormantStayBarredWhenTheirLimitGoesBack(String limit) {
    String policy = "cn=policy,cn=config";
    String dee = "uid=dee,o=h";
    as(
        admin,
        person(dee),
        "dn: " + policy + "|objectClass: ratchetPolicy|ratchetMaxIdle: 3600|member: " + dee);
    passOnBoth(200_000_000);
    assertThat(signsIn(dee, "pw")).isFalse();
    begin();
    as(job, modify(policy, "replace: ratchetMaxIdle" + limit));
    assertThat(undo()).singleElement().asString().startsWith("UNDONE");
    assertThat(undo()).isEmpty();
    assertThat(signsIn(dee, "pw")).isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {"|ratchetMaxIdle: 0", ""})
  void aLimitThatWasLongOffCountsFromItsReturn(String limit) {
    String policy = "cn=policy,cn=config";
    String dee = "uid=dee,o=h";
    as(
        admin,
        person(dee),
        "dn: " + policy + "|objectClass: ratchetPolicy|ratchetMaxIdle: 3600|member: " + dee);
    begin();
    as(job, modify(policy, "replace: ratchetMaxIdle" + limit));
    passOnBoth(4_000_000);
    assertThat(signsIn(dee, "pw")).isTrue();
    assertThat(undo()).singleElement().asString().startsWith("UNDONE");
    assertThat(undo()).isEmpty();
    assertThat(east.values(policy, "ratchetMaxIdle")).containsExactly("3600");
    assertThat(signsIn(dee, "pw")).isTrue();
  }

  private static final String DEE = "uid=dee,o=h";
  private static final String POLICY = "cn=policy,cn=config";

  private static String policy(String dn, String member) {
    return "dn: " + dn + "|objectClass: ratchetPolicy|ratchetMaxIdle: 3600|member: " + member;
  }

  @Test
  void aSignInWhileTheLimitWasBrieflyOffCounts() throws InterruptedException {
    as(admin, person(DEE), policy(POLICY, DEE));
    passOnBoth(3_000_000);
    begin();
    as(job, modify(POLICY, "delete: ratchetMaxIdle"));
    assertThat(signsIn(DEE, "pw")).isTrue();
    for (int tries = 0; tries < 1000 && east.values(DEE, "ratchetLastSignIn").isEmpty(); tries++) {
      Thread.sleep(5);
    }

    undo();
    passOnBoth(1_000_000);

    assertThat(signsIn(DEE, "pw")).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"1000, false", "4000000, true"})
  void anUndeletedPolicyCountsFromItsReturnOnlyAfterLong(long millis, boolean signsIn) {
    as(admin, person(DEE), policy(POLICY, DEE));
    passOnBoth(4_000_000);
    begin();
    as(job, delete(POLICY));
    passOnBoth(millis);

    undo();

    assertThat(signsIn(DEE, "pw")).isEqualTo(signsIn);
  }

  @Test
  void soDoesALimitThatReturnsAfterAnother() {
    String other = "cn=other,cn=config";
    as(admin, person(DEE), policy(POLICY, DEE), policy(other, BOB));
    begin();
    as(job, modify(POLICY, "delete: ratchetMaxIdle"));
    as(admin, modify(other, "delete: ratchetMaxIdle"));
    passOnBoth(4_000_000);

    for (String author : List.of(ADMIN, JOB)) {
      undone = author;
      undo();
    }

    assertThat(signsIn(DEE, "pw")).isTrue();
  }

  @Test
  void aDisableThatWasLiftedBeforeTheJobStaysLifted() {
    save(
        east,
        modify(
            BOB,
            "add: objectClass|objectClass: extensibleObject|-|replace: userAccountControl|userAccountControl: 514"));
    as(admin, modify(BOB, "replace: nsAccountLock"));
    begin();
    as(job, modify(BOB, "replace: userAccountControl|userAccountControl: 66048"));
    assertThat(undo()).hasSize(1);
    assertThat(east.values(BOB, "userAccountControl")).containsExactly("512");
    assertThat(undo()).isEmpty();
  }

  @Test
  void activeDirectorysAttributesGoBackWithTheStateThatTheyShow() {
    List<String> views = List.of("userAccountControl", "accountExpires", "pwdLastSet");
    List<List<String>> before = views.stream().map(name -> east.values(ANN, name)).toList();
    as(
        job,
        modify(ANN, "replace: userAccountControl|userAccountControl: 66050"),
        modify(ANN, "replace: accountExpires|accountExpires: 130000000000000000"),
        modify(ANN, "replace: pwdLastSet|pwdLastSet: 0"));

    assertThat(undo()).noneMatch(line -> line.startsWith("PROBLEM"));
    assertThat(east.values(ANN, "userAccountControl")).containsExactly("514");
    assertThat(run(false, true)).allMatch(line -> line.startsWith("UNDONE"));
    assertThat(views.stream().map(name -> east.values(ANN, name))).isEqualTo(before);
  }

  @Test
  void aLockThatTheJobLiftedComesBack() {
    save(east, modify(CAT, "add: pwdAccountLockedTime|pwdAccountLockedTime: 000001010000Z"));
    begin();
    as(job, modify(CAT, "delete: pwdAccountLockedTime"));

    assertThat(undo()).containsExactly("UNDONE " + CAT + ": set pwdAccountLockedTime");
    assertThat(east.values(CAT, "pwdAccountLockedTime")).containsExactly("000001010000Z");
  }

  @Test
  void noPasswordComesBackAndBarsGoOnlyWhenTold() {
    save(
        east,
        modify(CAT, "add: nsAccountLock|nsAccountLock: TRUE"),
        modify(BOB, "add: objectClass|objectClass: simpleSecurityObject"));
    begin();
    String reset = "replace: userPassword|userPassword: stolen-one";
    as(
        job,
        modify(ANN, reset),
        modify(BOB, reset),
        modify(ANN, "add: nsAccountLock|nsAccountLock: TRUE"),
        modify(CAT, "delete: nsAccountLock"));
    assertThat(undo())
        .contains(
            "UNDONE " + ANN + ": voided userPassword", "UNDONE " + BOB + ": voided userPassword")
        .anyMatch(line -> line.contains("--lift-bars"));
    assertThat(east.values(ANN, "userPassword")).isEmpty();
    assertThat(List.of("pw", "stolen-one", "{VOID}"))
        .noneMatch(password ->
            security
                .bind(BOB, password.getBytes(UTF_8), "127.0.0.1")
                .join()
                .code()
                .equals(ResultCode.SUCCESS));
    assertThat(List.of(ANN, CAT))
        .allMatch(dn -> east.values(dn, "nsAccountLock").equals(List.of("TRUE")));
    assertThat(run(false, true)).contains("UNDONE " + ANN + ": set nsAccountLock");
  }
}
