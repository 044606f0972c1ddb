package dev.ratchet.reconcile.undo;

import static dev.ratchet.write.fixture.WritableStore.ADMIN;
import static dev.ratchet.write.fixture.WritableStore.ANN;
import static dev.ratchet.write.fixture.WritableStore.BOB;
import static dev.ratchet.write.fixture.WritableStore.NURSES;
import static dev.ratchet.write.fixture.WritableStore.delete;
import static dev.ratchet.write.fixture.WritableStore.modify;
import static dev.ratchet.write.fixture.WritableStore.person;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.model.Format;
import dev.ratchet.schema.Times;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An undo and memberships that end. */
class EndUndoTest extends UndoFixture {
  private String nurseForAnHour(String dn) {
    return modify(
        NURSES,
        "add: member|member: %1$s|-|add: ratchetMemberEnd|ratchetMemberEnd: %2$s %1$s"
            .formatted(dn, Times.text(east.core.timeMillis() + 3_600_000)));
  }

  @Test
  void anEndThatHasYetToArriveOutlivesTheUndoOfTheGroupsFirst() {
    as(job, nurseForAnHour(JOB));
    exchange();
    save(west, nurseForAnHour(BOB));
    assertThat(undo()).hasSize(1);
    exchange();
    passOnBoth(7_200_000);
    assertThat(east.values(NURSES, "member")).doesNotContain(BOB, JOB);
  }

  @Test
  void aMemberWhoseEndHasPassedSinceIsNotPutBack() {
    as(admin, nurseForAnHour(BOB));
    as(job, modify(NURSES, "delete: member|member: " + BOB));
    passOnBoth(7_200_000);
    assertThat(undo())
        .singleElement()
        .asString()
        .contains("left out " + BOB + ", whose time is up");
    assertThat(east.values(NURSES, "ratchetMemberEnd")).isEmpty();
    assertThat(east.values(NURSES, "member")).doesNotContain(BOB);
  }

  @Test
  void aRemovedMemberReturnsWithItsEnd() {
    as(admin, nurseForAnHour(BOB));
    List<String> ends = east.values(NURSES, "ratchetMemberEnd");
    as(job, modify(NURSES, "delete: member|member: " + BOB));
    assertThat(undo()).hasSize(1);
    assertThat(east.values(NURSES, "ratchetMemberEnd")).isEqualTo(ends);
    assertThat(undo()).isEmpty();
    passOnBoth(7_200_000);
    assertThat(east.values(NURSES, "member")).doesNotContain(BOB);
  }

  private void letTwoHoursPass() throws InterruptedException {
    passOnBoth(7_200_000);
    while (!east.values(NURSES, "ratchetMemberEnd").isEmpty()) {
      Thread.sleep(5);
    }
  }

  private String endIn(int minutes, String dn) {
    return modify(
        NURSES,
        "add: ratchetMemberEnd|ratchetMemberEnd: %s %s"
            .formatted(Times.text(east.core.timeMillis() + minutes * 60_000L), dn));
  }

  @Test
  void aMemberThatTheJobsEndHasTakenOutReturns() throws InterruptedException {
    as(job, endIn(60, ANN), nurseForAnHour(BOB));
    letTwoHoursPass();

    assertThat(undo()).singleElement().asString().startsWith("UNDONE");

    passOnBoth(7_200_000);
    exchange();
    assertThat(west.values(NURSES, "member")).containsExactly(ANN);
    assertThat(undo()).isEmpty();
  }

