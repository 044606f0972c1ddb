package dev.ratchet.reconcile.undo;

import static dev.ratchet.write.fixture.WritableStore.ANN;
import static dev.ratchet.write.fixture.WritableStore.BOB;
import static dev.ratchet.write.fixture.WritableStore.delete;
import static dev.ratchet.write.fixture.WritableStore.modify;
import static dev.ratchet.write.fixture.WritableStore.person;
import static dev.ratchet.write.fixture.WritableStore.rename;
import static dev.ratchet.write.fixture.WritableStore.unit;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.schema.Dn;
import dev.ratchet.security.policy.Caller;
import dev.ratchet.write.request.ParsedWrite;
import dev.ratchet.write.request.WriteOptions;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Whether an entry that the job has added stays, and with which values. */
class AddedEntryUndoTest extends UndoFixture {
  private static final String EVE = "uid=eve,o=h";
  private static final String UNIX = "cn=unix,o=h";

  private long addEve() {
    as(job, person(EVE) + "|title: nurse");
    return east.entry(EVE).id();
  }

  private void undeleteEve(Caller caller, long id) {
    passOnBoth(1000);
    var undelete = new ParsedWrite.Undelete(Dn.of(EVE), id, Map.of(), true);
    assertThat(security.write(caller, undelete, WriteOptions.NONE).join().saved()).isTrue();
  }

  private void assertEveIsKeptWhole() {
    assertThat(undo())
        .noneMatch(line -> line.startsWith("PROBLEM"))
        .anyMatch(line -> line.startsWith("LEFT " + EVE + ": kept the entry"));
    assertThat(east.values(EVE, "title")).containsExactly("nurse");
    assertThat(signsIn(EVE, "pw")).isFalse();
    assertThat(undo()).allMatch(line -> line.startsWith("LEFT"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"admin", "job", "undo"})
  void itStaysWholeIfSomeoneElseHasUndeletedIt(String deleter) {
    long id = addEve();
    if (deleter.equals("undo")) {
      undo();
    } else {
      as(deleter.equals("job") ? job : admin, delete(EVE));
    }
    undeleteEve(admin, id);
    assertEveIsKeptWhole();
  }

  @Test
  void itComesBackWholeIfTheJobHasDeletedItAfterThat() {
    long id = addEve();
    as(admin, delete(EVE));
    undeleteEve(admin, id);
    as(job, delete(EVE));
    assertEveIsKeptWhole();
  }

  @Test
  void itGoesIfOnlyTheJobHasUndeletedIt() {
    long id = addEve();
    as(admin, delete(EVE));
    undeleteEve(job, id);
    assertThat(undo()).containsExactly("UNDONE " + EVE + ": deleted");
  }

  @Test
  void itStaysWholeIfSomeoneElseHasChangedItAfterThat() {
    long id = addEve();
    as(admin, delete(EVE));
    undeleteEve(job, id);
    as(admin, modify(EVE, "replace: sn|sn: Adams"));
    assertEveIsKeptWhole();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void whatTheJobWroteAfterSomeoneElseIsTakenBack(boolean undeleted) {
    long id = addEve();
    as(job, modify(EVE, "add: mail|mail: first@h"));
    if (undeleted) {
      as(admin, delete(EVE));
      undeleteEve(admin, id);
    }
    as(admin, modify(EVE, "add: mail|mail: right@h|-|replace: nsAccountLock|nsAccountLock: TRUE"));
    as(job, modify(EVE, "replace: mail|mail: wrong@h|-|replace: nsAccountLock"));
    assertEveIsKeptWhole();
    assertThat(east.values(EVE, "mail")).containsExactlyInAnyOrder("first@h", "right@h");
    assertThat(east.values(EVE, "nsAccountLock")).containsExactly("TRUE");
  }

  @Test
  void anUndeletedOneGetsBackTheNameThatItCameBackWith() {
    as(job, person("uid=first,o=h") + "|title: nurse", rename("uid=first,o=h", "uid=eve", null));
    long id = east.entry(EVE).id();
    as(admin, delete(EVE));
    undeleteEve(admin, id);
    as(job, rename(EVE, "uid=wrong", null));
    assertEveIsKeptWhole();
    assertThat(east.values(EVE, "uid")).containsExactly("eve");
  }

  @Test
  void oneThatWasOnlyChangedKeepsItsLastName() {
    as(job, person("uid=first,o=h") + "|title: nurse");
    as(admin, modify("uid=first,o=h", "replace: sn|sn: Adams"));
    as(job, rename("uid=first,o=h", "uid=eve", null));
    assertEveIsKeptWhole();
    assertThat(east.values(EVE, "uid")).containsExactly("eve");
  }

  @Test
  void anAddedGroupGetsBackTheMembersThatSomeoneElseLeftItWith() {
    String ward = "cn=ward,o=h";
    as(job, "dn: " + ward + "|objectClass: groupOfNames|member: " + ANN);
    as(admin, modify(ward, "add: member|member: " + BOB));
    as(job, modify(ward, "replace: member|member: " + JOB));
    assertThat(undo()).noneMatch(line -> line.startsWith("PROBLEM"));
    assertThat(undo()).allMatch(line -> line.startsWith("LEFT"));
    assertThat(east.values(ward, "member")).containsExactlyInAnyOrder(ANN, BOB);
  }

  @Test
  void aMemberUidThatAReplaceHasOnlyKeptIsNoUse() {
    as(admin, "dn: " + UNIX + "|objectClass: posixGroup|gidNumber: 7000|memberUid: ann");
    long id = east.entry(ANN).id();
    begin();
    as(job, delete(ANN), person(ANN));
    addEve();
    as(admin, modify(UNIX, "replace: memberUid|memberUid: ann|memberUid: eve"));
    assertEveIsKeptWhole();
    assertThat(east.entry(ANN).id()).isEqualTo(id);
  }

  @Test
  void aUnitStaysThatSomeoneElseHasMadeTheScopeOfARole() {
    String ward = "ou=ward,o=h";
    as(job, unit(ward));
    as(
        admin,
        "dn: cn=desk,cn=config|objectClass: ratchetAccessRule|ratchetRole: help-desk|ratchetScope: "
            + ward);
    assertThat(undo()).singleElement().asString().startsWith("LEFT " + ward + ": kept the entry");
  }
}
