package dev.ratchet.directory.write;

import static dev.ratchet.directory.write.fixture.WritableStore.ADMIN;
import static dev.ratchet.directory.write.fixture.WritableStore.ANN;
import static dev.ratchet.directory.write.fixture.WritableStore.BOB;
import static dev.ratchet.directory.write.fixture.WritableStore.CAT;
import static dev.ratchet.directory.write.fixture.WritableStore.NURSES;
import static dev.ratchet.directory.write.fixture.WritableStore.delete;
import static dev.ratchet.directory.write.fixture.WritableStore.modify;
import static dev.ratchet.directory.write.fixture.WritableStore.person;
import static dev.ratchet.directory.write.fixture.WritableStore.rename;
import static dev.ratchet.directory.write.fixture.WritableStore.waited;
import static org.assertj.core.api.Assertions.assertThat;

import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.request.Requester;
import dev.ratchet.directory.request.WriteGuard;
import dev.ratchet.directory.request.WriteOptions;
import dev.ratchet.directory.request.WriteResult;
import dev.ratchet.directory.write.fixture.WritableStore;
import dev.ratchet.model.Format;
import dev.ratchet.schema.AttributeType;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalLong;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Writes that were sent before a stall, and reach their stamp after it. */
class LateWritesTest {
  private static final long STALL_MILLIS = 3_600_000;
  private static final long SHORT_STALL_MILLIS = 80;
  private static final WriteOptions TREE_DELETE = new WriteOptions(null, false, false, false, true);

  @TempDir Path folder;
  @AutoClose WritableStore here;
  @AutoClose WritableStore there;
  private long sentNanos;
  private Object connection = new Object();