  @Test
  void itReturnsWithTheLaterEndThatItHad() throws InterruptedException {
    as(admin, endIn(600, ANN));
    List<String> ends = east.values(NURSES, "ratchetMemberEnd");
    begin();
    as(job, endIn(60, ANN));
    letTwoHoursPass();

    undo();

    assertThat(east.values(NURSES, "member")).containsExactly(ANN);
    assertThat(east.values(NURSES, "ratchetMemberEnd")).isEqualTo(ends);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void itStaysOutIfItsOwnEndHasComeToo(boolean isExtended) throws InterruptedException {
    as(admin, endIn(30, ANN));
    String same =
        modify(
            NURSES,
            "add: member|member: %s|-|add: ratchetMemberEnd|ratchetMemberEnd: %s"
                .formatted(ANN, east.values(NURSES, "ratchetMemberEnd").getFirst()));
    begin();
    as(job, nurseForAnHour(BOB));
    if (isExtended) {
      as(job, endIn(60, ANN));
    } else {
      as(job, modify(NURSES, "delete: member|member: " + ANN), same);
    }
    letTwoHoursPass();

    assertThat(undo()).noneMatch(line -> line.startsWith("PROBLEM"));

    assertThat(east.values(NURSES, "member")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {Format.FIFTH, Format.SIXTH})
  void orIfSomeoneHasSinceReplacedTheMembers(int format) throws InterruptedException {
    east.core.format = format;
    as(job, endIn(60, ANN));
    letTwoHoursPass();
    as(admin, modify(NURSES, "replace: member|member: " + BOB));

    undo();

    assertThat(east.values(NURSES, "member")).containsExactly(BOB);
  }

  @Test
  void orIfItWasOlderThanItsEntry() throws InterruptedException {
    String eve = "uid=eve,o=h";
    as(admin, modify(NURSES, "add: member|member: " + eve), person(eve));
    begin();
    as(job, endIn(60, eve));
    letTwoHoursPass();

    assertThat(undo()).singleElement().asString().startsWith("LEFT");

    assertThat(east.values(NURSES, "member")).containsExactly(ANN);
  }

  @Test
  void aRenewalIsTakenBack() throws InterruptedException {
    as(admin, nurseForAnHour(BOB));
    letTwoHoursPass();
    as(job, nurseForAnHour(BOB));
    assertThat(undo()).hasSize(1);
    assertThat(east.values(NURSES, "member")).doesNotContain(BOB);
    assertThat(undo()).isEmpty();
  }

  /** A server leaves the announcement of another's end to that one for half a second. */
  @Test
  void soIsOneThatCameBeforeTheEndWasAnnounced() {
    millisBetweenWrites = 0;
    passOnBoth(1000 - east.core.timeMillis() % 1000);
    asAdminInWest(nurseForAnHour(BOB));
    exchange();
    passOnBoth(3_600_100);
    assertThat(east.values(NURSES, "member")).doesNotContain(BOB);
    as(job, nurseForAnHour(BOB));
    assertThat(undo()).hasSize(1);
    assertThat(east.values(NURSES, "member")).doesNotContain(BOB);
    assertThat(undo()).isEmpty();
  }

  @Test
  void anEndThatHasYetToBeAnnouncedIsListed() {
    millisBetweenWrites = 0;
    passOnBoth(1000 - east.core.timeMillis() % 1000);
    asAdminInWest(endIn(60, ANN), nurseForAnHour(BOB));
    exchange();
    undone = ADMIN;
    // The run begins a second later.
    passOnBoth(3_599_100);

    assertThat(run(true, false))
        .filteredOn(line -> line.startsWith("PROBLEM"))
        .singleElement()
        .asString()
        .contains(ANN + ", whose end has just come");
  }

  @Test
  void aDeletedMemberKeepsItsEnd() {
    as(job, nurseForAnHour(BOB));
    as(admin, delete(BOB));
    assertThat(undo()).singleElement().asString().contains("kept the end");
    assertThat(east.values(NURSES, "ratchetMemberEnd")).hasSize(1);
  }

  @Test
  void anExtensionOfOneMembersEndSaysNothingOfAnothers() {
    String end = "%s: ratchetMemberEnd|ratchetMemberEnd: %d0101000000Z %s";
    as(admin, modify(NURSES, end.formatted("add", 2090, ANN)));
    begin();
    as(
        job,
        modify(NURSES, end.formatted("delete", 2090, ANN)),
        modify(NURSES, "add: member|member: " + BOB + "|-|" + end.formatted("add", 2091, BOB)));
    as(
        admin,
        modify(
            NURSES, end.formatted("delete", 2091, BOB) + "|-|" + end.formatted("add", 2092, BOB)));
    undo();
    assertThat(east.values(NURSES, "ratchetMemberEnd")).anyMatch(value -> value.startsWith("2090"));
  }
}
