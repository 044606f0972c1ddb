package dev.ratchet.reconcile.undo;

import static dev.ratchet.write.fixture.WritableStore.ADMIN;
import static dev.ratchet.write.fixture.WritableStore.ANN;
import static dev.ratchet.write.fixture.WritableStore.BOB;
import static dev.ratchet.write.fixture.WritableStore.NURSES;
import static dev.ratchet.write.fixture.WritableStore.delete;
import static dev.ratchet.write.fixture.WritableStore.modify;
import static dev.ratchet.write.fixture.WritableStore.person;
import static dev.ratchet.write.fixture.WritableStore.rename;
import static dev.ratchet.write.fixture.WritableStore.unit;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.reconcile.api.Undoing;
import dev.ratchet.schema.Dn;
import dev.ratchet.security.policy.Caller;
import dev.ratchet.write.request.ParsedWrite;
import dev.ratchet.write.request.WriteOptions;
import java.util.ArrayList;
import java.util.List;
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
  void allThatTheJobWroteAfterItsAddIsTakenBack(boolean undeleted) {
    long id = addEve();
    as(job, modify(EVE, "add: mail|mail: first@h"));
    if (undeleted) {
      as(admin, delete(EVE));
      undeleteEve(admin, id);
    }
    as(admin, modify(EVE, "add: mail|mail: right@h|-|replace: nsAccountLock|nsAccountLock: TRUE"));
    as(job, modify(EVE, "replace: mail|mail: wrong@h|-|replace: nsAccountLock"));
    assertEveIsKeptWhole();
    assertThat(east.values(EVE, "mail")).containsExactly("right@h");
    assertThat(east.values(EVE, "nsAccountLock")).containsExactly("TRUE");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void itGetsBackTheNameThatItWasAddedWith(boolean undeleted) {
    long id = addEve();
    as(admin, undeleted ? delete(EVE) : modify(EVE, "replace: sn|sn: Adams"));
    if (undeleted) {
      undeleteEve(admin, id);
    }
    as(job, rename(EVE, "uid=wrong", null));

    assertEveIsKeptWhole();
    assertThat(east.values(EVE, "uid")).containsExactly("eve");
  }

  @Test
  void whatTheAddOfAKeptGroupNamesStaysToo() {
    String ward = "cn=ward,o=h";
    addEve();
    as(job, "dn: " + ward + "|objectClass: groupOfNames|member: " + EVE);
    as(admin, modify(ward, "add: description|description: ours"));
    as(job, modify(ward, "replace: member|member: " + BOB));

    assertEveIsKeptWhole();
    assertThat(east.values(ward, "member")).containsExactly(EVE);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "groupOfURLs|memberURL: ldap:///uid=eve,o=h??sub",
        "groupOfUniqueNames|uniqueMember: uid=eve,o=h#'01'B",
        "posixGroup|gidNumber: 7000|memberUid: eve"
      })
  void itStaysIfAnyValueHasNamedItUnderAFormerName(String group) {
    addEve();
    as(admin, "dn: " + UNIX + "|objectClass: " + group);
    as(job, rename(EVE, "uid=wrong", null));

    assertEveIsKeptWhole();
  }

  @Test
  void itComesBackIfItGetsAPosixGroupJustBeforeItsDelete() {
    as(admin, "dn: " + UNIX + "|objectClass: posixGroup|gidNumber: 7000");
    addEve();
    List<Undoing.Line> lines = new ArrayList<>();

    start(
        false,
        false,
        line -> {
          if (line.text().startsWith("Planned") && east.values(UNIX, "memberUid").isEmpty()) {
            as(admin, modify(UNIX, "add: memberUid|memberUid: eve"));
          }
          lines.add(line);
        });

    assertThat(lines).noneMatch(line -> line.kind() == Undoing.Kind.PROBLEM);
    assertEveIsKeptWhole();
  }

  @Test
  void itGoesOnceTheChangeThatKeptItIsUndoneToo() {
    addEve();
    as(admin, modify(NURSES, "add: member|member: " + EVE));
    assertEveIsKeptWhole();

    undone = ADMIN;

    assertThat(undo()).contains("UNDONE " + EVE + ": deleted");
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

  @ParameterizedTest
  @ValueSource(ints = {1, 10_001})
  void itStaysIfSomeonesReplaceListsTheMemberUidThatTheJobGaveIt(int others) {
    as(admin, "dn: " + UNIX + "|objectClass: posixGroup|gidNumber: 7000");
    as(job, person(EVE), modify(UNIX, "add: memberUid|memberUid: eve"));
    as(admin, modify(UNIX, "replace: memberUid|memberUid: eve" + many("|memberUid: u%d", others)));
    assertThat(undo()).anyMatch(line -> line.startsWith("LEFT " + EVE + ": kept the entry"));
  }

  @Test
  void itStaysIfAListOfMembersThatWasTooLongToKeepHasIt() {
    as(job, person(EVE), person("uid=fay,o=h"), modify(NURSES, "add: member|member: " + EVE));
    as(admin, modify(NURSES, "replace: member|member: " + EVE + many("|member: cn=%d", 10_001)));
    assertThat(undo())
        .filteredOn(line -> line.endsWith(": deleted"))
        .containsExactly("UNDONE uid=fay,o=h: deleted");
  }

  @Test
  void itStaysIfSomeoneHasGivenItsMembershipAnEnd() {
    as(job, person(EVE), modify(NURSES, "add: member|member: " + EVE));
    as(admin, modify(NURSES, "add: ratchetMemberEnd|ratchetMemberEnd: 20990101000000Z " + EVE));
    assertThat(undo()).anyMatch(line -> line.startsWith("LEFT " + EVE + ": kept the entry"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void theJobsPasswordAndKeyNeverWorkAgain(boolean isKept) {
    as(job, person(EVE) + "|objectClass: ldapPublicKey|sshPublicKey: jobs");
    long id = east.entry(EVE).id();
    if (isKept) {
      as(admin, modify(EVE, "add: sshPublicKey|sshPublicKey: own"));
    }
    assertThat(undo()).noneMatch(line -> line.startsWith("PROBLEM"));
    if (!isKept) {
      undeleteEve(admin, id);
    }
    assertThat(signsIn(EVE, "pw")).isFalse();
    assertThat(east.values(EVE, "sshPublicKey")).isEqualTo(isKept ? List.of("own") : List.of());
  }
}
