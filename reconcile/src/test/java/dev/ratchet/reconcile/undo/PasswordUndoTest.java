package dev.ratchet.reconcile.undo;

import static dev.ratchet.directory.write.fixture.WritableStore.ANN;
import static dev.ratchet.directory.write.fixture.WritableStore.modify;
import static dev.ratchet.directory.write.fixture.WritableStore.person;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/** An undo voids the passwords that the job set, and no others. */
class PasswordUndoTest extends UndoFixture {
  private static String password(String kind, String value) {
    return modify(ANN, kind + ": userPassword|userPassword: " + value);
  }

  @Test
  void aPasswordThatWasSetJustBeforeTheJobsStays() {
    as(admin, password("replace", "her-own-secret"));
    as(job, password("add", "stolen-one"));
    as(admin, password("delete", "stolen-one"));
    assertThat(undo()).allMatch(line -> line.startsWith("LEFT"));
    assertThat(signsIn(ANN, "her-own-secret")).isTrue();
  }

  @Test
  void onlyTheAddedPasswordGoes() {
    as(job, password("add", "stolen-one"));
    assertThat(undo()).contains("UNDONE " + ANN + ": voided userPassword");
    assertThat(undo()).allMatch(line -> line.startsWith("LEFT"));
    assertThat(signsIn(ANN, "pw")).isTrue();
    assertThat(signsIn(ANN, "stolen-one")).isFalse();
  }

  @Test
  void passwordsFromASiteThatNeverSawTheJobsStay() {
    exchange();
    as(job, password("replace", "stolen-one"));
    asAdminInWest(password("add", "her-own-secret"));
    exchange();
    assertThat(undo()).allMatch(line -> line.startsWith("LEFT"));
    assertThat(List.of("pw", "her-own-secret")).allMatch(password -> signsIn(ANN, password));
  }

  @Test
  void aTakenNumberKeepsNeitherTheJobsPasswordNorItsEnable() {
    String posix =
        "add: objectClass|objectClass: posixAccount|-|add: uidNumber|uidNumber: 502|-|add: gidNumber|gidNumber: 5|-|add: homeDirectory|homeDirectory: /";
    String dee = "uid=dee,o=h";
    String eve = "uid=eve,o=h";
    as(
        admin,
        person(dee),
        person(eve),
        modify(dee, posix + "|-|add: nsAccountLock|nsAccountLock: TRUE"));
    begin();
    as(
        job,
        modify(dee, "replace: userPassword|userPassword: stolen-one|-|delete: nsAccountLock"),
        modify(
            dee,
            "delete: objectClass|objectClass: posixAccount|-|delete: uidNumber|-|delete: gidNumber|-|delete: homeDirectory"));
    as(admin, modify(eve, posix));
    assertThat(undo()).contains("PROBLEM " + dee + ": uidNumber 502 is taken");
    assertThat(east.values(dee, "userPassword")).isEmpty();
    assertThat(east.values(dee, "nsAccountLock")).containsExactly("TRUE");
  }

  @Test
  void aRefusalOfTheOtherValuesDoesNotKeepTheJobsPassword() {
    as(job, modify(ANN, "replace: sn|sn: Bad"), password("replace", "stolen-one"));
    refusesNextWrite.set(true);
    assertThat(run(false, false)).anyMatch(line -> line.startsWith("PROBLEM"));
    assertThat(signsIn(ANN, "stolen-one")).isFalse();
  }

  @Test
  void aResetToTwoPasswordsInTheJobsSecondIsKept() {
    passOnBoth(1000 - east.core.timeMillis() % 1000);
    millisBetweenWrites = 10;
    as(job, password("replace", "stolen-one"));
    as(admin, password("replace", "first-secret|userPassword: second-secret"));
    assertThat(undo()).allMatch(line -> line.startsWith("LEFT"));
    assertThat(List.of("first-secret", "second-secret"))
        .allMatch(password -> signsIn(ANN, password));
  }
}
