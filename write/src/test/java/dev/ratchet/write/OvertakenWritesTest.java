package dev.ratchet.write;

import static dev.ratchet.write.fixture.WritableStore.ANN;
import static dev.ratchet.write.fixture.WritableStore.BOB;
import static dev.ratchet.write.fixture.WritableStore.CAT;
import static dev.ratchet.write.fixture.WritableStore.NURSES;
import static dev.ratchet.write.fixture.WritableStore.delete;
import static dev.ratchet.write.fixture.WritableStore.modify;
import static dev.ratchet.write.fixture.WritableStore.person;
import static dev.ratchet.write.fixture.WritableStore.waited;
import static org.assertj.core.api.Assertions.assertThat;

import com.unboundid.ldap.sdk.Filter;
import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.write.request.Requester;
import dev.ratchet.write.request.WriteOptions;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A write that has waited with no stall is dated by its arrival, and undoes no newer one. */
class OvertakenWritesTest extends StallingServer {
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

  @ParameterizedTest
  @CsvSource({"add, mail, 0", "delete, mail, 0", "add, seeAlso, 52", "delete, seeAlso, 52"})
  void itDoesNotBorrowTheVersionOfAnotherValue(String verb, String attribute, int code) {
    here.core.otherSites = null;
    String edit = "%s: %s|%2$s: cn=%s";
    here.save(modify(ANN, edit.formatted("add", attribute, verb.equals("add") ? "a" : "c")));
    there.core.pass(400);
    there.save(modify(ANN, "replace: title|title: newer"));
    here.core.pass(600);
    here.save(modify(ANN, edit.formatted(verb, attribute, "c")));
    here.core.pass(400);
    String late = edit.formatted("add", attribute, "b") + "|-|replace: title|title: older";

    assertThat(afterWaiting(1000, modify(ANN, late)).intValue()).isEqualTo(code);
    here.core.pull(there.core);
    assertThat(here.values(ANN, "title")).containsExactly("newer");
  }

