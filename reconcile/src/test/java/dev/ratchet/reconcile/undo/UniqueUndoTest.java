package dev.ratchet.reconcile.undo;

import static dev.ratchet.write.fixture.WritableStore.ANN;
import static dev.ratchet.write.fixture.WritableStore.BOB;
import static dev.ratchet.write.fixture.WritableStore.CAT;
import static dev.ratchet.write.fixture.WritableStore.delete;
import static dev.ratchet.write.fixture.WritableStore.modify;
import static dev.ratchet.write.fixture.WritableStore.person;
import static dev.ratchet.write.fixture.WritableStore.rename;
import static dev.ratchet.write.fixture.WritableStore.unit;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** An undo and the names and values that only one entry may have. */
class UniqueUndoTest extends UndoFixture {
  private static final String DEE = "uid=dee,o=h";
  private static final String EVE = "uid=eve,o=h";

  @Test
  void uniqueValuesGoBackThoughTheJobPassedThemRound() {
    String dee = "uid=dee," + ICU;
    as(
        admin,
        "dn: cn=mail,cn=config|objectClass: ratchetUniqueRule|ratchetAttribute: mail",
        mail(ANN, "ann"),
        mail(BOB, "bob"),
        person(dee),
        mail(dee, "dee"));
    begin();
    as(job, mail(ANN, "spare"), mail(BOB, "ANN"), mail(ANN, "bob"), delete(dee), mail(CAT, "dee"));

    assertThat(undo()).allMatch(line -> line.startsWith("UNDONE"));
    assertThat(Stream.of(ANN, BOB, CAT, dee).map(dn -> east.values(dn, "mail")))
        .containsExactly(List.of("ann@h"), List.of("bob@h"), List.of("çat@h"), List.of("dee@h"));
  }

  @Test
  void aUniqueValueThatSomeoneHasTakenHoldsUpNothingElse() {
    as(
        admin,
        "dn: cn=mail,cn=config|objectClass: ratchetUniqueRule|ratchetAttribute: mail",
        mail(ANN, "ann"));
    begin();
    as(job, mail(ANN, "bad"), modify(ANN, "replace: userPassword|userPassword: stolen-one"));
    as(admin, mail(BOB, "ann"));

    assertThat(undo())
        .containsExactly(
            "PROBLEM " + ANN + ": left mail, since another entry has its old value",
            "UNDONE " + ANN + ": voided userPassword");
  }

  private static String unix(String dn, int number) {
    return modify(
        dn,
        "add: objectClass|objectClass: posixAccount|-|add: gidNumber|gidNumber: 5|-"
            + "|add: homeDirectory|homeDirectory: /|-|add: uidNumber|uidNumber: "
            + number);
  }

  @Test
  void aNumberDoesNotReturnFromAnEntryThatStillNeedsIt() {
    as(admin, person(DEE), person(EVE), unix(DEE, 7001));
    begin();
    as(job, delete(DEE), unix(EVE, 7001));
    as(admin, modify(EVE, "add: loginShell|loginShell: /bin/sh"));
    assertThat(undo()).contains("PROBLEM " + DEE + ": not undeleted: uidNumber 7001 is taken");
    assertThat(east.values(EVE, "uidNumber")).containsExactly("7001");
  }

  private static String mail(String dn, String name) {
    return modify(dn, "replace: mail|mail: " + name + "@h");
  }

  @Test
  void aUnitThatWasReplacedByANamesakeComesBack() {
    List<String> before = shown(east);
    as(
        job,
        unit("ou=new,o=h"),
        rename(ANN, "uid=ann", "ou=new,o=h"),
        delete(BOB),
        delete(ICU),
        rename("ou=new,o=h", "ou=icu", null));
    assertThat(undo()).hasSize(4);
    assertThat(shown(east)).isEqualTo(before);
  }

  @Test
  void aNameThatSomeoneHasTakenIsReported() {
    as(job, delete(BOB));
    as(admin, person(BOB));
    assertThat(undo())
        .containsExactly("PROBLEM " + BOB + ": not undeleted: another entry has this name");
  }
}
