package dev.ratchet.reconcile.undo;

import static dev.ratchet.write.fixture.WritableStore.ANN;
import static dev.ratchet.write.fixture.WritableStore.BOB;
import static dev.ratchet.write.fixture.WritableStore.CAT;
import static dev.ratchet.write.fixture.WritableStore.NURSES;
import static dev.ratchet.write.fixture.WritableStore.delete;
import static dev.ratchet.write.fixture.WritableStore.modify;
import static dev.ratchet.write.fixture.WritableStore.person;
import static dev.ratchet.write.fixture.WritableStore.rename;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.model.Format;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Types;
import dev.ratchet.state.change.Edit;
import dev.ratchet.state.change.MemberKind;
import dev.ratchet.state.change.Op;
import dev.ratchet.write.request.ParsedWrite;
import dev.ratchet.write.request.WriteOptions;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Whom an undo puts back in a group. */
class MemberUndoTest extends UndoFixture {
  private static final String GROUP = "cn=panel,o=h";
  private static final String DEE = "uid=dee,o=h";

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aRenamedUniqueMemberReturnsWithItsUid(boolean jobFirst) {
    as(
        admin,
        person(DEE),
        "dn: %s|objectClass: groupOfUniqueNames|uniqueMember: %s|uniqueMember: %s#'01'B"
            .formatted(GROUP, ANN, DEE));
    String removal =
        modify(
            GROUP,
            "delete: uniqueMember|uniqueMember: uid=%s,o=h#'01'B"
                .formatted(jobFirst ? "dee" : "di"));
    begin();
    List<Runnable> steps =
        List.of(() -> as(job, removal), () -> as(admin, rename(DEE, "uid=di", null)));
    (jobFirst ? steps : steps.reversed()).forEach(Runnable::run);
    assertThat(undo()).containsExactly("UNDONE " + GROUP + ": set uniqueMember");
    assertThat(east.values(GROUP, "uniqueMember"))
        .containsExactlyInAnyOrder(ANN, "uid=di,o=h#'01'B");
    assertThat(undo()).isEmpty();
  }

