package dev.ratchet.reconcile.undo;

import static dev.ratchet.write.fixture.WritableStore.ANN;
import static dev.ratchet.write.fixture.WritableStore.modify;
import static dev.ratchet.write.fixture.WritableStore.person;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.history.AuthorFilter;
import dev.ratchet.history.Query;
import dev.ratchet.history.ValueChange;
import dev.ratchet.model.Format;
import dev.ratchet.state.change.EntryId;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
  void itsKeyGoesEvenIfSomeoneHasSinceEndedAnOlderPassword() {
    as(
        admin,
        modify(
            ANN,
            "add: userPassword|userPassword: second-secret|-|add: sambaNTPassword|sambaNTPassword: 00"));
    as(job, password("add", "stolen-one"));
    as(admin, password("delete", "pw"));
    assertThat(east.values(ANN, "sambaNTPassword")).hasSize(1);
    undo();
    assertThat(signsIn(ANN, "stolen-one")).isFalse();
    assertThat(east.values(ANN, "sambaNTPassword")).isEmpty();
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
    assertThat(undo())
        .anyMatch(line -> line.matches("PROBLEM " + dee + ": .*uidNumber 502 is taken"));
    assertThat(east.values(dee, "userPassword")).isEmpty();
    assertThat(east.values(dee, "nsAccountLock")).containsExactly("TRUE");
  }

  @Test
  void aRefusalOfTheOtherValuesDoesNotKeepTheJobsPassword() {
    as(job, modify(ANN, "replace: sn|sn: Bad"), password("replace", "stolen-one"));
    beforeWrite =
        () -> {
          if (east.lastChange().getFirst().id() == EntryId.CONFIG) {
            beforeWrite = () -> {};
            refusesNextWrite.set(true);
          }
        };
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

  @Test
  void anAttributeThatLostItsDefinitionBeforeItWasRecordedIsNeitherStoredNorVoided() {
    String definition =
        "attributeTypes|attributeTypes: ( 1.3.6.1.4.1.32473.1 NAME 'doorPin' SUP %s )";
    as(
        admin,
        modify("cn=schema", "add: " + definition.formatted("userPassword")),
        modify(ANN, "add: objectClass|objectClass: extensibleObject"));
    as(job, modify(ANN, "replace: doorPin|doorPin: 4711"));
    as(admin, modify("cn=schema", "delete: " + definition.formatted("userPassword")));
    history.catchUp();
    List<ValueChange> stored = new ArrayList<>();
    var _ =
        history.forEach(
            new Query(east.entry(ANN).id(), new AuthorFilter(job.id(), ""), 0, Long.MAX_VALUE, ""),
            event -> stored.addAll(event.values()));
    assertThat(stored)
        .isNotEmpty()
        .allMatch(change -> change.form() == ValueChange.Form.SECRET && change.after().isEmpty());

    as(admin, modify("cn=schema", "add: " + definition.formatted("description")));
    assertThat(undo())
        .isNotEmpty()
        .allMatch(line -> line.startsWith("PROBLEM " + ANN + ": left doorPin"));
    assertThat(east.values(ANN, "doorPin")).containsExactly("4711");
  }

  @Test
  void everyRunListsTheVoidedAccounts() {
    as(job, modify(ANN, "replace: userPassword|userPassword: stolen-one"));
    assertThat(undo()).singleElement().asString().startsWith("UNDONE").contains("voided");
    assertThat(undo()).singleElement().asString().startsWith("LEFT").contains("voided");
  }

  @ParameterizedTest
  @ValueSource(ints = {Format.FIFTH, Format.SIXTH})
  void aPasswordThatTheJobAddedGoesThoughItsOwnerHasChangedHers(int format) {
    east.core.format = format;
    undoAnAddBesideTheOwnersChange();
  }

  private void undoAnAddBesideTheOwnersChange() {
    as(job, modify(ANN, "add: userPassword|userPassword: stolen-one"));
    as(
        security.bind(ANN, "pw".getBytes(UTF_8), "127.0.0.1").join().caller(),
        modify(
            ANN,
            "delete: userPassword|userPassword: pw|-|add: userPassword|userPassword: her-new-secret"));
    assertThat(signsIn(ANN, "stolen-one")).isTrue();
    assertThat(undo()).anyMatch(line -> line.contains("voided userPassword"));
    assertThat(undo()).allMatch(line -> line.startsWith("LEFT"));
    assertThat(signsIn(ANN, "stolen-one")).isFalse();
    assertThat(signsIn(ANN, "her-new-secret")).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {Format.FIFTH, Format.SIXTH})
  void anOlderPasswordStaysOnceSomeoneHasDeletedTheJobs(int format) {
    east.core.format = format;
    as(job, modify(ANN, "add: userPassword|userPassword: stolen-one"));
    as(admin, modify(ANN, "delete: userPassword|userPassword: stolen-one"));
    assertThat(undo()).allMatch(line -> line.startsWith("LEFT"));
    assertThat(signsIn(ANN, "pw")).isTrue();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "delete: userPassword|userPassword: pw|-|add: userPassword|userPassword: her-new-secret",
        "delete: userPassword|userPassword: stolen-one"
      })
  void underFormat4AnEditBesideTheJobsAddVoidsAllAndIsListed(String edit) {
    east.core.format = Format.FOURTH;
    as(job, modify(ANN, "add: userPassword|userPassword: stolen-one"));
    as(admin, modify(ANN, edit));
    upgrade();
    assertThat(undo())
        .anyMatch(line -> line.startsWith("PROBLEM " + ANN))
        .contains("UNDONE " + ANN + ": voided userPassword");
    assertThat(east.values(ANN, "userPassword")).isEmpty();
    assertThat(undo()).allMatch(line -> line.startsWith("LEFT"));
  }

  private void upgrade() {
    history.catchUp();
    east.core.format = Format.NEWEST;
  }

  private void writeWithinOneSecond() {
    passOnBoth(1000 - east.core.timeMillis() % 1000);
    millisBetweenWrites = 10;
  }

  @Test
  void passwordsOfUnknownAuthorsAreVoidedAndListed() {
    east.core.format = Format.FOURTH;
    writeWithinOneSecond();
    as(job, modify(ANN, "replace: userPassword|userPassword: stolen-one"));
    as(
        admin,
        modify(
            ANN, "replace: userPassword|userPassword: first-secret|userPassword: second-secret"));
    upgrade();
    assertThat(undo())
        .anyMatch(line -> line.startsWith("PROBLEM " + ANN))
        .contains("UNDONE " + ANN + ": voided userPassword");
    assertThat(east.values(ANN, "userPassword")).isEmpty();
    assertThat(undo()).allMatch(line -> line.startsWith("LEFT"));
  }

  @ParameterizedTest
  @ValueSource(ints = {Format.FOURTH, Format.FIFTH})
  void theJobsPasswordGoesThoughTheOtherWasDeletedInItsSecond(int format) {
    east.core.format = format;
    writeWithinOneSecond();
    as(job, modify(ANN, "add: userPassword|userPassword: stolen-one"));
    as(admin, modify(ANN, "delete: userPassword|userPassword: pw"));
    upgrade();
    assertThat(undo()).anyMatch(line -> line.contains("voided userPassword"));
    assertThat(signsIn(ANN, "stolen-one")).isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {Format.FIFTH, Format.SIXTH})
  void aPasswordThatWasChangedInTheJobsSecondOutlivesTwoRuns(int format) {
    east.core.format = format;
    writeWithinOneSecond();
    undoAnAddBesideTheOwnersChange();
  }

  @Test
  void aDeletedSecretThatWasTheSecondFactorIsAProblem() {
    String seed = "ds-auth-totp-shared-secret";
    as(
        admin,
        modify(
            "cn=schema",
            "add: attributeTypes|attributeTypes: ( 1.2.3.4 NAME '" + seed + "' SUP description )"),
        modify(ANN, "add: objectClass|objectClass: extensibleObject"),
        modify(ANN, "add: %1$s|%1$s: JBSWY3DP".formatted(seed)));
    as(job, modify(ANN, "replace: " + seed));
    assertThat(undo()).singleElement().asString().startsWith("PROBLEM").contains(seed);
  }

  @Test
  void aLaterResetIsKept() {
    as(job, modify(ANN, "replace: userPassword|userPassword: stolen-one"));
    as(admin, modify(ANN, "replace: userPassword|userPassword: her-new-secret"));
    assertThat(undo()).singleElement().asString().contains("kept the change of userPassword");
    assertThat(signsIn(ANN, "her-new-secret")).isTrue();
  }
}
