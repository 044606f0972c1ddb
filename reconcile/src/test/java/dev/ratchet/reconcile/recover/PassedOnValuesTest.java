package dev.ratchet.reconcile.recover;

import static dev.ratchet.write.fixture.WritableStore.ANN;
import static dev.ratchet.write.fixture.WritableStore.BOB;
import static dev.ratchet.write.fixture.WritableStore.CAT;
import static dev.ratchet.write.fixture.WritableStore.delete;
import static dev.ratchet.write.fixture.WritableStore.modify;
import static dev.ratchet.write.fixture.WritableStore.person;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.write.fixture.WritableStore;
import java.util.List;
import java.util.function.BinaryOperator;
import org.junit.jupiter.api.Test;

/** Recoveries of values that have passed to other entries since the backup. */
class PassedOnValuesTest extends RecoveryFixture {
  private static String mail(String dn, String name) {
    return modify(dn, "replace: mail|mail: %1$s@h|-|replace: title|title: %1$s".formatted(name));
  }

  private void backUpUniqueMail() throws Exception {
    save(
        east,
        "dn: cn=unique,cn=config|objectClass: ratchetUniqueRule|ratchetAttribute: mail",
        mail(ANN, "ann"),
        mail(BOB, "bob"));
    backUp();
  }

  @Test
  void swappedUniqueValuesGoBack() throws Exception {
    backUpUniqueMail();
    save(east, mail(ANN, "spare"), mail(BOB, "ann"), mail(ANN, "bob"));
    assertThat(recover(ANN, BOB)).hasSize(2).allMatch(line -> line.endsWith(": set mail, title"));
    assertThat(east.values(ANN, "mail")).containsExactly("ann@h");
    assertThat(east.values(BOB, "mail")).containsExactly("bob@h");
    assertThat(recover(ANN, BOB)).isEmpty();
  }

  @Test
  void aChainThatEndsAtAnOutsiderHoldsUpNothingElseAndLosesNothing() throws Exception {
    backUpUniqueMail();
    save(east, mail(ANN, "spare"), mail(BOB, "ann"), mail(CAT, "bob"));
    assertThat(recover(ANN, BOB))
        .containsExactlyInAnyOrder(
            ANN + ": set title ! mail ann@h is taken", BOB + ": set title ! mail bob@h is taken");
    assertThat(east.values(BOB, "mail")).containsExactly("ann@h");
  }

  @Test
  void aDeletedEntryComesBackOnlyIfItsValueIsFreed() throws Exception {
    backUpUniqueMail();
    save(east, delete(ANN), mail(BOB, "ann"));
    assertThat(recover(ANN)).containsExactly(ANN + ": ! mail ann@h is taken");
    assertThat(recover(ANN, BOB)).hasSize(2).noneMatch(line -> line.contains("!"));
    assertThat(east.values(ANN, "mail")).containsExactly("ann@h");
  }

  @Test
  void soDoesOneThatWasDeletedWithAValueWhichTheBackupLacks() throws Exception {
    backUpUniqueMail();
    save(east, mail(ANN, "ward"), delete(ANN), mail(BOB, "ward"));

    assertThat(recover(ANN)).containsExactly(ANN + ": undeleted, and set mail, title");

    assertThat(east.values(ANN, "mail")).containsExactly("ann@h");
    assertThat(east.values(BOB, "mail")).containsExactly("ward@h");
  }

  @Test
  void andOneThatHadTakenAnothersUid() throws Exception {
    save(east, "dn: cn=unique,cn=config|objectClass: ratchetUniqueRule|ratchetAttribute: uid");
    backUp();
    save(east, delete(BOB), WritableStore.rename(ANN, "uid=bob", null), delete(BOB), person(BOB));

    assertThat(recover(ANN)).containsExactly(ANN + ": undeleted, and set uid");

    assertThat(east.values(ANN, "uid")).containsExactly("ann");
  }

  @Test
  void swappedValuesThatTheClassRequiresGoBackToo() throws Exception {
    BinaryOperator<String> surname = (dn, name) -> modify(dn, "replace: sn|sn: " + name);
    save(
        east,
        surname.apply(ANN, "Adams"),
        surname.apply(BOB, "Brown"),
        "dn: cn=unique,cn=config|objectClass: ratchetUniqueRule|ratchetAttribute: sn");
    backUp();
    save(
        east,
        surname.apply(ANN, "Spare"),
        surname.apply(BOB, "Adams"),
        surname.apply(ANN, "Brown"));

    assertThat(recover(ANN, BOB)).containsExactly(ANN + ": set sn", BOB + ": set sn");

    assertThat(east.values(ANN, "sn")).containsExactly("Adams");
    assertThat(east.values(BOB, "sn")).containsExactly("Brown");
  }

  @Test
  void anAccountAndItsPrivateGroupComeBackAloneOrTogether() throws Exception {
    String group = "cn=ann,o=h";
    save(
        east,
        "dn: cn=unique,cn=config|objectClass: ratchetUniqueRule|ratchetAttribute: sAMAccountName",
        "dn: " + group + "|objectClass: posixGroup|gidNumber: 5");
    backUp();

    for (List<String> deleted : List.of(List.of(ANN), List.of(group), List.of(ANN, group))) {
      deleted.forEach(dn -> save(east, delete(dn)));
      assertThat(recover(ANN, group)).hasSameSizeAs(deleted).noneMatch(line -> line.contains("!"));
    }
  }

  @Test
  void aLeaversPosixGroupDoesNotGoToANamesake() throws Exception {
    String wheel = "cn=wheel,o=h";
    save(
        east,
        "dn: " + wheel + "|objectClass: posixGroup|gidNumber: 10|memberUid: ann|memberUid: bob");
    backUp();
    save(east, modify(wheel, "delete: memberUid"), delete(BOB), person(BOB));
    assertThat(recover(wheel)).singleElement().asString().contains("left out 1 of memberUid");
    assertThat(east.values(wheel, "memberUid")).containsExactly("ann");
  }
}
