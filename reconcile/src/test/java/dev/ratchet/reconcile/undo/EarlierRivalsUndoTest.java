package dev.ratchet.reconcile.undo;

import static dev.ratchet.write.fixture.WritableStore.ANN;
import static dev.ratchet.write.fixture.WritableStore.modify;
import static dev.ratchet.write.fixture.WritableStore.unit;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.model.Format;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Undos of a replace, before which two sites had written the attribute across a cut. */
class EarlierRivalsUndoTest extends UndoFixture {
  /** Each is a kind of edit and its values, such as {@code replace a b}. */
  private static String[] edits(String list) {
    return Stream.of(list.split(", "))
        .map(edit -> edit.split(" "))
        .map(words ->
            Stream.of(words)
                .skip(1)
                .map(value -> "|mail: " + value)
                .collect(Collectors.joining("", words[0] + ": mail", "")))
        .map(edit -> modify(ANN, edit))
        .toArray(String[]::new);
  }

  private void cut(String inEast, String laterInWest) {
    as(admin, edits("replace a b"));
    exchange();
    as(admin, edits(inEast));
    asAdminInWest(edits(laterInWest));
  }

  private void assertUndoLeaves(List<String> values) {
    begin();
    as(job, edits("replace wrong"));
    exchange();
    undo();
    assertThat(east.values(ANN, "mail")).containsExactlyInAnyOrderElementsOf(values);
    assertThat(undo()).isEmpty();
  }

  static Stream<Arguments> rivals() {
    List<String> all =
        List.of(
            "replace a",
            "replace a b c",
            "replace a b c, add d",
            "replace c",
            "delete b",
            "delete b, add e");
    return all.stream().flatMap(one -> all.stream().map(other -> Arguments.of(one, other)));
  }

  @ParameterizedTest
  @MethodSource("rivals")
  void whatTheyHadMergedToReturns(String inEast, String laterInWest) {
    cut(inEast, laterInWest);
    exchange();
    assertUndoLeaves(east.values(ANN, "mail"));
  }

  @ParameterizedTest
  @CsvSource({"'delete a, delete b', replace c, c", "replace a B, delete b, a"})
  void theLastOneDecidesWhateverTheJobHadSeen(String inEast, String inWest, String value) {
    cut(inEast, inWest);
    assertUndoLeaves(List.of(value));
  }

  @Test
  void aValueThatOneRespelledAndTheOtherDeletedStaysOut() {
    cut("replace a B", "delete b");
    exchange();
    assertUndoLeaves(List.of("a"));
  }

  private void replaceInWestAndDeleteInEast() {
    as(admin, edits("replace old"));
    exchange();
    asAdminInWest(edits("replace new"));
    as(admin, edits("delete old"));
  }

  @Test
  void anUnseenReplaceOutlivesADeleteThatTheJobHadSeen() {
    replaceInWestAndDeleteInEast();
    assertUndoLeaves(List.of("new"));
  }

  @Test
  void formatFiveDoesNotSayInWhichOrderTheyMerged() {
    east.core.format = Format.FIFTH;
    replaceInWestAndDeleteInEast();
    begin();
    as(job, edits("replace wrong"));
    exchange();

    assertThat(undo()).singleElement().asString().startsWith("PROBLEM " + ANN + ": left mail");
    assertThat(east.values(ANN, "mail")).containsExactly("wrong");
  }

  @Test
  void aChangeAfterTheHealStaysThoughTheJobHadNotSeenIt() {
    cut("replace a", "replace a b c");
    exchange();
    asAdminInWest(edits("delete b"));
    assertUndoLeaves(List.of("a", "c"));
  }

  @Test
  void aUrlStaysOutWhoseDeleteHadNotSeenItWrittenAgain() {
    String group = "cn=all,o=h";
    String kept = "ldap:///ou=one,o=h??one";
    String deleted = "ldap:///ou=two,o=h??one";
    String both = "|memberURL: " + kept + "|memberURL: " + deleted;
    // Older than their bases, they have the form of imported ones.
    as(admin, "dn: " + group + "|objectClass: groupOfURLs" + both);
    as(admin, unit("ou=one,o=h"), unit("ou=two,o=h"));
    exchange();
    as(admin, modify(group, "replace: memberURL" + both));
    asAdminInWest(modify(group, "delete: memberURL|memberURL: " + deleted));
    exchange();
    assertThat(east.values(group, "memberURL")).containsExactly(kept);
    begin();
    as(job, modify(group, "replace: memberURL|memberURL: ldap:///o=h"));
    undo();
    assertThat(east.values(group, "memberURL")).containsExactly(kept);
  }

  @Test
  void anUnseenEditStaysThoughBothSitesHadDeletedOneValue() {
    cut("delete b", "add c, delete b");
    assertUndoLeaves(List.of("a", "c"));
  }
}
