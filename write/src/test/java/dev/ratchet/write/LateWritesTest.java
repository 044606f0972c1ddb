package dev.ratchet.write;

import static dev.ratchet.write.fixture.WritableStore.ANN;
import static dev.ratchet.write.fixture.WritableStore.BOB;
import static dev.ratchet.write.fixture.WritableStore.CAT;
import static dev.ratchet.write.fixture.WritableStore.NURSES;
import static dev.ratchet.write.fixture.WritableStore.delete;
import static dev.ratchet.write.fixture.WritableStore.modify;
import static dev.ratchet.write.fixture.WritableStore.person;
import static dev.ratchet.write.fixture.WritableStore.rename;
import static org.assertj.core.api.Assertions.assertThat;

import com.unboundid.ldap.sdk.ResultCode;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Which changes are rivals of a write that was sent before a stall, and gets its stamp after it.
 */
class LateWritesTest extends StallingServer {
  @Test
  void oneThatAnotherServersWriteHasOvertakenIsRefused() {
    there.core.pass(STALL_MILLIS / 2);
    there.save(
        modify(ANN, "replace: title|title: newer"),
        modify(NURSES, "add: member|member: " + BOB),
        modify(NURSES, "delete: member|member: " + BOB));
    stall();
    assertThat(late(modify(ANN, "replace: title|title: older"))).isEqualTo(ResultCode.UNAVAILABLE);
    assertThat(late(modify(NURSES, "add: member|member: " + BOB)))
        .isEqualTo(ResultCode.UNAVAILABLE);
    assertThat(here.values(ANN, "title")).containsExactly("newer");
    here.save(modify(ANN, "replace: title|title: sent again"));
  }

  @Test
  void theOthersAreSavedAndBeatWhatCameBefore() {
    there.core.pass(-STALL_MILLIS);
    there.save(modify(ANN, "replace: title|title: before"));
    here.core.pull(there.core);
    there.core.pass(STALL_MILLIS * 3 / 2);
    there.save(modify(ANN, "replace: sn|sn: meanwhile"));
    stall();
    assertThat(late(modify(ANN, "replace: title|title: first"))).isEqualTo(ResultCode.SUCCESS);
    assertThat(late(modify(ANN, "replace: title|title: second"))).isEqualTo(ResultCode.SUCCESS);
    there.core.pull(here.core);
    assertThat(there.values(ANN, "title")).containsExactly("second");
  }

  @Test
  void anEarlierLateWriteHidesNoNewerValue() {
    there.core.pass(STALL_MILLIS / 2);
    there.save(modify(ANN, "replace: sn|sn: newer"));
    stall();
    assertThat(late(modify(ANN, "replace: title|title: first"))).isEqualTo(ResultCode.SUCCESS);
    assertThat(late(modify(ANN, "replace: title|title: second|-|replace: sn|sn: older")))
        .isEqualTo(ResultCode.UNAVAILABLE);
  }

  @Test
  void additionsToOneAttributeAreNotEachOthersRivals() {
    stall();
    for (String value : List.of("a", "b", "c")) {
      connection = new Object();
      assertThat(late(modify(ANN, "add: description|description: " + value)))
          .isEqualTo(ResultCode.SUCCESS);
    }
    assertThat(here.values(ANN, "description")).contains("a", "b", "c");
  }

  @Test
  void norAreRemovalsThoughTheyAreCondensedMeanwhile() {
    List<String> values = IntStream.range(0, 150).mapToObj(i -> "|description: v" + i).toList();
    here.save(modify(ANN, "add: description" + String.join("", values)));
    sentNanos = here.writer.pauses().nanos();
    stall();
    for (String value : values) {
      connection = new Object();
      assertThat(late(modify(ANN, "delete: description" + value))).isEqualTo(ResultCode.SUCCESS);
    }
    assertThat(here.values(ANN, "description")).isEmpty();
  }

  @Test
  void butAnAdditionAndAnyOtherEditAre() {
    here.save(modify(ANN, "add: l|l: a|l: b|-|add: street|street: a"));
    there.core.pull(here.core);
    there.core.pass(STALL_MILLIS / 2);
    there.save(modify(ANN, "add: street|street: b|-|delete: l|l: a|-|replace: title|title: a"));
    stall();
    for (String edit :
        List.of(
            "replace: street|street: c",
            "delete: street|street: b",
            "delete: street",
            "add: l|l: a",
            "add: title|title: b")) {
      assertThat(late(modify(ANN, edit))).as(edit).isEqualTo(ResultCode.UNAVAILABLE);
    }
  }

  @Test
  void oneThatIsHeldBackDoesNotUndoARetryOnThisServer() {
    here.core.caughtUp = new CompletableFuture<>();
    stall();
    var older = startLate(modify(ANN, "replace: title|title: older"));
    here.save(modify(ANN, "replace: title|title: newer"));
    here.core.caughtUp.complete(true);
    assertThat(older.join().code()).isEqualTo(ResultCode.UNAVAILABLE);
  }