  @Test
  void norThatOfAMemberWhichItsConditionHasRead() throws Exception {
    here.core.pass(600);
    here.save(modify(NURSES, "add: member|member: " + CAT));
    here.core.pass(400);
    WriteOptions late =
        WriteOptions.NONE
            .asserting(Filter.create("(member=" + CAT + ")"))
            .needingOwner()
            .forRequester(waited(1000));
    String removal = modify(NURSES, "delete: member|member: " + CAT);

    assertThat(here.start(removal + "|-|replace: ou|ou: older", late).join().code())
        .isEqualTo(ResultCode.UNAVAILABLE);
    assertThat(here.start(removal, late).join().saved()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNewerRemovalOfItsMembersEndOvertakesAnEnd(boolean ofAll) {
    here.save(modify(NURSES, endOf(ANN, "add", 2090)));
    here.core.pass(500);
    here.save(modify(NURSES, ofAll ? "delete: ratchetMemberEnd" : endOf(ANN, "delete", 2090)));
    here.core.pass(500);

    assertThat(afterWaiting(1000, modify(NURSES, endOf(ANN, "add", 2091))))
        .isEqualTo(ResultCode.UNAVAILABLE);
    assertThat(afterWaiting(400, modify(NURSES, endOf(ANN, "add", 2091))))
        .isEqualTo(ResultCode.SUCCESS);
  }

  @Test
  void aNewerRemovalOfAllEndsAlsoOvertakesTheFirstEndOfAnotherMember() {
    here.save(modify(NURSES, "add: member|member: " + CAT + "|-|" + endOf(CAT, "add", 2090)));
    here.core.pass(500);
    here.save(modify(NURSES, "delete: ratchetMemberEnd"));
    here.core.pass(500);

    assertThat(afterWaiting(1000, modify(NURSES, endOf(ANN, "add", 2091))))
        .isEqualTo(ResultCode.UNAVAILABLE);
  }

  @Test
  void neitherAnotherMembersEndNorOneThatWasAheadOvertakesAnEnd() {
    here.save(modify(NURSES, "add: member|member: " + CAT + "|-|" + endOf(CAT, "add", 2090)));
    here.core.pass(500);
    here.save(modify(NURSES, endOf(CAT, "delete", 2090)));
    here.core.pass(500);

    assertThat(
            List.of(
                endOf(ANN, "add", 2091),
                endOf(ANN, "delete", 2091),
                endOf(ANN, "add", 2092),
                "delete: ratchetMemberEnd",
                endOf(ANN, "add", 2093)))
        .map(edit -> afterWaiting(1000, modify(NURSES, edit)))
        .containsOnly(ResultCode.SUCCESS);
  }

  private static String endOf(String member, String edit, int year) {
    return "%s: ratchetMemberEnd|ratchetMemberEnd: %d0101000000Z %s".formatted(edit, year, member);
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
  void anAddBelowItsTopDoesNotOvertakeATreeDeleteThatHasBegun() throws Exception {
    AtomicLong waited = new AtomicLong();
    Requester listing =
        new Requester() {
          @Override
          public void requireWaiting() {}

          @Override
          public long waitedMillis() {
            return waited.getAndSet(500);
          }
        };
    here.core.pass(500);
    here.saveAsClient(person("uid=new,ou=lab,o=h"));
    assertThat(here.start(delete("ou=lab,o=h"), TREE_DELETE.forRequester(listing)).join().code())
        .isEqualTo(ResultCode.SUCCESS);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 4200})
  void aNewerEditBelowItsTopOvertakesATreeDelete(int others) throws Exception {
    IntStream.range(0, others).forEach(n -> here.save(person("uid=u" + n + ",ou=lab,o=h")));
    here.core.pass(500);
    here.saveAsClient(modify(CAT, "replace: title|title: newer"));
    here.core.pass(500);
    assertThat(
            here.start(delete("ou=lab,o=h"), TREE_DELETE.forRequester(waited(1000))).join().code())
        .isEqualTo(ResultCode.UNAVAILABLE);
    assertThat(
            here.start(delete("ou=lab,o=h"), TREE_DELETE.forRequester(waited(500))).join().code())
        .isEqualTo(ResultCode.SUCCESS);
  }

  @Test
  void aNewerMembershipOvertakesTheDeleteOfItsGroupAndOfItsMember() throws Exception {
    here.core.pass(500);
    here.saveAsClient(modify(NURSES, "add: member|member: " + CAT));
    here.core.pass(500);
    assertThat(afterWaiting(1000, delete(NURSES))).isEqualTo(ResultCode.UNAVAILABLE);
    assertThat(afterWaiting(1000, delete(CAT))).isEqualTo(ResultCode.UNAVAILABLE);
    assertThat(afterWaiting(1000, delete(BOB))).isEqualTo(ResultCode.SUCCESS);
  }

  @Test
  void whatAServerWritesOfItsOwnAccordOvertakesNoDelete() {
    here.core.pass(500);
    here.save(modify(BOB, "replace: title|title: by the server"));
    here.core.pass(500);
    assertThat(afterWaiting(1000, delete(BOB))).isEqualTo(ResultCode.SUCCESS);
  }

  @Test
  void aConditionalDeleteIsOvertakenOnlyInWhatItsConditionHasNotJudged() throws Exception {
    here.core.pass(500);
    here.saveAsClient(
        modify(BOB, "replace: title|title: leaver"),
        modify(CAT, "replace: title|title: leaver|-|replace: sn|sn: Newer"));
    here.core.pass(500);
    WriteOptions ifLeaver =
        WriteOptions.NONE
            .asserting(Filter.create("(title=leaver)"))
            .needingOwner()
            .forRequester(waited(1000));
    assertThat(here.start(delete(BOB), ifLeaver).join().code()).isEqualTo(ResultCode.SUCCESS);
    assertThat(here.start(delete(CAT), ifLeaver).join().code()).isEqualTo(ResultCode.UNAVAILABLE);
  }

  @Test
  void theRemovalOfAnEndOvertakesANewEndThoughItIsCondensedSince() {
    for (int year = 2031; year < 2060; year++) {
      here.save(
          modify(NURSES, endOf(ANN, "add", year)), modify(NURSES, endOf(ANN, "delete", year)));
    }
    here.save(modify(NURSES, endOf(ANN, "add", 2090)));
    here.core.pass(500);
    here.save(modify(NURSES, endOf(ANN, "delete", 2090)));
    here.save(modify(NURSES, "add: description|description: " + "x".repeat(5000)));
    here.save(modify(NURSES, "delete: description|description: " + "x".repeat(5000)));
    here.save(modify(NURSES, "add: description|description: condenses"));
    here.core.pass(500);
    assertThat(afterWaiting(1000, modify(NURSES, endOf(ANN, "add", 2080))))
        .isEqualTo(ResultCode.UNAVAILABLE);
  }

  @Test
  void aChangeThatCameInABacklogIsToldByItsStamps() {
    there.core.pass(500);
    there.save(modify(ANN, "replace: title|title: newer"));
    here.core.pass(1000);
    here.core.pullInBulk(there.core, (usn, changes) -> here.directory.apply(usn, changes).join());
    assertThat(afterWaiting(1000, modify(ANN, "replace: title|title: older")))
        .isEqualTo(ResultCode.UNAVAILABLE);
    assertThat(afterWaiting(1000, delete(ANN))).isEqualTo(ResultCode.UNAVAILABLE);
    assertThat(List.of("One", "Two"))
        .map(sn -> afterWaiting(1000, modify(ANN, "replace: sn|sn: " + sn)))
        .containsOnly(ResultCode.SUCCESS);
  }

  @ParameterizedTest
  @CsvSource({"1, 3000000", "100, 100000"})
  void photosOvertakeOnlyAWriteOfTheirAttribute(int count, int bytes) {
    here.core.pass(500);
    for (int n = 0; n < count; n++) {
      here.save(modify(BOB, "replace: jpegPhoto|jpegPhoto: " + n + "x".repeat(bytes)));
    }
    here.core.pass(500);
    assertThat(afterWaiting(1000, modify(NURSES, "add: member|member: " + CAT)))
        .isEqualTo(ResultCode.SUCCESS);
    assertThat(afterWaiting(1000, modify(BOB, "replace: jpegPhoto|jpegPhoto: older")))
        .isEqualTo(ResultCode.UNAVAILABLE);
  }

  @Test
  void aNoticeOvertakesAWriteOfItsAttribute() throws Exception {
    here.core.pass(1000);
    here.announce(
        modify(ANN, "replace: title|title: newer"),
        WriteOptions.NONE.asserting(Filter.create("(title=*)")));
    assertThat(afterWaiting(1000, modify(ANN, "replace: title|title: older")))
        .isEqualTo(ResultCode.UNAVAILABLE);
    assertThat(afterWaiting(1000, modify(ANN, "replace: sn|sn: Older")))
        .isEqualTo(ResultCode.SUCCESS);
  }

  @Test
  void anAddThatCameWhileATreeDeleteWaitedToBeginOvertakesIt() throws LDAPException {
    here.core.pass(500);
    here.saveAsClient(person("uid=new,ou=lab,o=h"));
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
  void aNewerEditOvertakesADeleteAndOneThatWasAheadOfItDoesNot() throws LDAPException {
    here.core.pass(500);
    here.saveAsClient(
        modify(ANN, "replace: title|title: rehired"),
        modify(BOB, "add: description|description: rehired"));
    here.core.pass(500);
    assertThat(afterWaiting(1000, modify(CAT, "replace: title|title: leaver")))
        .isEqualTo(ResultCode.SUCCESS);

    assertThat(afterWaiting(1000, delete(ANN))).isEqualTo(ResultCode.UNAVAILABLE);
    assertThat(afterWaiting(1000, delete(BOB))).isEqualTo(ResultCode.UNAVAILABLE);
    assertThat(afterWaiting(1000, delete(CAT))).isEqualTo(ResultCode.SUCCESS);
    assertThat(afterWaiting(500, delete(ANN))).isEqualTo(ResultCode.SUCCESS);
  }

  @Test
  void aNewEntryOfItsNameOvertakesADelete() {
    here.core.pass(500);
    here.save(delete(BOB), person(BOB));
    here.core.pass(500);
    assertThat(afterWaiting(1000, delete(BOB))).isEqualTo(ResultCode.UNAVAILABLE);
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

  private ResultCode afterWaiting(long millis, String ldif) {
    return here.start(ldif, WriteOptions.NONE.forRequester(waited(millis))).join().code();
  }
}