  @BeforeEach
  void start() throws Exception {
    here = WritableStore.withScriptedStalls(folder);
    there = new WritableStore(folder, 2, here);
    here.core.otherSites = there.core;
  }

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
  void anAddDoesNotUndoANewerDelete() {
    String temp = "uid=temp,ou=icu,o=h";
    there.core.pass(STALL_MILLIS / 2);
    there.save(person(temp), delete(temp));
    stall();
    assertThat(late(person(temp))).isEqualTo(ResultCode.UNAVAILABLE);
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
  void oneThatHasWaitedHereLosesToANewerWriteThatArrivesLater() {
    there.core.pass(500);
    there.save(modify(ANN, "replace: title|title: newer"));
    here.core.pass(1000);
    assertThat(afterWaiting(1000, modify(ANN, "replace: title|title: older")))
        .isEqualTo(ResultCode.SUCCESS);
    here.core.pull(there.core);
    assertThat(here.values(ANN, "title")).containsExactly("newer");
  }

  @Test
  void andIsRefusedIfThatHasArrivedAlready() {
    here.save(modify(ANN, "replace: sn|sn: before"));
    there.core.pass(500);
    there.save(modify(ANN, "replace: title|title: newer"));
    here.core.pass(1000);
    here.core.pull(there.core);
    assertThat(afterWaiting(1000, modify(ANN, "replace: title|title: older")))
        .isEqualTo(ResultCode.UNAVAILABLE);
    assertThat(afterWaiting(1000, modify(ANN, "replace: sn|sn: unopposed")))
        .isEqualTo(ResultCode.SUCCESS);
  }

  @Test
  void butNotForOneThatWasAheadOfItInTheQueue() {
    here.core.pass(110);
    assertThat(afterWaiting(110, modify(ANN, "replace: title|title: first")))
        .isEqualTo(ResultCode.SUCCESS);
    here.core.pass(30);
    assertThat(afterWaiting(130, modify(ANN, "replace: title|title: second")))
        .isEqualTo(ResultCode.SUCCESS);
    assertThat(here.values(ANN, "title")).containsExactly("second");
  }

  @Test
  void norForAnOlderOneThatAnotherServerStampedLate() {
    there.core.pass(1000);
    for (int i = 0; i < 300; i++) {
      String member = (i % 2 == 0 ? "add" : "delete") + ": member|member: " + BOB;
      for (String write :
          List.of(modify(ANN, "replace: displayName|displayName: " + i), modify(NURSES, member))) {
        assertThat(there.start(write, WriteOptions.NONE.forRequester(waited(1000))).join().saved())
            .as(i + write)
            .isTrue();
      }
    }
    here.core.pass(1000);
    here.core.pull(there.core);

    String next = modify(ANN, "replace: displayName|displayName: next");
    assertThat(afterWaiting(1500, next)).isEqualTo(ResultCode.UNAVAILABLE);
    assertThat(afterWaiting(1000, next)).isEqualTo(ResultCode.SUCCESS);
  }

  @Test
  void norForANewerEditOfAnotherValue() {
    here.core.pass(500);
    here.save(modify(ANN, "add: description|description: newer"));
    here.core.pass(500);

    assertThat(afterWaiting(1000, modify(ANN, "add: description|description: older")))
        .isEqualTo(ResultCode.SUCCESS);
    for (String edit : List.of("delete: description|description: NEWER", "delete: description")) {
      assertThat(afterWaiting(1000, modify(ANN, edit))).isEqualTo(ResultCode.UNAVAILABLE);
    }
  }

  @Test
  void anIncrementFollowsANewerValueButExcusesNoOtherEdit() {
    here.core.pass(500);
    here.save(
        modify(
            ANN,
            "add: objectClass|objectClass: extensibleObject|-|replace: shadowMax|shadowMax: 7|-|replace: title|title: newer"));
    here.core.pass(500);
    WriteOptions late = WriteOptions.NONE.forRequester(waited(1000)).needingOwner();
    String increment = modify(ANN, "increment: shadowMax|shadowMax: 1");

    assertThat(here.start(increment + "|-|replace: title|title: older", late).join().code())
        .isEqualTo(ResultCode.UNAVAILABLE);
    assertThat(here.start(increment, late).join().saved()).isTrue();
    assertThat(here.values(ANN, "shadowMax")).containsExactly("8");
  }

  @Test
  void beforeTheFifthFormatThoseAheadInTheOwnersQueueAreNotNewer() {
    here.core.format = Format.FOURTH;
    here.core.pass(1000);
    WriteOptions queued = WriteOptions.NONE.forRequester(waited(1000)).needingOwner();

    for (String title : List.of("first", "second")) {
      assertThat(here.start(modify(ANN, "replace: title|title: " + title), queued).join().code())
          .isEqualTo(ResultCode.SUCCESS);
    }
  }

  @Test
  void onALateServerAMereGapIsAStall() {
    there.save(modify(ANN, "replace: title|title: newer"));
    here.core.holdsLeases = false;
    here.core.pass(25);

    assertThat(late(modify(ANN, "replace: title|title: older"))).isEqualTo(ResultCode.UNAVAILABLE);
    assertThat(late(modify(BOB, "replace: title|title: own"))).isEqualTo(ResultCode.SUCCESS);
  }

  @Test
  void anAddBelowItsTopDoesNotOvertakeATreeDelete() throws InterruptedException {
    here.core.pass(500);
    here.core.hold();
    long checks = here.core.checks();
    var add = here.start(person("uid=new,ou=lab,o=h"));
    here.core.awaitCheck(checks + 1);
    var tree = here.start(delete("ou=lab,o=h"), TREE_DELETE.forRequester(waited(500)));
    here.core.awaitCheck(checks + 2);
    here.core.release();
    assertThat(List.of(add, tree)).allMatch(write -> write.join().saved());
  }

  @Test
  void unlessItCameWhileTheDeleteWaitedToBegin() {
    here.core.pass(500);
    here.save(person("uid=new,ou=lab,o=h"));
    here.core.pass(500);
    var tree = here.start(delete("ou=lab,o=h"), TREE_DELETE.forRequester(waited(1000)));
    assertThat(tree.join().code()).isEqualTo(ResultCode.UNAVAILABLE);
  }

  @Test
  void aNamesakeOvertakesAWriteThatNamesIt() {
    here.core.pass(500);
    here.save(delete(CAT), person(CAT));
    here.core.pass(500);
    assertThat(
            List.of(
                modify(CAT, "add: title|title: nurse"),
                modify(NURSES, "add: member|member: " + CAT),
                modify(ANN, "add: manager|manager: " + CAT)))
        .map(write -> afterWaiting(1000, write))
        .containsOnly(ResultCode.UNAVAILABLE);
  }

  @Test
  void aNewEntryOfItsNameOvertakesADelete() {
    here.core.pass(500);
    here.save(delete(BOB), person(BOB));
    here.core.pass(500);
    assertThat(afterWaiting(1000, delete(BOB))).isEqualTo(ResultCode.UNAVAILABLE);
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
  void aShortStallMakesNoRivalsOfThisServersClients() {
    here.core.holdsLeases = false;
    here.core.pass(SHORT_STALL_MILLIS);
    assertThat(late(modify(ANN, "replace: title|title: one"))).isEqualTo(ResultCode.SUCCESS);
    connection = new Object();
    assertThat(late(modify(ANN, "replace: title|title: other"))).isEqualTo(ResultCode.SUCCESS);
  }

  @Test
  void norAnyAtAllIfTheLeasesOutlastedIt() {
    there.save(modify(ANN, "replace: title|title: not yet acknowledged"));
    here.core.pass(SHORT_STALL_MILLIS);
    here.core.pull(there.core);
    assertThat(late(modify(ANN, "replace: title|title: own"))).isEqualTo(ResultCode.SUCCESS);
  }

  @Test
  void whatTheSiteSavedInAShortStallIsARival() {
    there.save(modify(ANN, "replace: title|title: newer"));
    here.core.holdsLeases = false;
    here.core.pass(SHORT_STALL_MILLIS);
    assertThat(late(modify(BOB, "replace: title|title: own"))).isEqualTo(ResultCode.SUCCESS);
    here.save(modify(ANN, "replace: title|title: newest"));
    assertThat(late(modify(ANN, "replace: title|title: older"))).isEqualTo(ResultCode.UNAVAILABLE);
  }

  @Test
  void aSlowTurnDoesNotDateAWriteBeforeItsClientsLastOne() {
    here.save(modify(ANN, "replace: title|title: first"));
    here.core.pass(300);
    here.core.turnMillis = 200;
    assertThat(afterWaiting(300, modify(ANN, "replace: title|title: second")))
        .isEqualTo(ResultCode.SUCCESS);
    assertThat(here.values(ANN, "title")).containsExactly("second");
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
  void norANewerEntryOfTheSameName() {
    there.core.pass(STALL_MILLIS / 2);
    there.save(delete(BOB), person(BOB));
    stall();
    assertThat(late(rename("ou=icu,o=h", "ou=ICU", null))).isEqualTo(ResultCode.SUCCESS);
    assertThat(late(delete(BOB))).isEqualTo(ResultCode.UNAVAILABLE);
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
  void aDeleteDestroysNoNewerWrite() {
    there.core.pass(STALL_MILLIS / 2);
    there.save(
        modify(CAT, "replace: title|title: newer"), modify(NURSES, "add: member|member: " + BOB));
    stall();
    assertThat(List.of(CAT, BOB, NURSES))
        .allMatch(dn -> late(delete(dn)).equals(ResultCode.UNAVAILABLE));
    var tree = here.start(delete("ou=lab,o=h"), TREE_DELETE.forRequester(patient()));
    assertThat(tree.join().code()).isEqualTo(ResultCode.UNAVAILABLE);

    assertThat(late(modify(ANN, "replace: title|title: own"))).isEqualTo(ResultCode.SUCCESS);
    assertThat(late(delete(ANN))).isEqualTo(ResultCode.SUCCESS);
  }

  @Test
  void norDoesOneOfATreeThatIsTooLargeToList() {
    here.core.hold();
    var adds =
        IntStream.rangeClosed(0, Deletes.MAX_ENTRIES_PER_CHANGE)
            .mapToObj(i -> here.start(WritableStore.unit("ou=" + i + ",ou=lab,o=h")))
            .toList();
    here.core.release();
    assertThat(adds).allMatch(add -> add.join().saved());
    there.core.pull(here.core);
    there.save(modify(CAT, "replace: title|title: newer"));
    sentNanos = here.writer.pauses().nanos();
    stall();

    var tree = here.start(delete("ou=lab,o=h"), TREE_DELETE.forRequester(patient()));

    assertThat(tree.join().code()).isEqualTo(ResultCode.UNAVAILABLE);
  }

  @Test
  void aGroupIsNotDeletedAfterANewerRemovalOfAMember() {
    there.save(modify(NURSES, "add: member|member: " + BOB));
    there.core.pass(STALL_MILLIS / 2);
    there.save(modify(NURSES, "delete: member|member: " + BOB));
    stall();
    assertThat(late(delete(NURSES))).isEqualTo(ResultCode.UNAVAILABLE);
  }

  @Test
  void aFurtherWriteToTheGroupDoesNotHideThatRemoval() {
    there.save(modify(NURSES, "add: member|member: " + BOB));
    there.core.pass(STALL_MILLIS / 2);
    there.save(modify(NURSES, "delete: member|member: " + BOB));
    stall();
    here.core.pass(1000);
    assertThat(late(modify(NURSES, "add: description|description: own")))
        .isEqualTo(ResultCode.SUCCESS);
    assertThat(late(delete(NURSES))).isEqualTo(ResultCode.UNAVAILABLE);
  }

  @Test
  void aClientsOwnRemovalOfAMemberStopsNoDelete() {
    here.save(modify(NURSES, "add: member|member: " + BOB));
    stall();
    assertThat(late(modify(NURSES, "delete: member|member: " + BOB))).isEqualTo(ResultCode.SUCCESS);
    assertThat(late(delete(NURSES))).isEqualTo(ResultCode.SUCCESS);
  }

  @Test
  void aNewerWriteCountsThoughItKeptItsVersion() throws Exception {
    there.core.pass(STALL_MILLIS / 2);
    assertThat(keepingVersion(there, ANN, WriteOptions.NONE)).isEqualTo(ResultCode.SUCCESS);
    stall();
    WriteOptions late = WriteOptions.NONE.forRequester(patient());
    assertThat(late(delete(ANN))).isEqualTo(ResultCode.UNAVAILABLE);
    assertThat(keepingVersion(here, ANN, late)).isEqualTo(ResultCode.UNAVAILABLE);

    assertThat(keepingVersion(here, BOB, late)).isEqualTo(ResultCode.SUCCESS);
    assertThat(keepingVersion(here, BOB, late)).isEqualTo(ResultCode.SUCCESS);
    assertThat(late(delete(BOB))).isEqualTo(ResultCode.SUCCESS);
  }

  /** A write whose version does not count time, as that of a lockout or a lift does not. */
  private static ResultCode keepingVersion(WritableStore store, String dn, WriteOptions options)
      throws LDAPException {
    WriteGuard guard =
        new WriteGuard() {
          @Override
          public void allow(Entry target) {}

          @Override
          public boolean readable(Entry entry, AttributeType type) {
            return true;
          }

          @Override
          public long version(@Nullable Entry current, long seen, long timeMillis) {
            return seen + 1;
          }
        };
    var write = store.parse(modify(dn, "replace: title|title: " + store.core.now));
    store.core.pass(1);
    return store.writer.write(write, options, guard).join().code();
  }

  @Test
  void noneLandsOnANewerNamesake() {
    String dan = "uid=dan,ou=icu,o=h";
    there.core.pass(STALL_MILLIS / 2);
    there.save(
        delete(BOB), person(BOB), delete(ANN), rename(CAT, "uid=ann", "ou=icu,o=h"), person(dan));
    stall();
    assertThat(
            Stream.of(
                    modify(BOB, "replace: title|title: older"),
                    modify(ANN, "replace: title|title: older"),
                    modify(NURSES, "add: member|member: " + BOB),
                    modify(NURSES, "add: owner|owner: " + BOB),
                    modify(NURSES, "replace: owner|owner: " + ANN),
                    person("uid=eve,ou=icu,o=h") + "|manager: " + BOB)
                .map(this::late))
        .containsOnly(ResultCode.UNAVAILABLE);
    assertThat(late(modify(dan, "replace: sn|sn: older"))).isEqualTo(ResultCode.UNAVAILABLE);
    assertThat(late(modify(NURSES, "add: owner|owner: " + ADMIN))).isEqualTo(ResultCode.SUCCESS);
  }

  @Test
  void norOnOneWhoseUnitHasTakenAnothersName() {
    there.core.pass(-STALL_MILLIS);
    there.save(person("uid=bob,ou=lab,o=h"));
    here.core.pull(there.core);
    there.core.pass(STALL_MILLIS * 3 / 2);
    there.save(rename("ou=icu,o=h", "ou=old", null), rename("ou=lab,o=h", "ou=icu", null));
    stall();
    assertThat(
            Stream.of(
                    modify(BOB, "replace: title|title: older"),
                    modify(NURSES, "add: member|member: " + BOB),
                    modify(NURSES, "add: owner|owner: " + BOB),
                    person("uid=eve,ou=icu,o=h"))
                .map(this::late))
        .containsOnly(ResultCode.UNAVAILABLE);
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

  private void stall() {
    here.core.pass(STALL_MILLIS);
    here.writer.pauses().changeMadeAt(here.core.now);
  }

  private ResultCode late(String ldif) {
    return startLate(ldif).join().code();
  }

  private CompletableFuture<WriteResult> startLate(String ldif) {
    return here.start(ldif, WriteOptions.NONE.forRequester(patient()));
  }

  private ResultCode afterWaiting(long millis, String ldif) {
    return here.start(ldif, WriteOptions.NONE.forRequester(waited(millis))).join().code();
  }

  private Requester patient() {
    Object sender = connection;
    return new Requester() {
      @Override
      public void requireWaiting() {}

      @Override
      public OptionalLong earliestNanos() {
        return OptionalLong.of(sentNanos);
      }

      @Override
      public Object connection() {
        return sender;
      }
    };
  }
}
