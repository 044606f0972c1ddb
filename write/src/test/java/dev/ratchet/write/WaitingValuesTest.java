package dev.ratchet.write;

import static dev.ratchet.write.fixture.WritableStore.BOB;
import static dev.ratchet.write.fixture.WritableStore.CAT;
import static dev.ratchet.write.fixture.WritableStore.NURSES;
import static dev.ratchet.write.fixture.WritableStore.delete;
import static dev.ratchet.write.fixture.WritableStore.modify;
import static dev.ratchet.write.fixture.WritableStore.person;
import static dev.ratchet.write.fixture.WritableStore.rename;
import static dev.ratchet.write.fixture.WritableStore.unit;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.entry.Stamped;
import dev.ratchet.directory.search.Access;
import dev.ratchet.directory.search.Cursor;
import dev.ratchet.directory.search.Scope;
import dev.ratchet.model.Format;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Filter;
import dev.ratchet.state.change.MemberKind;
import dev.ratchet.write.fixture.TwoStores;
import dev.ratchet.write.fixture.WritableStore;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Values that were written before their entries, on a server that is cut off from another. */
class WaitingValuesTest extends TwoStores {
  private static final String DAN = "uid=dan,ou=icu,o=h";
  private static final String WARD_DAN = "uid=dan,ou=ward,o=h";
  private static final List<String> BOTH = List.of("member", "owner");

  @ParameterizedTest
  @ValueSource(strings = {DAN, WARD_DAN})
  void aLaterRemovalOfTheEntryEndsAValueThatWaitedForIt(String dn) {
    save(west, edit("add", BOTH, dn));
    save(east, unit("ou=ward,o=h"), person(dn), edit("add", BOTH, dn), edit("delete", BOTH, dn));
    exchange();
    assertHeld(BOTH, dn, false);

    long nurses = east.entry(NURSES).id();
    save(east, delete(NURSES));
    east.directory.tidy();
    assertThat(east.undelete(NURSES, nurses).join().saved()).isTrue();
    exchange();
    assertHeld(BOTH, dn, false);

    save(west, edit("add", BOTH, dn));
    exchange();
    assertHeld(BOTH, dn, true);
    save(east, edit("delete", BOTH, dn));
    exchange();
    assertHeld(BOTH, dn, false);
  }

