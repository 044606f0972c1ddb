package dev.ratchet.reconcile.undo;

import static dev.ratchet.write.fixture.WritableStore.ANN;
import static dev.ratchet.write.fixture.WritableStore.modify;
import static org.assertj.core.api.Assertions.assertThat;

import com.unboundid.ldap.sdk.Filter;
import com.unboundid.ldap.sdk.LDAPException;
import dev.ratchet.security.policy.Caller;
import dev.ratchet.write.request.WriteOptions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Undos around a conditional replace during a cut, which merges below the edits of single values
 * that it has read.
 */
class ConditionalUndoTest extends UndoFixture {
  @BeforeEach
  void giveHerAnAddress() {
    as(admin, edit("replace", "old"));
    exchange();
    begin();
  }

  private static String edit(String kind, String value) {
    return modify(ANN, kind + ": mail|mail: " + value);
  }

  private void replaceIfPresent(Caller caller, String value) throws LDAPException {
    passOnBoth(1000);
    WriteOptions options = WriteOptions.NONE.asserting(Filter.create("(mail=*)")).needingOwner();
    assertThat(security.write(caller, east.parse(edit("replace", value)), options).join().saved())
        .isTrue();
  }

  @Test
  void whatTheJobAddedAndThenReplacedStaysOut() throws LDAPException {
    asAdminInWest(edit("add", "unseen"));
    as(job, edit("add", "wrong"));
    replaceIfPresent(job, "worse");
    exchange();

    assertThat(undo()).singleElement().asString().startsWith("UNDONE");

    assertThat(east.values(ANN, "mail")).containsExactlyInAnyOrder("old", "unseen");
  }

  @Test
  void aValueIsListedIfTheHistoryCannotSayWhichOfTwoAddsItHadSeen() throws LDAPException {
    as(admin, edit("add", "twice"));
    asAdminInWest(edit("add", "twice"));
    replaceIfPresent(admin, "right");
    exchange();
    assertThat(east.values(ANN, "mail")).containsExactlyInAnyOrder("right", "twice");
    as(job, edit("replace", "wrong"));

    assertThat(undo()).singleElement().asString().startsWith("PROBLEM " + ANN + ": left mail");

    assertThat(east.values(ANN, "mail")).containsExactly("wrong");
  }

  @Test
  void whatSomeoneAddedAndThenReplacedStaysOut() throws LDAPException {
    as(admin, edit("add", "draft"));
    replaceIfPresent(admin, "right");
    asAdminInWest(edit("delete", "old"));
    exchange();
    as(job, edit("replace", "wrong"));

    undo();

    assertThat(east.values(ANN, "mail")).containsExactly("right");
  }

  @Test
  void itHasTheLastWordOnAnEditThatItHadSeen() throws LDAPException {
    as(admin, edit("add", "second"));
    as(job, edit("delete", "second"));
    replaceIfPresent(admin, "right");
    asAdminInWest(edit("delete", "old"));
    exchange();

    assertThat(undo()).noneMatch(line -> line.startsWith("PROBLEM"));

    assertThat(east.values(ANN, "mail")).containsExactly("right");
  }

  @Test
  void anEditThatItHadNotSeenFollowsIt() throws LDAPException {
    asAdminInWest(edit("add", "unseen"));
    replaceIfPresent(admin, "right");
    exchange();
    as(job, edit("replace", "wrong"));

    assertThat(undo()).singleElement().asString().startsWith("UNDONE");

    assertThat(east.values(ANN, "mail")).containsExactlyInAnyOrder("right", "unseen");
  }

  @Test
  void oneThatHadSeenOnlySomeEditsComesBetweenThem() throws LDAPException {
    asAdminInWest(edit("add", "unseen"));
    as(admin, edit("add", "draft"));
    replaceIfPresent(admin, "right");
    exchange();
    as(job, edit("replace", "wrong"));

    assertThat(undo()).singleElement().asString().startsWith("UNDONE");

    assertThat(east.values(ANN, "mail")).containsExactlyInAnyOrder("right", "unseen");
  }
}
