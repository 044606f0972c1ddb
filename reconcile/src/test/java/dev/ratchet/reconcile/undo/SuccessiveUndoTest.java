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
import dev.ratchet.write.request.WriteOptions;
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