  @ParameterizedTest
  @ValueSource(strings = {DAN, WARD_DAN})
  void aLaterRemovalOfTheNameEndsAValueForTheEntry(String dn) {
    save(east, unit("ou=ward,o=h"), person(dn), edit("add", BOTH, dn));
    west.core.pass(60_000);
    save(west, edit("add", BOTH, dn), edit("delete", BOTH, dn));
    exchange();
    assertHeld(BOTH, dn, false);
    assertThat(east.entry(dn).linkedGroups(MemberKind.MEMBER)).isEmpty();
    assertThat(east.code(edit("delete", List.of("member"), dn))).isEqualTo(16);

    save(east, rename(dn, "uid=danny", null));
    String danny = dn.replace("dan", "danny");
    east.directory.tidy();
    assertHeld(BOTH, dn, false);
    exchange();
    assertHeld(BOTH, danny, false);
    save(east, edit("add", BOTH, danny));
    exchange();
    assertHeld(BOTH, danny, true);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void theLastWriteOfANameWinsWhereOnlyOneServerHasItsUnit(boolean removerHasUnit) {
    save(removerHasUnit ? west : east, unit("ou=ward,o=h"));
    save(east, edit("add", BOTH, WARD_DAN));
    save(west, edit("add", BOTH, WARD_DAN), edit("delete", BOTH, WARD_DAN));
    exchange();
    assertThat(east.values(NURSES, "member")).doesNotContain(WARD_DAN);
    assertThat(east.values(NURSES, "owner")).isEmpty();
    save(east, person(WARD_DAN));
    exchange();
    assertHeld(BOTH, WARD_DAN, false);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void twoValuesThatOneRenameBroughtTogetherStayTwoThroughTheNext(boolean moves) {
    String old = "uid=dan,ou=old,o=h";
    save(east, person(DAN), unit("ou=old,o=h"), edit("add", BOTH, WARD_DAN));
    save(east, edit("add", BOTH, old), edit("delete", BOTH, old));
    save(east, rename("ou=old,o=h", "ou=ward", null));
    save(east, moves ? rename(DAN, "uid=dan", "ou=ward,o=h") : delete("ou=ward,o=h"));
    exchange();
    BOTH.forEach(attribute -> assertThat(west.values(NURSES, attribute)).contains(WARD_DAN));
  }

  @Test
  void aRemovalDoesNotMakeAGroupOfNamesakesSlowToRead() {
    String tenant = "cn=admin,ou=t%d,o=h";
    String values =
        IntStream.range(0, 8000)
            .mapToObj(number -> "|member: " + tenant.formatted(number))
            .collect(Collectors.joining());
    save(east, modify(NURSES, "add: member" + values));
    save(east, edit("delete", List.of("member"), tenant.formatted(0)));

    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    long before = threads.getCurrentThreadCpuTime();
    assertThat(east.values(NURSES, "member")).hasSizeGreaterThanOrEqualTo(7999);
    assertThat(Duration.ofNanos(threads.getCurrentThreadCpuTime() - before))
        .isLessThan(Duration.ofSeconds(5));
  }

  @Test
  void whatOneServerWroteAsTwoValuesStaysTwoThoughAnotherHadRenamedTheEntry() {
    String danny = DAN.replace("dan", "danny");
    save(east, person(DAN), edit("add", BOTH, danny));
    exchange();
    save(east, rename(DAN, "uid=danny", null));
    save(west, edit("add", BOTH, DAN), edit("delete", BOTH, danny));
    exchange();
    assertHeld(BOTH, danny, true);
  }

  @ParameterizedTest
  @CsvSource({"dan, danny", "danny, dan"})
  void soDoesWhatTwoServersWroteThatBothLackedTheRename(String added, String removed)
      throws Exception {
    try (WritableStore third = new WritableStore(folder, 3, east)) {
      save(east, person(DAN), edit("add", BOTH, DAN.replace("dan", removed)));
      exchange();
      third.core.pull(east.core);
      save(east, rename(DAN, "uid=danny", null));
      save(west, edit("add", BOTH, DAN.replace("dan", added)));
      third.core.pull(west.core);
      third.core.now = west.core.now + 500;
      third.save(edit("delete", BOTH, DAN.replace("dan", removed)));
      west.core.pull(third.core);
      churnOwners(west, 100);
      exchange();
      assertHeld(BOTH, DAN.replace("dan", "danny"), true);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aLaterRemovalWinsWhereOneOfTheTwoServersGaveTheEntryThatName(boolean removerRenames) {
    save(removerRenames ? west : east, rename(BOB, "uid=dan", null));
    save(east, edit("add", BOTH, DAN));
    save(west, edit("add", BOTH, DAN), edit("delete", BOTH, DAN));
    exchange();
    assertHeld(BOTH, DAN, false);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anEarlierRemovalDoesNot(boolean removerHasEntry) {
    save(removerHasEntry ? east : west, person(DAN));
    save(east, edit("add", BOTH, DAN), edit("delete", BOTH, DAN));
    save(west, edit("add", BOTH, DAN));
    exchange();
    assertHeld(BOTH, DAN, true);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "replace: member|member: " + DAN,
        "replace: member|member: UID=Dan,ou=icu,o=h",
        "delete: member|member: " + DAN + "|-|replace: member|member: " + DAN,
        "delete: member|member: " + DAN + "|-|replace: member|member: UID=Dan,ou=icu,o=h",
        "delete: member|member: " + DAN + "|-|add: member|member: " + DAN
      })
  void aRequestThatKeepsAMemberRemovesNoneOfHisForms(String modifications) {
    List<String> member = List.of("member");
    for (boolean alsoLinked : List.of(false, true)) {
      String dn = alsoLinked ? DAN : DAN.replace("dan", "dana");
      save(east, person(dn));
      save(west, edit("add", member, dn));
      if (alsoLinked) {
        save(east, edit("add", member, dn));
      }
      exchange();
      save(east, modify(NURSES, alsoLinked ? modifications : modifications.replace("an,", "ana,")));
      exchange();
      assertHeld(member, dn, true);
    }
  }

  @Test
  void aReplaceKeepsAMemberWhoseOtherFormIsNotYetApplied() throws Exception {
    List<String> member = List.of("member");
    save(east, person(DAN), edit("add", member, DAN));
    save(west, edit("add", member, DAN));
    east.core.pass(1_000);
    east.core.hold();
    east.core.pull(west.core);
    long checks = east.core.checks();
    var replaced = east.start(edit("replace", member, DAN));
    east.core.awaitCheck(checks + 1);
    east.core.release();
    assertThat(replaced.join().saved()).isTrue();
    exchange();
    assertHeld(member, DAN, true);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aRemovedOwnerStaysAwayOnceRemovalsAreCondensed(boolean removerHasEntry) {
    List<String> owner = List.of("owner");
    save(removerHasEntry ? west : east, person(DAN));
    save(east, edit("add", owner, DAN));
    save(west, edit("add", owner, DAN), edit("delete", owner, DAN));
    exchange();
    assertHeld(owner, DAN, false);

    east.core.rollCall.complete(true);
    churnOwners(east, 100);
    exchange();
    assertHeld(owner, DAN, false);
  }

  @Test
  void aRemovalIsKeptWholeUntilEveryServerHasDeliveredItsEdits() {
    List<String> owner = List.of("owner");
    save(east, person(DAN), edit("add", owner, DAN));
    save(west, edit("add", owner, DAN), edit("delete", owner, DAN));
    churnOwners(west, 100);
    exchange();
    assertHeld(owner, DAN, false);

    west.core.rollCall.complete(true);
    churnOwners(west, 100);
    exchange();
    assertHeld(owner, DAN, false);
    assertThat(stampsOf(west.entry(NURSES))).hasSizeLessThan(100);
  }

  @ParameterizedTest
  @ValueSource(strings = {DAN, WARD_DAN})
  void aRemovalHoldsThoughThousandsMoreCouldNotWaitForTheOtherServer(String dn) {
    List<String> owner = List.of("owner");
    String kept = "uid=kept,ou=icu,o=h";
    save(east, person(DAN), edit("add", owner, DAN), rename(DAN, "uid=kept", null));
    exchange();
    save(east, unit("ou=ward,o=h"), person(dn), edit("add", owner, dn));
    save(west, edit("add", owner, dn), edit("delete", owner, dn));
    String many =
        IntStream.range(0, 4000)
            .mapToObj(number -> "|owner: uid=" + number + ",o=h")
            .collect(Collectors.joining());
    save(west, modify(NURSES, "add: owner" + many), modify(NURSES, "delete: owner" + many));
    churnOwners(west, 1);
    assertThat(stampsOf(west.entry(NURSES))).hasSizeLessThan(100);
    save(east, rename(dn, "uid=danny", null));
    exchange();
    assertHeld(owner, dn.replace("dan", "danny"), false);
    assertHeld(owner, kept, true);

    save(east, edit("add", owner, dn.replace("dan", "danny")));
    exchange();
    assertHeld(owner, dn.replace("dan", "danny"), true);
  }

  private void churnOwners(WritableStore server, int count) {
    for (int i = 0; i < count; i++) {
      String other = "uid=" + i + ",o=h";
      save(server, edit("add", List.of("owner"), other), edit("delete", List.of("owner"), other));
    }
  }

  @Test
  void lostAndFoundIsAValueWhetherItExistsOrNot() {
    String lost = "cn=LostAndFound,o=h";
    for (int round = 0; round < 2; round++) {
      save(east, edit("add", BOTH, lost));
      exchange();
      assertHeld(BOTH, lost, true);
      save(east, edit("delete", BOTH, lost));
      exchange();
      assertHeld(BOTH, lost, false);
      if (round == 0) {
        save(west, person("uid=eve,ou=lab,o=h"));
        save(east, delete(CAT), delete("ou=lab,o=h"));
        exchange();
      }
    }
    save(east, edit("add", BOTH, lost), delete("uid=eve," + lost));
    exchange();
    assertHeld(BOTH, lost, true);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anEntryThatCutsACycleDoesNotHoldTheNameThatItWasGiven(boolean movesOut) {
    String top = "ou=icu,cn=LostAndFound,o=h";
    save(east, rename("ou=icu,o=h", "ou=icu", "ou=lab,o=h"));
    save(west, rename("ou=lab,o=h", "ou=lab", "ou=icu,o=h"));
    exchange();
    save(east, edit("add", BOTH, "ou=icu,ou=lab," + top));
    exchange();
    assertHeld(BOTH, "ou=icu,ou=lab," + top, true);
    assertHeld(BOTH, top, false);

    save(east, movesOut ? rename(top, "ou=icu", "o=h") : rename("ou=lab," + top, "ou=lab", "o=h"));
    exchange();
    assertHeld(BOTH, movesOut ? "ou=icu,ou=lab,ou=icu,o=h" : "ou=icu,ou=lab,o=h", true);
    assertHeld(BOTH, "ou=icu,o=h", false);
  }

  @Test
  void theRemovalOfAnEntrysNextNameDoesNotRemoveIt() {
    east.save(edit("add", BOTH, BOB), edit("add", BOTH, DAN), edit("delete", BOTH, DAN));
    east.save(rename(BOB, "uid=dan", null));
    exchange();
    assertHeld(BOTH, DAN, true);
  }

  @ParameterizedTest
  @ValueSource(strings = {"first", "second", "second first", "first second"})
  void aValueStaysWithTheFirstToTakeItsNameThroughAConflict(String renamed) {
    save(west, edit("add", BOTH, DAN), person(DAN));
    long first = west.entry(DAN).id();
    save(east, person(DAN));
    long second = east.entry(DAN).id();
    long polled = west.entry(NURSES).usnChanged();
    exchange();
    assertHeld(BOTH, dn(first), true);
    assertHeld(BOTH, dn(second), false);
    assertThat(west.entry(NURSES).usnChanged()).isGreaterThan(polled);

    for (String who : renamed.split(" ", -1)) {
      save(east, rename(dn(who.equals("first") ? first : second), "uid=" + who, null));
      exchange();
      assertHeld(BOTH, dn(first), true);
      assertHeld(BOTH, dn(second), false);
    }
    save(east, delete(dn(first)));
    exchange();
    assertHeld(BOTH, dn(second), false);
  }

  @Test
  void plainTextStaysWithTheWinnerOfAConflictOfFormatTwo() {
    east.core.format = Format.SECOND;
    west.core.format = Format.SECOND;
    save(east, edit("add", BOTH, DAN));
    save(west, person(DAN));
    long loser = west.entry(DAN).id();
    save(east, person(DAN));
    east.core.format = Format.THIRD;
    save(east, person("uid=eve,o=h"));
    exchange();
    assertHeld(BOTH, dn(loser), false);
    assertHeld(BOTH, DAN, true);
  }

  @ParameterizedTest
  @ValueSource(strings = {"first", "second", "second first"})
  void andWithTheFirstToTakeItsNameUnderFormatThree(String renamed) {
    east.core.format = Format.SECOND;
    save(east, edit("add", BOTH, DAN));
    east.core.format = Format.THIRD;
    exchange();
    save(west, person(DAN));
    long first = west.entry(DAN).id();
    save(east, person(DAN));
    long second = east.entry(DAN).id();
    long polled = west.entry(NURSES).usnChanged();
    exchange();
    assertThat(west.entry(NURSES).usnChanged()).isGreaterThan(polled);
    for (String who : renamed.split(" ", -1)) {
      assertHeld(BOTH, dn(first), true);
      save(east, rename(dn(who.equals("first") ? first : second), "uid=" + who, null));
      exchange();
      assertHeld(BOTH, dn(second), false);
    }
    assertHeld(BOTH, dn(first), true);
  }

  @Test
  void aNamesakeWhoLeavesBeforeTheHealTakesNoValueAlong() {
    String danny = "uid=danny,ou=icu,o=h";
    save(west, edit("add", BOTH, DAN), person(DAN));
    save(east, person(DAN), rename(DAN, "uid=danny", null));
    exchange();
    assertHeld(BOTH, DAN, true);
    assertHeld(BOTH, danny, false);
  }

  @Test
  void aPollSeesAValuePassToAnEarlierTaker() {
    save(east, person(DAN));
    save(west, edit("add", BOTH, DAN), person(DAN), rename(DAN, "uid=danny", null));
    long polled = west.entry(NURSES).usnChanged();
    exchange();
    assertHeld(BOTH, DAN, true);
    assertThat(west.entry(NURSES).usnChanged()).isGreaterThan(polled);
  }

  @Test
  void aLoserOfFormatTwoTakesNoLaterValue() {
    east.core.format = Format.SECOND;
    west.core.format = Format.SECOND;
    save(west, person(DAN));
    long loser = west.entry(DAN).id();
    save(east, person(DAN));
    exchange();
    save(east, delete(DAN));
    east.core.format = Format.THIRD;
    save(east, edit("add", BOTH, DAN), person(DAN));
    exchange();
    assertHeld(BOTH, DAN, true);
    assertHeld(BOTH, dn(loser), false);
  }

  @Test
  void aSlowClockMakesNoLaterHolderTheFirst() {
    String danny = "uid=danny,ou=icu,o=h";
    west.core.pass(60_000);
    save(west, edit("add", BOTH, DAN), person(DAN), rename(DAN, "uid=danny", null));
    exchange();
    save(east, person(DAN));
    exchange();
    assertHeld(BOTH, danny, true);
    assertHeld(BOTH, DAN, false);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aRenameAfterTheClocksArePutBackKeepsAMember(boolean adderRenames) {
    passOnBoth(60_000);
    save(east, edit("add", BOTH, BOB), edit("add", BOTH, DAN));
    exchange();
    passOnBoth(-60_000);
    save(west, edit("delete", BOTH, DAN));
    exchange();
    save(adderRenames ? east : west, rename(BOB, "uid=dan", null));
    exchange();
    assertHeld(BOTH, DAN, true);
  }

  @ParameterizedTest
  @CsvSource({"'', false", "'ou=sub,', false", "'', true"})
  void norDoesItGiveAValueToOneWhoHadLeftTheUnit(String between, boolean byUndelete) {
    String old = "ou=old,o=h";
    String eve = "uid=eve," + between;
    String dan = "uid=dan," + between;
    save(east, unit(old));
    if (!between.isEmpty()) {
      save(east, unit(between + old));
    }
    save(east, person(eve + old), person(dan + old));
    long id = east.entry(old).id();
    passOnBoth(60_000);
    save(east, rename(eve + old, "uid=eve", "o=h"), delete(dan + old));
    exchange();
    passOnBoth(-60_000);

    String next = byUndelete ? old : "ou=new,o=h";
    if (byUndelete) {
      save(west, delete(old));
    }
    save(west, edit("add", BOTH, eve + next), edit("add", BOTH, dan + next));
    if (byUndelete) {
      assertThat(west.undelete(old, id).join().saved()).isTrue();
    } else {
      save(west, rename(old, "ou=new", null));
    }
    exchange();
    assertHeld(BOTH, "uid=eve,o=h", false);
    assertHeld(BOTH, eve + next, true);
    assertHeld(BOTH, dan + next, true);
  }

  @ParameterizedTest
  @CsvSource({"2, true", "3, true", "2, false", "3, false"})
  void anUndeleteOfAUnitTakesNoValueFromAnEntryOfItsSuccessor(int format, boolean addedInTime) {
    String ward = "ou=ward,o=h";
    String moved = "uid=dan,ou=next,o=h";
    save(east, unit(ward));
    long old = east.entry(ward).id();
    east.core.format = format;
    save(east, edit("add", BOTH, WARD_DAN));
    east.core.format = Format.NEWEST;
    save(east, delete(ward), unit(ward), rename(ward, "ou=next", null));
    if (addedInTime) {
      save(east, person(moved));
    }
    passOnBoth(1_000);
    assertThat(east.undelete(ward, old).join().saved()).isTrue();
    if (!addedInTime) {
      save(east, person(moved));
    }
    save(east, person(WARD_DAN));
    exchange();
    assertHeld(BOTH, moved, addedInTime);
    assertHeld(BOTH, WARD_DAN, !addedInTime);

    save(east, delete(WARD_DAN), delete(ward));
    exchange();
    assertHeld(BOTH, moved, addedInTime);
  }

  @Test
  void aValueOutlivesBothDeletesOfOneUnit() {
    String ward = "ou=ward,o=h";
    String team = "ou=team," + ward;
    String dan = "uid=dan," + team;
    save(east, unit(ward));
    long old = east.entry(ward).id();
    save(east, edit("add", BOTH, dan));
    save(east, delete(ward), unit(ward), unit(team), delete(team), delete(ward));
    passOnBoth(1_000);
    assertThat(east.undelete(ward, old).join().saved()).isTrue();
    save(east, delete(ward), unit(ward), unit(team), person(dan));
    exchange();
    assertHeld(BOTH, dan, true);
  }

  @Test
  void norDoesAValueThatIsWrittenAfterItGoThere() {
    String ward = "ou=ward,o=h";
    save(east, unit(ward));
    long old = east.entry(ward).id();
    save(east, delete(ward), unit(ward), person(WARD_DAN), rename(ward, "ou=next", null));
    passOnBoth(1_000);
    assertThat(east.undelete(ward, old).join().saved()).isTrue();
    save(east, edit("add", BOTH, WARD_DAN));
    exchange();
    assertHeld(BOTH, WARD_DAN, true);
    assertHeld(BOTH, "uid=dan,ou=next,o=h", false);
  }

  @Test
  void manyUndeletesAndNamesOfAUnitDoNotMakeAValueBelowItSlow() {
    String ward = "ou=ward,o=h";
    save(east, unit(ward), edit("add", BOTH, WARD_DAN));
    long id = east.entry(ward).id();
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    for (int round = 0; round < 40; round++) {
      save(east, rename(ward, "ou=w" + round, null));
      save(east, rename("ou=w" + round + ",o=h", "ou=ward", null), delete(ward));
      passOnBoth(1_000);
      assertThat(east.undelete(ward, id).join().saved()).isTrue();
      long before = threads.getCurrentThreadCpuTime();
      assertThat(east.values(NURSES, "owner")).containsExactly(WARD_DAN);
      assertThat(Duration.ofNanos(threads.getCurrentThreadCpuTime() - before))
          .isLessThan(Duration.ofSeconds(2));
    }
    save(east, person(WARD_DAN));
    exchange();
    assertHeld(BOTH, WARD_DAN, true);
    save(east, edit("delete", BOTH, WARD_DAN));
    exchange();
    assertHeld(BOTH, WARD_DAN, false);
  }

  private void assertHeld(List<String> attributes, String dn, boolean held) {
    for (WritableStore server : List.of(east, west)) {
      for (String attribute : attributes) {
        assertThat(server.values(NURSES, attribute).contains(dn)).as(attribute).isEqualTo(held);
        assertThat(finds(server, attribute, dn)).as("(%s=%s)", attribute, dn).isEqualTo(held);
      }
      if (server.entry(dn) != null) {
        assertThat(server.values(dn, "memberOf").contains(NURSES))
            .isEqualTo(held && attributes.contains("member"));
      }
    }
  }

  private static boolean finds(WritableStore server, String attribute, String dn) {
    Filter filter = Filter.Equal.of(server.directory.schema().attr(attribute), Dn.of(dn));
    Cursor cursor = server.directory.search(server.entry("o=h"), Scope.SUBTREE, filter, Access.ALL);
    while (!cursor.done()) {
      if (cursor.next() instanceof Entry entry && entry.toString().equals(NURSES)) {
        return true;
      }
    }
    return false;
  }

  private String dn(long id) {
    return String.valueOf(east.directory.get(id));
  }

  private static String edit(String kind, List<String> attributes, String dn) {
    return modify(
        NURSES,
        String.join(
            "|-|",
            attributes.stream()
                .map(name -> "%s: %s|%s: %s".formatted(kind, name, name, dn))
                .toList()));
  }

  private static List<Stamped> stampsOf(Entry entry) {
    List<Stamped> stamps = new ArrayList<>();
    entry.stamps(stamps::add);
    return stamps;
  }
}
