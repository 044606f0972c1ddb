package dev.ratchet.reconcile.undo;

import static dev.ratchet.write.fixture.WritableStore.ADMIN;
import static dev.ratchet.write.fixture.WritableStore.ANN;
import static dev.ratchet.write.fixture.WritableStore.BOB;
import static dev.ratchet.write.fixture.WritableStore.NURSES;
import static dev.ratchet.write.fixture.WritableStore.modify;
import static dev.ratchet.write.fixture.WritableStore.person;
import static org.assertj.core.api.Assertions.assertThat;

import com.unboundid.ldap.sdk.LDAPException;
import dev.ratchet.reconcile.write.OperatorWrites;
import dev.ratchet.security.Security;
import dev.ratchet.security.hashing.SiteHelp;
import dev.ratchet.write.request.Requester;
import dev.ratchet.write.request.WriteOptions;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An undo keeps what others have written, whenever that arrives. */
class OthersChangesUndoTest extends UndoFixture {
  @Test
  void nothingIsDeletedWhileASiteIsUnheard() {
    String dee = "uid=dee,o=h";
    as(job, person(dee));
    heardEverySite = false;
    assertThat(undo()).anyMatch(line -> line.startsWith("PROBLEM " + dee + ": not deleted"));
    assertThat(signsIn(dee, "pw")).isFalse();
    heardEverySite = true;
    assertThat(undo()).containsExactly("UNDONE " + dee + ": deleted");
  }

  @Test
  void othersLaterChangesAreKeptAndListed() {
    as(
        job,
        modify(ANN, "replace: sn|sn: Bad|-|add: mail|mail: bad@h|-|replace: cn|cn: Bad"),
        modify(BOB, "replace: sn|sn: Bad"));
    as(
        admin,
        modify(ANN, "replace: sn|sn: Good|-|add: mail|mail: good@h"),
        modify(BOB, "replace: sn|sn: Good"));
    as(job, modify(BOB, "replace: sn|sn: Worse"));
    assertThat(undo())
        .satisfiesExactly(
            line ->
                assertThat(line).startsWith("LEFT " + ANN + ": kept the change of sn by " + ADMIN),
            line -> assertThat(line).startsWith("LEFT " + BOB),
            line -> assertThat(line).isEqualTo("UNDONE " + ANN + ": set cn, mail"),
            line -> assertThat(line).isEqualTo("UNDONE " + BOB + ": set sn"));
    assertThat(Stream.of("sn", "mail", "cn").flatMap(name -> east.values(ANN, name).stream()))
        .containsExactly("Good", "good@h", "Some One");
    assertThat(east.values(BOB, "sn")).containsExactly("Good");
  }

  @Test
  void aWriteThatHasYetToArriveBeatsTheUndo() {
    as(job, modify(ANN, "replace: sn|sn: Bad"), modify(NURSES, "add: member|member: " + BOB));
    exchange();
    save(
        west,
        modify(ANN, "replace: sn|sn: Good"),
        modify(NURSES, "delete: member|member: " + BOB),
        modify(NURSES, "add: member|member: " + BOB));
    assertThat(undo()).hasSize(2);
    exchange();
    assertThat(east.values(ANN, "sn")).containsExactly("Good");
    assertThat(east.values(NURSES, "member")).contains(BOB);
  }

  @Test
  void aWriteInACutOffSiteBeatsTheUndoThoughTheJobWentOnAfterIt() {
    heardEverySite = false;
    as(job, modify(ANN, "replace: sn|sn: Bad"), modify(NURSES, "add: member|member: " + BOB));
    passOnBoth(1000);
    save(west, modify(ANN, "replace: sn|sn: Good"), modify(NURSES, "add: member|member: " + BOB));
    as(
        job,
        modify(ANN, "add: objectClass|objectClass: shadowAccount|-|add: shadowMax|shadowMax: 1"),
        modify(ANN, "add: objectClass|objectClass: simpleSecurityObject"),
        modify(ANN, "replace: cn|cn: Bad"),
        modify(NURSES, "add: member|member: " + JOB));

    assertThat(undo()).hasSize(2).allMatch(line -> line.startsWith("UNDONE"));
    exchange();

    assertThat(east.values(ANN, "sn")).containsExactly("Good");
    assertThat(east.values(ANN, "cn")).containsExactly("Some One");
    assertThat(east.values(ANN, "objectClass")).doesNotContain("shadowAccount");
    assertThat(east.values(NURSES, "member")).contains(BOB).doesNotContain(JOB);
  }