  @Test
  void aRivalCountsThoughItsServersClockIsBehind() {
    there.core.pass(-STALL_MILLIS);
    there.save(modify(ANN, "replace: title|title: newer"));
    stall();
    assertThat(late(modify(ANN, "replace: title|title: older"))).isEqualTo(ResultCode.UNAVAILABLE);
  }

  @Test
  void ofTwoThatWaitedOnDifferentConnectionsOneIsRefused() {
    stall();
    assertThat(late(modify(ANN, "replace: title|title: sent second")))
        .isEqualTo(ResultCode.SUCCESS);
    connection = new Object();
    assertThat(late(modify(ANN, "replace: title|title: sent first")))
        .isEqualTo(ResultCode.UNAVAILABLE);
  }

  @Test
  void aBacklogThatIsTooLargeToLookAtMayHoldARival() {
    there.save(modify(BOB, "replace: title|title: in the backlog"));
    here.core.otherSites = null;
    stall();
    synchronized (here.core) {
      here.writer.journaledInBulk(1);
      here.directory.apply(1, there.core.journal()).join();
    }
    assertThat(late(modify(ANN, "replace: title|title: older"))).isEqualTo(ResultCode.UNAVAILABLE);
  }

  @Test
  void anEarlierLateWriteHidesNoNewerMember() {
    there.core.pass(STALL_MILLIS / 2);
    there.save(modify(NURSES, "add: member|member: " + BOB));
    stall();
    assertThat(late(modify(NURSES, "add: member|member: " + CAT))).isEqualTo(ResultCode.SUCCESS);
    assertThat(late(modify(NURSES, "replace: member|member: " + ANN)))
        .isEqualTo(ResultCode.UNAVAILABLE);
    assertThat(here.values(NURSES, "member")).contains(BOB);
  }

  @Test
  void noneIsMadeIfASiteIsOutOfReach() {
    here.core.caughtUp = CompletableFuture.completedFuture(false);
    stall();
    assertThat(late(modify(BOB, "replace: title|title: older"))).isEqualTo(ResultCode.UNAVAILABLE);
    here.save(modify(BOB, "replace: title|title: sent again"));
  }

  @Test
  void aClientsOwnEarlierWritesAreNoRivalsUnderAnyName() {
    stall();
    for (String write :
        List.of(
            person("uid=eve,ou=icu,o=h") + "|title: new",
            rename("uid=eve,ou=icu,o=h", "uid=eva", null),
            modify("uid=eva,ou=icu,o=h", "replace: title|title: renamed"),
            rename("ou=icu,o=h", "ou=care", null),
            delete("uid=eva,ou=care,o=h"),
            person("uid=eva,ou=care,o=h"))) {
      here.core.pass(1);
      assertThat(late(write)).as(write).isEqualTo(ResultCode.SUCCESS);
    }
  }

  @Test
  void norWithManyOtherWritesInBetween() {
    stall();
    Random random = new Random(1);
    List<String> people =
        IntStream.range(0, 600).mapToObj(i -> "uid=" + random.nextLong() + ",o=h").toList();
    people.forEach(dn -> assertThat(late(person(dn))).isEqualTo(ResultCode.SUCCESS));
    assertThat(people.stream().map(dn -> late(modify(dn, "replace: sn|sn: Two"))))
        .containsOnly(ResultCode.SUCCESS);
  }

  @Test
  void thoseThatAreHeldBackKeepTheirOrder() {
    here.core.caughtUp = new CompletableFuture<>();
    stall();
    var held =
        IntStream.rangeClosed(1, 20)
            .mapToObj(i -> startLate(modify(ANN, "replace: title|title: " + i)))
            .toList();
    here.core.caughtUp.complete(true);
    assertThat(held).allMatch(result -> result.join().saved());
    assertThat(here.values(ANN, "title")).containsExactly("20");
  }

  @Test
  void anOwnWriteOfTheSameVersionHidesNoNewerOne() {
    here.core.pass(2 * STALL_MILLIS);
    here.save(
        modify(ANN, "replace: title|title: ahead|-|replace: sn|sn: ahead"),
        modify(BOB, "replace: title|title: ahead"),
        modify(NURSES, "add: member|member: " + BOB + "|member: " + CAT));
    there.core.pull(here.core);
    here.core.pass(-2 * STALL_MILLIS);
    here.save(
        modify(ANN, "replace: title|title: own"),
        modify(BOB, "replace: title|title: own"),
        modify(NURSES, "delete: member|member: " + BOB));
    there.core.pass(1);
    there.save(
        modify(ANN, "replace: sn|sn: newer"),
        modify(BOB, "replace: title|title: newer"),
        modify(NURSES, "delete: member|member: " + CAT));
    sentNanos = here.writer.pauses().nanos();
    here.writer.pauses().changeMadeAt(here.core.now + 3 * STALL_MILLIS);
    assertThat(
            Stream.of(
                    modify(ANN, "replace: sn|sn: older"),
                    modify(BOB, "replace: title|title: older"),
                    modify(NURSES, "add: member|member: " + CAT),
                    delete(ANN))
                .map(this::late))
        .containsOnly(ResultCode.UNAVAILABLE);
    assertThat(late(modify(ANN, "replace: title|title: next"))).isEqualTo(ResultCode.SUCCESS);
  }
}
