package dev.ratchet.reconcile.undo;

import static dev.ratchet.write.fixture.WritableStore.ADMIN;
import static dev.ratchet.write.fixture.WritableStore.ANN;
import static dev.ratchet.write.fixture.WritableStore.BOB;
import static dev.ratchet.write.fixture.WritableStore.CAT;
import static dev.ratchet.write.fixture.WritableStore.NURSES;
import static dev.ratchet.write.fixture.WritableStore.modify;
import static dev.ratchet.write.fixture.WritableStore.person;
import static org.assertj.core.api.Assertions.assertThat;

import com.unboundid.ldap.sdk.Filter;
import dev.ratchet.model.Format;
import dev.ratchet.write.fixture.WritableStore;
import dev.ratchet.write.request.WriteOptions;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Undos that follow the undo of a conditional write, whose edits have low versions. */
class SuccessiveUndoTest extends UndoFixture {
  private static final String OPERATOR = "operator:kim@desk";

  private String dn = "";
  private String attribute = "";

  static Stream<Arguments> values() {
    return Stream.of(
        Arguments.of(NURSES, "member", BOB),
        Arguments.of(ANN, "manager", CAT),
        Arguments.of(ANN, "title", "nurse"),
        Arguments.of(ANN, "nsAccountLock", "TRUE"));
  }

  private String edit(String kind, String value) {
    return modify(dn, "%1$s: %2$s|%2$s: %3$s".formatted(kind, attribute, value));
  }

  private void undoAConditionalRemoval(String entry, String name, String value) throws Exception {
    dn = entry;
    attribute = name;
    as(admin, edit("add", value));
    begin();
    passOnBoth(1000);
    WriteOptions conditional =
        WriteOptions.NONE.asserting(Filter.createEqualityFilter(name, value)).needingOwner();
    assertThat(security.write(job, east.parse(edit("delete", value)), conditional).join().saved())
        .isTrue();
    undo();
    assertThat(east.values(dn, attribute)).contains(value);
  }

  @ParameterizedTest
  @MethodSource("values")
  void anotherAuthorsRemovalIsUndoneToo(String entry, String name, String value) throws Exception {
    undoAConditionalRemoval(entry, name, value);
    assertThat(undo()).isEmpty();
    as(admin, edit("delete", value));
    undone = ADMIN;
    assertThat(undo()).singleElement().asString().startsWith("UNDONE");
    assertThat(east.values(dn, attribute)).contains(value);
  }

  @ParameterizedTest
  @MethodSource("values")
  void theUndoCanBeUndoneAndThatCountsForTheNext(String entry, String name, String value)
      throws Exception {
    undoAConditionalRemoval(entry, name, value);
    undone = OPERATOR;
    assertThat(run(false, true)).singleElement().asString().startsWith("UNDONE");
    assertThat(east.values(dn, attribute)).doesNotContain(value);
    as(admin, edit("add", value));
    undone = ADMIN;
    run(false, true);
    assertThat(east.values(dn, attribute)).doesNotContain(value);
  }

