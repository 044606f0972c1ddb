package dev.ratchet.reconcile.undo;

import static dev.ratchet.write.fixture.WritableStore.ANN;
import static dev.ratchet.write.fixture.WritableStore.BOB;
import static dev.ratchet.write.fixture.WritableStore.CAT;
import static dev.ratchet.write.fixture.WritableStore.delete;
import static dev.ratchet.write.fixture.WritableStore.modify;
import static dev.ratchet.write.fixture.WritableStore.person;
import static dev.ratchet.write.fixture.WritableStore.rename;
import static dev.ratchet.write.fixture.WritableStore.unit;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.unboundid.ldap.sdk.LDAPException;
import dev.ratchet.security.Security;
import dev.ratchet.security.hashing.SiteHelp;
import dev.ratchet.security.policy.Caller;
import dev.ratchet.write.request.WriteOptions;
import java.util.List;
import java.util.function.IntFunction;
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
            "PROBLEM " + ANN + ": left mail: mail ann@h is taken",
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

  @Test
  void aNumberReturnsFromAnEntryThatHadNone() {
    as(admin, person(DEE), person(EVE), unix(DEE, 7001));
    begin();
    as(job, delete(DEE), unix(EVE, 7001));

    assertThat(undo()).allMatch(line -> line.startsWith("UNDONE"));

    assertThat(east.values(DEE, "uidNumber")).containsExactly("7001");
    assertThat(east.values(EVE, "uidNumber")).isEmpty();
  }

  private static String rule(String attribute) {
    return "dn: cn=unique,cn=config|objectClass: ratchetUniqueRule|ratchetAttribute: " + attribute;
  }

  @Test
  void anAccountThatHadTakenAnothersUidComesBackWithItsOwn() {
    as(admin, rule("uid"));
    List<String> before = shown(east);
    as(job, rename(BOB, "uid=bob.old", null), rename(ANN, "uid=bob", null), delete(BOB));

    assertThat(undo()).allMatch(line -> line.startsWith("UNDONE"));

    assertThat(shown(east)).isEqualTo(before);
  }

  @Test
  void requiredUniqueValuesAreSwappedBackInOneChange() {
    as(admin, surname(ANN, "Adams"), surname(BOB, "Brown"), surname(CAT, "Clark"), rule("sn"));
    begin();
    as(job, surname(ANN, "Spare"), surname(BOB, "Adams"), surname(ANN, "Brown"));

    assertThat(undo()).hasSize(2).allMatch(line -> line.startsWith("UNDONE"));

    assertThat(east.lastChange()).hasSize(2);
    assertThat(Stream.of(ANN, BOB).map(dn -> east.values(dn, "sn")))
        .containsExactly(List.of("Adams"), List.of("Brown"));
  }

  private static String surname(String dn, String name) {
    return modify(dn, "replace: sn|sn: " + name);
  }

  @Test
  void aValueThatAKeptAddWantsTooGoesToTheOlderEntryAndIsListed() {
    as(admin, rule("mail"), mail(ANN, "ann"));
    begin();
    as(job, mail(ANN, "spare"), person(EVE) + "|mail: ann@h");
    as(admin, modify(EVE, "add: pager|pager: 1"));
    as(job, mail(EVE, "eve"));

    assertThat(undo())
        .filteredOn(line -> line.startsWith("PROBLEM"))
        .containsExactly("PROBLEM " + EVE + ": left mail: mail ann@h is taken");
    assertThat(east.values(ANN, "mail")).containsExactly("ann@h");

    as(admin, mail(EVE, "eve"));
    assertThat(undo()).noneMatch(line -> line.startsWith("PROBLEM"));
  }

  @Test
  void aNameThatWasLostToTheJobsAddAcrossACutComesBack() throws LDAPException {
    as(job, rename(BOB, "uid=wrong", null));
    exchange();
    try (Security far = new Security(west.directory, west.writer, west.core, SiteHelp.NONE, null)) {
      Caller there = far.bind(JOB, "pw".getBytes(UTF_8), "127.0.0.1").join().caller();
      passOnBoth(1000);
      assertThat(far.write(there, west.parse(person(BOB)), WriteOptions.NONE).join().saved())
          .isTrue();
    }
    long bob = east.entry("uid=wrong," + ICU).id();
    undo();
    exchange();
    assertThat(east.directory.get(bob).conflicted()).isTrue();

    assertThat(undo()).allMatch(line -> line.startsWith("UNDONE"));

    assertThat(east.entry(BOB).id()).isEqualTo(bob);
    assertThat(east.values(BOB, "uid")).containsExactly("bob");
  }

  @Test
  void aLongChainOfNumbersTakesFewChanges() {
    int accounts = 1100;
    IntFunction<String> account = number -> "uid=u" + number + ",o=h";
    for (int at = 0; at < accounts; at++) {
      as(admin, person(account.apply(at)), unix(account.apply(at), 7001 + at));
    }
    begin();
    for (int at = 0; at < accounts; at++) {
      as(job, modify(account.apply(at), "replace: uidNumber|uidNumber: " + (7000 + at)));
    }
    int changes = east.core.journal().size();

    assertThat(undo()).hasSize(accounts).allMatch(line -> line.startsWith("UNDONE"));

    assertThat(east.core.journal()).hasSize(changes + 3);
    assertThat(east.values(account.apply(0), "uidNumber")).containsExactly("7001");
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
