package dev.ratchet.reconcile.undo;

import static dev.ratchet.directory.write.fixture.WritableStore.ANN;
import static dev.ratchet.directory.write.fixture.WritableStore.delete;
import static dev.ratchet.directory.write.fixture.WritableStore.modify;
import static dev.ratchet.directory.write.fixture.WritableStore.person;
import static dev.ratchet.directory.write.fixture.WritableStore.unit;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.directory.request.ParsedWrite;
import dev.ratchet.directory.request.WriteOptions;
import dev.ratchet.schema.Dn;
import dev.ratchet.security.policy.Caller;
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