  private void letTheJobEmptyAPosixGroup() {
    as(
        admin,
        person(DEE),
        "dn: " + GROUP + "|objectClass: posixGroup|gidNumber: 10|memberUid: dee|memberUid: ann");
    as(job, modify(GROUP, "delete: memberUid"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aLeaversPosixGroupDoesNotGoToANamesake(boolean isNew) {
    letTheJobEmptyAPosixGroup();
    as(admin, delete(DEE), isNew ? person(DEE) : rename(BOB, "uid=dee", null));
    assertThat(undo()).anyMatch(line -> line.contains("left out the memberUid dee"));
    assertThat(east.values(GROUP, "memberUid")).containsExactly("ann");
  }

  @Test
  void anAccountThatGetsItsUidBackGetsItsPosixGroupToo() {
    letTheJobEmptyAPosixGroup();
    as(job, rename(DEE, "uid=di", null), person(DEE));
    assertThat(undo()).allMatch(line -> line.startsWith("UNDONE"));
    assertThat(east.values(GROUP, "memberUid")).containsExactlyInAnyOrder("ann", "dee");
  }

  private static String members(String kind, String... dns) {
    return modify(GROUP, kind + ": member|member: " + String.join("|member: ", dns));
  }

  private void letTheJobSwapBobForCat() {
    as(
        admin,
        person(DEE),
        "dn: %s|objectClass: groupOfNames|member: %s|member: %s".formatted(GROUP, ANN, BOB));
    exchange();
    begin();
    as(job, members("delete", BOB), members("add", CAT));
  }

  @ParameterizedTest
  @ValueSource(strings = {ANN + " " + CAT + " " + DEE, ANN + " " + CAT})
  void aLaterReplaceHasTheLastWordOnEveryMember(String listed) {
    letTheJobSwapBobForCat();
    as(admin, members("replace", listed.split(" ")));
    assertThat(undo()).singleElement().asString().contains("kept the change of member");
    assertThat(east.values(GROUP, "member")).containsExactlyInAnyOrder(listed.split(" "));
  }

  @Test
  void aReplaceThatHadNotSeenTheJobsChangesEndsAsItWasWritten() {
    letTheJobSwapBobForCat();
    asAdminInWest(members("replace", ANN, BOB, DEE));
    exchange();
    undo();
    assertThat(east.values(GROUP, "member")).containsExactlyInAnyOrder(ANN, BOB, DEE);
    assertThat(undo()).isEmpty();
  }

  @Test
  void afterAReplaceOfTooManyToListTheGroupIsLeftAndListed() {
    letTheJobEmptyAPosixGroup();
    as(
        admin,
        modify(
            GROUP,
            IntStream.rangeClosed(0, 10_000)
                .mapToObj(n -> "|memberUid: u" + n)
                .collect(Collectors.joining("", "replace: memberUid", ""))));
    assertThat(undo())
        .singleElement()
        .asString()
        .startsWith("PROBLEM " + GROUP + ": left memberUid");
    assertThat(east.values(GROUP, "memberUid")).hasSize(10_001);
  }

  @ParameterizedTest
  @CsvSource({"6, true", "6, false", "5, true", "5, false"})
  void aMemberThatIsWrittenAgainGoesByWhoDidThat(int format, boolean byJob) {
    east.core.format = format;
    as(job, modify(NURSES, "add: member|member: " + BOB));
    as(
        byJob ? job : admin,
        modify(NURSES, "delete: member|member: %1$s|-|add: member|member: %1$s".formatted(BOB)));

    // Format 5 has no event of such a write.
    assertThat(undo())
        .singleElement()
        .asString()
        .startsWith(format == Format.FIFTH ? "PROBLEM" : byJob ? "UNDONE" : "LEFT");
    assertThat(east.values(NURSES, "member").contains(BOB))
        .isEqualTo(format == Format.FIFTH || !byJob);
  }

  @Test
  void aReplaceThatHadNotSeenTheUndoHasTheLastWordToo() {
    letTheJobSwapBobForCat();
    exchange();
    undo();
    asAdminInWest(members("replace", ANN, CAT));
    exchange();

    undo();

    assertThat(east.values(GROUP, "member")).containsExactlyInAnyOrder(ANN, CAT);
  }

  @Test
  void theJobsOwnReplaceIsTakenBack() {
    letTheJobSwapBobForCat();
    as(job, members("replace", ANN, CAT, DEE));
    undo();
    assertThat(east.values(GROUP, "member")).containsExactlyInAnyOrder(ANN, BOB);
  }

  @Test
  void anAccountStaysIfSomeoneElsePutItInAPosixGroup() {
    String group = "cn=unix,o=h";
    as(admin, "dn: " + group + "|objectClass: posixGroup|gidNumber: 7000");
    as(
        job,
        person("uid=dee,o=h"),
        person("uid=eve,o=h"),
        modify(group, "add: memberUid|memberUid: eve"));
    as(admin, modify(group, "add: memberUid|memberUid: dee"));
    assertThat(undo())
        .filteredOn(line -> line.endsWith(": deleted"))
        .containsExactly("UNDONE uid=eve,o=h: deleted");
  }

  @Test
  void aSecondRunKnowsAValueThatTheFirstStoredInAnotherForm() {
    String panel = "cn=panel,o=h";
    String bob = BOB + "#'01'B";
    byte[] imported = bob.getBytes(UTF_8);
    as(admin, "dn: " + panel + "|objectClass: groupOfUniqueNames|uniqueMember: " + ANN);
    east.core.originate(
        new Op.Modify(
            east.entry(panel).id(),
            List.of(
                new Edit.MemberName(
                    MemberKind.UNIQUE_MEMBER,
                    Types.UNIQUE_MEMBER.normalize(imported),
                    imported,
                    true))));
    begin();
    as(job, modify(panel, "delete: uniqueMember|uniqueMember: " + bob));
    assertThat(undo()).containsExactly("UNDONE " + panel + ": set uniqueMember");
    assertThat(undo()).isEmpty();
    assertThat(east.values(panel, "uniqueMember")).contains(bob);
  }

  @ParameterizedTest
  @CsvSource({"0, true", "10001, true", "0, false"})
  void aReplaceHasTheLastWordOnAMemberThatTheJobHadDeleted(int others, boolean isLinked) {
    String group =
        "dn: %s|objectClass: groupOfNames|member: %s|member: %s".formatted(GROUP, ANN, DEE);
    as(admin, isLinked ? person(DEE) : group, isLinked ? group : person(DEE));
    as(admin, modify(NURSES, "add: member|member: " + DEE));
    begin();
    as(job, delete(DEE));
    as(admin, members("replace", ANN, BOB) + many("|member: cn=%d", others));

    assertThat(undo()).noneMatch(line -> line.startsWith("PROBLEM"));

    assertThat(east.values(DEE, "memberOf")).containsExactly(NURSES);
    begin();
    as(job, members("delete", BOB));
    undo();
    assertThat(east.values(GROUP, "member")).contains(BOB).doesNotContain(DEE);
  }

  @Test
  void aReplaceLeavesAMemberThatSomeoneElseHadDeleted() {
    as(admin, person(DEE), "dn: %s|objectClass: groupOfNames|member: %s".formatted(GROUP, DEE));
    long dee = east.entry(DEE).id();
    String early = since;
    as(admin, delete(DEE), members("replace", ANN));
    begin();
    ParsedWrite undelete = new ParsedWrite.Undelete(Dn.of(DEE), dee);
    assertThat(security.write(admin, undelete, WriteOptions.NONE).join().saved()).isTrue();
    as(job, delete(DEE));
    since = early;
    undo();
    assertThat(east.values(GROUP, "member")).containsExactlyInAnyOrder(ANN, DEE);
  }

  @Test
  void anAccountThatSomeoneHasRenamedBackGetsItsPosixGroup() {
    as(
        admin,
        person(DEE),
        "dn: " + GROUP + "|objectClass: posixGroup|gidNumber: 10|memberUid: dee");
    as(
        job,
        rename(DEE, "uid=di", null),
        modify(GROUP, "delete: memberUid|memberUid: dee|-|add: memberUid|memberUid: di"));
    as(admin, rename("uid=di,o=h", "uid=dee", null));
    undo();
    assertThat(east.values(GROUP, "memberUid")).containsExactly("dee");
  }
}
