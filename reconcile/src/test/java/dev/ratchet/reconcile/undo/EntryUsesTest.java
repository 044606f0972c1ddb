package dev.ratchet.reconcile.undo;

import static dev.ratchet.write.fixture.WritableStore.modify;
import static dev.ratchet.write.fixture.WritableStore.person;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.history.Event;
import dev.ratchet.history.EventText;
import dev.ratchet.history.History;
import dev.ratchet.history.Page;
import dev.ratchet.history.Query;
import dev.ratchet.model.Stamp;
import dev.ratchet.state.change.EntryId;
import java.time.Instant;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What it costs, in reads, to ask about each of the accounts that a job has put in one list. */
class EntryUsesTest extends UndoFixture {
  private static final String LIST = "cn=list,o=h";

  private EntryUses uses;
  private int historyReads;

  @BeforeEach
  void countReads() {
    History counting =
        new History() {
          @Override
          public void catchUp() {
            history.catchUp();
          }

          @Override
          public Page page(Query query) {
            historyReads += query.cursor().isEmpty() ? 1 : 0;
            return history.page(query);
          }

          @Override
          public void scan(long sinceMillis, Consumer<Event> visitor) {
            history.scan(sinceMillis, visitor);
          }

          @Override
          public boolean holds(Stamp stamp) {
            return history.holds(stamp);
          }
        };
    Query byTheJob =
        new Query(
            EntryId.NONE,
            new EventText(east.directory).author(JOB),
            Instant.parse(since).toEpochMilli(),
            Long.MAX_VALUE,
            "");
    uses = new EntryUses(east.directory, counting, byTheJob);
  }

  private static String account(int number) {
    return "uid=u" + number + ",o=h";
  }

  private void addList(String head, int accounts, IntFunction<String> value) {
    for (int number = 0; number < accounts; number++) {
      as(job, person(account(number)));
    }
    as(job, "dn: " + LIST + head + IntStream.range(0, accounts).mapToObj(value).collect(joining()));
  }

  private void addRole(int accounts) {
    addList(
        "|objectClass: organizationalRole", accounts, each -> "|roleOccupant: " + account(each));
  }

  private List<Event> usesOf(int number) {
    return uses.of(east.entry(account(number)));
  }

  private long recordReads() {
    var store = east.directory.published().store();
    return store.cacheLookups(true) + store.cacheLookups(false);
  }

  @Test
  void aRolesHistoryAndNamesAreReadOnceForAllItsOccupants() {
    int accounts = 200;
    addRole(accounts);
    long before = recordReads();
    for (int number = 0; number < accounts; number++) {
      assertThat(usesOf(number)).isEmpty();
    }
    assertThat(historyReads).isOne();
    assertThat(recordReads() - before).isBetween((long) accounts, (long) accounts * accounts / 2);
  }

  @Test
  void aRoleIsReadAgainOnceItHasBeenWritten() {
    addRole(3);
    assertThat(usesOf(0)).isEmpty();
    as(admin, person(account(3)), modify(LIST, "add: roleOccupant|roleOccupant: " + account(3)));
    assertThat(usesOf(3)).hasSize(1);
    assertThat(usesOf(1)).isEmpty();
    assertThat(historyReads).isEqualTo(2);
  }

  @Test
  void aPosixGroupIsReadAgainOnlyForANewerValueOfTheAccount() {
    addList("|objectClass: posixGroup|gidNumber: 10", 3, each -> "|memberUid: u" + each);
    for (int number = 0; number < 3; number++) {
      assertThat(usesOf(number)).isEmpty();
      as(admin, modify(LIST, "add: memberUid|memberUid: other" + number));
    }
    assertThat(historyReads).isOne();
    as(admin, person(account(3)), modify(LIST, "add: memberUid|memberUid: u3"));
    assertThat(usesOf(3)).hasSize(1);
    assertThat(historyReads).isEqualTo(2);
  }
}