  @Test
  void aRunAfterTheHealBringsBackWhatTheJobHadBeatenUnseen() throws LDAPException {
    try (Security far = new Security(west.directory, west.writer, west.core, SiteHelp.NONE, null)) {
      OperatorWrites lee = new OperatorWrites(far, far.operator(), Requester.STEADFAST, "lee@desk");
      assertThat(
              lee.write(west.parse(modify(ANN, "replace: sn|sn: Good")), WriteOptions.NONE).saved())
          .isTrue();
    }
    as(job, modify(ANN, "replace: sn|sn: Bad"));
    assertThat(undo()).hasSize(1);
    exchange();

    assertThat(undo()).containsExactly("UNDONE " + ANN + ": set sn");
    assertThat(east.values(ANN, "sn")).containsExactly("Good");
  }

  @Test
  void noKeyComesBackPastALaterReplace() {
    String keys = "replace: sshPublicKey|sshPublicKey: ";
    for (String dn : List.of(ANN, BOB)) {
      as(admin, modify(dn, "add: objectClass|objectClass: ldapPublicKey|-|" + keys + "old"));
    }
    begin();
    as(job, modify(ANN, keys + "wrong"), modify(BOB, keys + "wrong"));
    as(admin, modify(ANN, keys + "new"));
    undo();
    assertThat(east.values(ANN, "sshPublicKey")).containsExactly("new");
    assertThat(east.values(BOB, "sshPublicKey")).containsExactly("old");
    assertThat(undo()).allMatch(line -> line.startsWith("LEFT"));
  }

  @Test
  void aCorrectionByDeleteAndAddHasTheLastWord() {
    as(job, modify(ANN, "replace: sn|sn: Bad"));
    as(admin, modify(ANN, "delete: sn|sn: Bad|-|add: sn|sn: Good"));

    assertThat(undo()).singleElement().asString().contains("kept the change of sn");
    assertThat(east.values(ANN, "sn")).containsExactly("Good");
  }

  @Test
  void aWriteBetweenThePlanAndItsStepIsKept() {
    as(job, modify(ANN, "replace: sn|sn: Bad|-|replace: cn|cn: Bad"));
    beforeWrite =
        () -> {
          beforeWrite = () -> {};
          as(admin, modify(ANN, "replace: sn|sn: Good"));
        };
    assertThat(run(false, false)).contains("UNDONE " + ANN + ": set cn");
    assertThat(east.values(ANN, "sn")).containsExactly("Good");
  }

  @Test
  void anEntryWithAChangeThatTheHistoryLacksIsLeftAlone() {
    as(job, modify(ANN, "replace: sn|sn: Bad"));
    history.catchUp();
    records = false;
    as(admin, modify(ANN, "replace: sn|sn: Good"));
    assertThat(undo()).containsExactly("PROBLEM " + ANN + ": " + UndoRun.UNKNOWN_CHANGE);
  }

  @Test
  void anAddedEntryThatSomeoneUsesStaysWithoutItsPassword() {
    String dee = "uid=dee," + ICU;
    as(job, person(dee));
    as(admin, modify(NURSES, "add: member|member: " + dee));
    assertThat(undo()).hasSize(2).contains("UNDONE " + dee + ": voided userPassword");
    assertThat(east.values(dee, "sn")).isNotEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"replace: %1$s", "delete: %1$s|%1$s: one|%1$s: two|-|add: %1$s"})
  void aCorrectionOfTheJobsOnlyValueEndsAllOldOnes(String edit) {
    as(admin, modify(ANN, "add: title|title: one|title: two"));
    as(job, modify(ANN, edit.formatted("title") + "|title: bad"));
    as(admin, modify(ANN, "delete: title|title: bad|-|add: title|title: good"));
    undo();
    assertThat(east.values(ANN, "title")).containsExactly("good");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aLaterReplaceOfTheClassesHasTheLastWord(boolean hasSeenTheJob) {
    as(admin, modify(ANN, "add: objectClass|objectClass: shadowAccount"));
    exchange();
    as(
        job,
        modify(
            ANN,
            "delete: objectClass|objectClass: shadowAccount|-|add: objectClass|objectClass: extensibleObject"));
    List<String> classes = (hasSeenTheJob ? east : west).values(ANN, "objectClass");
    String replace =
        modify(ANN, "replace: objectClass|objectClass: " + String.join("|objectClass: ", classes));
    if (hasSeenTheJob) {
      as(admin, replace);
    } else {
      asAdminInWest(replace);
      exchange();
    }
    assertThat(undo()).noneMatch(line -> line.startsWith("PROBLEM"));
    assertThat(east.values(ANN, "objectClass")).containsExactlyInAnyOrderElementsOf(classes);
  }
}