  @Test
  void anAccountThatTwoAuthorsEnabledIsDisabledAgain() throws Exception {
    as(
        admin,
        modify(
            BOB,
            "add: objectClass|objectClass: extensibleObject|-|replace: userAccountControl|userAccountControl: 514"));
    begin();
    passOnBoth(1000);
    String swap =
        modify(
            BOB,
            "delete: userAccountControl|userAccountControl: 514|-|add: userAccountControl|userAccountControl: 512");
    assertThat(
            security.write(job, east.parse(swap), WriteOptions.NONE.needingOwner()).join().saved())
        .isTrue();
    undo();
    as(admin, modify(BOB, "replace: userAccountControl|userAccountControl: 66048"));
    assertThat(signsIn(BOB, "pw")).isTrue();
    undone = ADMIN;
    undo();
    assertThat(signsIn(BOB, "pw")).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aValueThatGaveWayToAnAddedEntryReturnsAfterAnUndoneUndo(boolean replaces) {
    String eve = "uid=eve,o=h";
    dn = ANN;
    attribute = "manager";
    as(admin, edit("replace", BOB));
    begin();
    as(job, person(eve), edit(replaces ? "replace" : "add", eve));
    if (!replaces) {
      as(job, edit("delete", BOB));
    }
    undo();
    undone = OPERATOR;
    undo();
    assertThat(east.values(dn, attribute)).containsExactly(eve);
    undone = JOB;
    assertThat(undo()).noneMatch(line -> line.startsWith("PROBLEM"));
    assertThat(east.values(dn, attribute)).containsExactly(BOB);
    assertThat(undo()).allMatch(line -> line.startsWith("LEFT"));
    assertThat(east.values(dn, attribute)).containsExactly(BOB);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void soDoesAMember(boolean isAdded) {
    String eve = "uid=eve,o=h";
    as(isAdded ? job : admin, person(eve));
    as(
        job,
        modify(NURSES, "add: member|member: " + eve),
        modify(NURSES, "delete: member|member: " + ANN));
    undo();
    undone = OPERATOR;
    undo();
    assertThat(east.values(NURSES, "member")).containsExactly(eve);

    undone = JOB;

    assertThat(undo()).noneMatch(line -> line.startsWith("PROBLEM"));
    assertThat(east.values(NURSES, "member")).containsExactly(ANN);
  }

  @ParameterizedTest
  @ValueSource(ints = {Format.FIFTH, Format.SIXTH})
  void aReplaceThatHasBeenUndoneKeepsNoKeyOut(int format) {
    east.core.format = format;
    dn = ANN;
    attribute = "sshPublicKey";
    as(
        admin,
        modify(ANN, "add: objectClass|objectClass: ldapPublicKey"),
        edit("add", "one"),
        edit("add", "two"));
    begin();
    String early = since;
    as(job, edit("delete", "two"));
    begin();
    as(job, edit("replace", "wrong"));
    undo();

    until = since;
    since = early;

    assertThat(undo()).allMatch(line -> line.startsWith("UNDONE"));
    assertThat(east.values(ANN, attribute)).containsExactlyInAnyOrder("one", "two");
  }

  @Test
  void aChangeStaysVoidThoughItsUndoHadNothingToWrite() {
    as(job, modify(ANN, "replace: sn|sn: Bad"));
    as(admin, modify(ANN, "replace: sn|sn: Worse"));
    assertThat(undo()).allMatch(line -> line.startsWith("LEFT"));

    undone = ADMIN;
    undo();

    assertThat(east.values(ANN, "sn")).containsExactly("One");
  }

  @Test
  void aValueGoesOnceTheMoveThatKeptItAsANameIsUndone() {
    as(job, WritableStore.rename(BOB, "uid=wrong", null));
    as(admin, WritableStore.rename("uid=wrong," + ICU, "uid=wrong", "o=h"));
    undo();

    undone = ADMIN;
    undo();

    assertThat(east.values(BOB, "uid")).containsExactly("bob");
  }

  private static String[] swap(String one, String other) {
    String spare = "uid=spare," + ICU;
    return new String[] {
      WritableStore.rename(one, "uid=spare", null),
      WritableStore.rename(other, one.split(",", 2)[0], null),
      WritableStore.rename(spare, other.split(",", 2)[0], null)
    };
  }

  private void assertBothGoBackThoughTheOlderIsUndoneFirst(List<String> before) {
    assertThat(undo()).anyMatch(line -> line.startsWith("PROBLEM"));
    undone = ADMIN;

    assertThat(undo()).noneMatch(line -> line.startsWith("PROBLEM"));

    assertThat(shown(east)).isEqualTo(before);
  }

  @Test
  void namesThatTwoJobsPassedOnGoBackTogether() {
    String dee = "uid=dee," + ICU;
    as(admin, person(dee));
    begin();
    List<String> before = shown(east);
    as(job, swap(ANN, BOB));
    as(admin, swap(BOB, dee));

    assertBothGoBackThoughTheOlderIsUndoneFirst(before);
  }

  @Test
  void aUnitThatOneJobDeletedReturnsWithWhatTheNextMovedToItsNamesake() {
    String ward = "ou=ward,o=h";
    as(admin, WritableStore.unit(ward), person("uid=dee," + ward));
    as(admin, modify(ANN, "add: manager|manager: " + ward));
    begin();
    List<String> before = shown(east);
    as(job, WritableStore.rename("uid=dee," + ward, "uid=dee", "o=h"), WritableStore.delete(ward));
    as(admin, WritableStore.unit(ward), WritableStore.rename("uid=dee,o=h", "uid=dee", ward));

    assertBothGoBackThoughTheOlderIsUndoneFirst(before);
  }

  @Test
  void whatAnEarlierUndoLeftIsNoProblemOfAnUnrelatedOne() {
    as(job, WritableStore.rename(BOB, "uid=wrong", null));
    as(admin, person(BOB));
    assertThat(undo()).anyMatch(line -> line.startsWith("PROBLEM"));
    begin();
    as(job, WritableStore.rename(ANN, "uid=other", null));

    assertThat(undo()).allMatch(line -> line.startsWith("UNDONE " + ANN));
  }

  @Test
  void whatTheAuthorWritesAfterItsUndoCounts() {
    as(job, modify(ANN, "replace: sn|sn: Bad"));
    undo();
    as(job, modify(ANN, "replace: sn|sn: Good"));
    as(admin, modify(ANN, "replace: sn|sn: Worse"));

    undone = ADMIN;
    undo();

    assertThat(east.values(ANN, "sn")).containsExactly("Good");
  }

  @Test
  void aPartOfAnUndoCannotBeUndone() {
    as(
        job,
        modify(ANN, "replace: sn|sn: Bad"),
        modify(ANN, "add: nsAccountLock|nsAccountLock: TRUE"));
    undo();
    String early = since;
    begin();
    String late = since;
    since = early;
    run(false, true);

    undone = OPERATOR;
    since = late;

    assertThat(undo())
        .singleElement()
        .asString()
        .startsWith("PROBLEM : An undo can be taken back only whole");
  }

  @Test
  void aRemovalByHandAfterAnUndoStillCounts() {
    String eve = "uid=eve,o=h";
    dn = ANN;
    attribute = "manager";
    as(admin, edit("replace", BOB));
    begin();
    as(job, person(eve), edit("replace", eve));
    undo();
    as(admin, edit("delete", BOB));
    undo();
    assertThat(east.values(dn, attribute)).isEmpty();
  }
}
