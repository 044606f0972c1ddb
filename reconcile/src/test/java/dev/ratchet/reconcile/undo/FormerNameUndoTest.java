package dev.ratchet.reconcile.undo;

import static dev.ratchet.write.fixture.WritableStore.BOB;
import static dev.ratchet.write.fixture.WritableStore.modify;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Undos of edits to values that are stored under their attribute's former first name. */
class FormerNameUndoTest extends UndoFixture {
  private static final String TYPE =
      "replace: attributeTypes|attributeTypes: ( 1.3.6.1.4.1.32473.1 NAME %s EQUALITY caseIgnoreMatch SYNTAX 1.3.6.1.4.1.1466.115.121.1.15 )";

  @ParameterizedTest
  @ValueSource(
      strings = {
        "delete: tag|tag: one|-|add: tag|tag: ONE",
        "replace: tag|tag: ONE|tag: two",
        "delete: tag|tag: one",
        "delete: tag|tag: one|-|add: tag|tag: one|tag: three"
      })
  void theOldValuesComeBack(String edit) {
    as(
        admin,
        modify("cn=schema", TYPE.formatted("'badge'")),
        modify(BOB, "add: objectClass|objectClass: extensibleObject"),
        modify(BOB, "add: badge|badge: one|badge: two"),
        modify("cn=schema", TYPE.formatted("( 'tag' 'badge' )")));
    begin();
    as(job, modify(BOB, edit));
    assertThat(undo()).hasSize(1);
    assertThat(east.values(BOB, "tag")).containsExactlyInAnyOrder("one", "two");
  }
}
