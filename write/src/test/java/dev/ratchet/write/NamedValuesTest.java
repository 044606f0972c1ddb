package dev.ratchet.write;

import static dev.ratchet.write.fixture.WritableStore.ANN;
import static dev.ratchet.write.fixture.WritableStore.BOB;
import static dev.ratchet.write.fixture.WritableStore.CAT;
import static dev.ratchet.write.fixture.WritableStore.NURSES;
import static dev.ratchet.write.fixture.WritableStore.delete;
import static dev.ratchet.write.fixture.WritableStore.modify;
import static dev.ratchet.write.fixture.WritableStore.person;
import static dev.ratchet.write.fixture.WritableStore.rename;
import static dev.ratchet.write.fixture.WritableStore.unit;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.search.Access;
import dev.ratchet.directory.search.Cursor;
import dev.ratchet.directory.search.Scope;
import dev.ratchet.model.Format;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Filter;
import dev.ratchet.schema.Types;
import dev.ratchet.state.change.Edit;
import dev.ratchet.state.change.Op;
import dev.ratchet.write.fixture.TwoStores;
import dev.ratchet.write.request.WriteResult;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Members, managers and owners: behind unapplied changes, as text, and among orphans. */
class NamedValuesTest extends TwoStores {
  private static final String ICU = "ou=icu,o=h";
  private static final String ANNA = "uid=anna,ou=icu,o=h";
  private static final String DAN = "uid=dan,ou=icu,o=h";
  private static final String LOST = "cn=LostAndFound,o=h";
  private static final String ANN_BECOMES_ANNA = rename(ANN, "uid=anna", null);
  private static final String ICU_BECOMES_CARE = rename(ICU, "ou=care", null);

  @Test
  void aRenameCarriesAMemberThatIsNotAppliedYet() throws Exception {
    pipeline(modify(NURSES, "add: member|member: " + DAN), ICU_BECOMES_CARE);
    assertThat(east.values(NURSES, "member"))
        .containsExactlyInAnyOrder("uid=ann,ou=care,o=h", "uid=dan,ou=care,o=h");
  }

  @Test
  void aManagerThatIsNotAppliedYetFollowsARenameAndADelete() throws Exception {
    pipeline(modify(CAT, "replace: manager|manager: " + ANN), ANN_BECOMES_ANNA);
    assertThat(east.values(CAT, "manager")).containsExactly(ANNA);
    pipeline(modify(CAT, "replace: manager|manager: " + BOB), delete(BOB));
    assertThat(east.values(CAT, "manager")).isEmpty();
  }

  @Test
  void aRenameBringsBackNoOwnerThatAnUnappliedReplaceRemoved() throws Exception {
    east.save(modify(NURSES, "add: owner|owner: " + ANN + "|owner: " + BOB));
    pipeline(modify(NURSES, "replace: owner|owner: " + CAT), ANN_BECOMES_ANNA);
    assertThat(east.values(NURSES, "owner")).containsExactly(CAT);
  }

  @Test
  void aRenameErasesNoOwnerThatAnUnappliedReplaceKept() throws Exception {
    east.save(modify(NURSES, "add: owner|owner: " + ANN));
    pipeline(modify(NURSES, "replace: owner|owner: " + ANN + "|owner: " + CAT), ANN_BECOMES_ANNA);
    assertThat(east.values(NURSES, "owner")).containsExactlyInAnyOrder(ANNA, CAT);
  }

  @Test
  void aUnitsRenameRevivesNoManagerThatAnUnappliedDeleteEnded() throws Exception {
    east.save(modify(CAT, "add: manager|manager: " + BOB));
    pipeline(delete(BOB), ICU_BECOMES_CARE);
    assertThat(east.values(CAT, "manager")).isEmpty();
  }

  @Test
  void aDeletedGroupKeepsMembersThatWereWrittenBeforeTheirEntries() {
    String eve = "uid=eve,ou=icu,o=h";
    east.save(
        modify(NURSES, "add: member|member: " + DAN + "|member: " + eve), person(DAN), person(eve));
    long nurses = east.entry(NURSES).id();
    long dan = east.entry(DAN).id();
    east.save(delete(NURSES), delete(DAN), rename(eve, "uid=eva", null), person(eve));
    east.directory.tidy();
    assertThat(east.undelete(NURSES, nurses).join().saved()).isTrue();
    assertThat(east.undelete(DAN, dan).join().saved()).isTrue();
    assertThat(east.values(NURSES, "member"))
        .containsExactlyInAnyOrder(ANN, DAN, "uid=eva,ou=icu,o=h");
    assertThat(east.values(DAN, "memberOf")).containsExactly(NURSES);
    assertThat(east.values(eve, "memberOf")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {Format.SECOND, Format.THIRD})
  void aValueThatNamesNobodyMovesWithAnEmptyUnitAndOutlivesIt(int writtenAt) {
    String starter = "uid=starter,ou=clinic,o=h";
    east.core.format = writtenAt;
    east.save(
        unit("ou=ward,o=h"),
        modify(NURSES, "add: member|member: uid=starter,ou=ward,o=h"),
        modify(CAT, "add: manager|manager: uid=starter,ou=ward,o=h"));
    east.core.format = Format.THIRD;
    long group = east.entry(NURSES).usnChanged();
    long report = east.entry(CAT).usnChanged();
    east.save(rename("ou=ward,o=h", "ou=clinic", null));
    assertThat(east.entry(NURSES).usnChanged()).isGreaterThan(group);
    assertThat(east.entry(CAT).usnChanged()).isGreaterThan(report);

    east.save(delete("ou=clinic,o=h"));
    assertThat(east.values(NURSES, "member")).containsExactlyInAnyOrder(ANN, starter);
    east.save(unit("ou=clinic,o=h"), person(starter), rename(starter, "uid=dan", null));
    assertThat(east.values("uid=dan,ou=clinic,o=h", "memberOf")).containsExactly(NURSES);
    assertThat(east.values(CAT, "manager")).containsExactly("uid=dan,ou=clinic,o=h");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aMemberFollowsAnEntryThatItsServerHadNotReceived(boolean renameFirst) {
    (renameFirst ? west : east).core.pass(60_000);
    east.save(person(DAN), rename(DAN, "uid=danny", null), person(DAN));
    west.save(modify(NURSES, "add: member|member: " + DAN));
    exchange();
    assertThat(west.values(NURSES, "member"))
        .containsExactlyInAnyOrder(ANN, "uid=danny,ou=icu,o=h");
  }

  @Test
  void aNameThatTwoServersFreedCanBeMeantForItsNextHolder() {
    west.core.pass(60_000);
    west.save(rename(BOB, "uid=rob", null));
    east.save(rename(BOB, "uid=bert", null), modify(CAT, "add: manager|manager: " + BOB));
    exchange();
    assertThat(east.values(CAT, "manager")).containsExactly(BOB);
  }

  @Test
  void ownersThatTwoSitesAddAndRenameAllHold() {
    east.save(modify(NURSES, "add: owner|owner: " + ANN), ANN_BECOMES_ANNA);
    west.save(modify(NURSES, "add: owner|owner: " + BOB), rename(BOB, "uid=rob", null));
    exchange();
    assertThat(east.values(NURSES, "owner")).containsExactlyInAnyOrder(ANNA, "uid=rob,ou=icu,o=h");
  }

  @Test
  void aRenameOrADeleteEditsNoOtherEntry() {
    east.save(
        modify(CAT, "add: manager|manager: " + ANN), modify(NURSES, "add: member|member: " + DAN));
    long icu = east.entry(ICU).id();
    long ann = east.entry(ANN).id();
    east.save(ICU_BECOMES_CARE);
    assertThat(east.lastChange()).extracting(Op::id).containsOnly(icu);
    east.save(delete("uid=ann,ou=care,o=h"));
    assertThat(east.lastChange()).extracting(Op::id).containsOnly(ann);
  }

  @Test
  void valuesThatNameALargeUnitItselfFollowIt() {
    for (int i = 0; i < 4_100; i++) {
      east.save(unit("ou=" + i + "," + ICU));
    }
    east.save(modify(CAT, "add: seeAlso|seeAlso: " + ICU), ICU_BECOMES_CARE);
    assertThat(east.values(CAT, "seeAlso")).containsExactly("ou=care,o=h");
  }

  @Test
  void textOfAnEarlierFormatIsEditedUnderTheNameThatItShows() {
    east.core.format = Format.SECOND;
    east.save(modify(NURSES, "add: owner|owner: " + DAN + "|-|add: member|member: " + DAN));
    east.core.format = Format.THIRD;
    String danny = "uid=danny,ou=icu,o=h";
    east.save(person(DAN), rename(DAN, "uid=danny", null));
    for (String attribute : List.of("owner", "member")) {
      String edit = ": " + attribute + "|" + attribute + ": ";
      assertThat(east.code(modify(NURSES, "add" + edit + danny))).isEqualTo(20);
      assertThat(east.code(modify(NURSES, "delete" + edit + DAN))).isEqualTo(16);
      east.save(modify(NURSES, "add" + edit + DAN));
      assertThat(east.values(NURSES, attribute)).contains(DAN, danny);
      east.save(modify(NURSES, "delete" + edit + DAN));
      assertThat(east.values(NURSES, attribute)).contains(danny).doesNotContain(DAN);
      east.save(modify(NURSES, "delete" + edit + danny));
      assertThat(east.values(NURSES, attribute)).doesNotContain(danny, DAN);
    }
  }

  @Test
  void anUndeleteGivesBackWhatADeleteOfTheSecondFormatTook() {
    long ann = east.entry(ANN).id();
    east.core.format = Format.SECOND;
    long cat = east.entry(CAT).id();
    east.save(
        modify(CAT, "add: manager|manager: " + ANN),
        modify(CAT, "delete: manager|manager: " + ANN),
        delete(ANN));
    east.core.pass(1_000);
    Edit note = new Edit.Value("ratchetFormerReference", (cat + " manager").getBytes(UTF_8), true);
    east.core.originate(new Op.Modify(ann, List.of(note)));
    east.core.format = Format.NEWEST;
    east.save(person(ANN), rename(ANN, "uid=other", null));
    assertThat(east.undelete(ANN, ann).join().saved()).isTrue();
    assertThat(east.values(CAT, "manager")).containsExactly(ANN);
  }

  @Test
  void textFollowsOnceItsAttributeIsDefinedToHoldNamesAndThenKeepsThatDefinition() {
    String text = "attributeTypes: ( 1.3.6.1.4.1.32473.1 NAME 'supervisor' SUP name )";
    String names = text.replace("SUP name", "SUP distinguishedName");
    east.save(modify("cn=schema", "add: attributeTypes|" + text), delete(BOB), person(BOB));
    east.core.pass(1_000);
    east.save(
        modify(
            CAT,
            "add: objectClass|objectClass: extensibleObject|-|add: supervisor|supervisor: " + BOB));
    east.core.pass(1_000);
    east.save(modify("cn=schema", "replace: attributeTypes|" + names));
    assertThat(east.values(CAT, "supervisor")).containsExactly(BOB);
    east.save(rename(BOB, "uid=rob", null));
    assertThat(east.values(CAT, "supervisor")).containsExactly("uid=rob,ou=icu,o=h");

    assertThat(east.code(modify("cn=schema", "replace: attributeTypes|" + text))).isEqualTo(53);
    east.save(
        modify(CAT, "delete: supervisor"), modify("cn=schema", "replace: attributeTypes|" + text));
  }

  @Test
  void aDefinitionStaysWhileHiddenValuesOrDeletedEntriesUseIt() {
    String text = "attributeTypes: ( 1.3.6.1.4.1.32473.1 NAME 'sponsor' SUP name )";
    String toText = modify("cn=schema", "replace: attributeTypes|" + text);
    long cat = east.entry(CAT).id();
    east.save(
        toText.replace("SUP name", "SUP distinguishedName"),
        modify(
            CAT, "add: objectClass|objectClass: extensibleObject|-|add: sponsor|sponsor: " + BOB),
        delete(BOB));
    assertThat(east.start(toText).join().message()).contains(CAT);

    east.save(delete(CAT));
    assertThat(east.start(toText).join().message()).contains("the deleted " + CAT);

    assertThat(east.undelete(CAT, cat).join().saved()).isTrue();
    east.save(modify(CAT, "replace: sponsor"), toText);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void ofARedefinitionAndAFirstValueOnlyTheEarlierIsSaved(boolean valueFirst) throws Exception {
    String toText =
        modify(
            "cn=schema",
            "replace: attributeTypes|attributeTypes: ( 1.3.6.1.4.1.32473.1 NAME 'myBoss' SUP name )");
    String value =
        modify(CAT, "add: objectClass|objectClass: extensibleObject|-|add: myBoss|myBoss: " + BOB);
    east.save(toText.replace("SUP name", "SUP distinguishedName"));
    long checks = east.core.checks();
    east.core.hold();
    var first = east.start(valueFirst ? value : toText);
    east.core.awaitCheck(checks + 1);
    var second = east.start(valueFirst ? toText : value);
    east.core.awaitCheck(checks + 2);
    east.core.release();

    assertThat(List.of(first.join().saved(), second.join().saved())).containsExactly(true, false);
    assertThat(east.values(CAT, "myBoss")).isEqualTo(valueFirst ? List.of(BOB) : List.of());
  }

  @Test
  void aTextMemberIsFoundThoughItsNormalFormIsNotStable() {
    String jana = "uid=J\u030cana,ou=icu,o=h";
    east.save(modify(NURSES, "add: member|member: " + jana), person(jana));
    Filter inGroup = Filter.Equal.of(Types.MEMBER_OF.attr(), Dn.of(NURSES));
    for (int i = 0; i < 100; i++) {
      east.save(unit("ou=" + i + ",o=h"));
    }
    Cursor cursor = east.directory.search(east.entry("o=h"), Scope.SUBTREE, inGroup, Access.ALL);
    List<String> found = new ArrayList<>();
    while (!cursor.done()) {
      if (cursor.next() instanceof Entry entry) {
        found.add(entry.toString());
      }
    }
    assertThat(found).containsExactlyInAnyOrder(ANN, jana);
  }

  @Test
  void aMemberWithAnOptionIsRefused() {
    assertThat(east.code(modify(NURSES, "add: member;lang-de|member;lang-de: " + BOB)))
        .isEqualTo(17);
  }

  @Test
  void aManagerFollowsAnOrphanBackToItsUndeletedUnit() {
    east.save(unit("ou=a,o=h"));
    exchange();
    long unit = east.entry("ou=a,o=h").id();
    west.save(person("uid=eve,ou=a,o=h"), modify(CAT, "add: manager|manager: uid=eve,ou=a,o=h"));
    east.save(delete("ou=a,o=h"));
    exchange();
    assertThat(east.values(CAT, "manager")).containsExactly("uid=eve," + LOST);
    long before = east.entry(CAT).usnChanged();
    assertThat(east.undelete("ou=a,o=h", unit).join().saved()).isTrue();
    assertThat(east.values(CAT, "manager")).containsExactly("uid=eve,ou=a,o=h");
    assertThat(east.entry(CAT).usnChanged()).isGreaterThan(before);
  }

  @Test
  void anOwnerMayBeGivenHerNextNameBeforeSheIsRenamed() {
    east.save(
        modify(NURSES, "add: owner|owner: " + ANN),
        modify(NURSES, "add: owner|owner: " + ANNA),
        modify(NURSES, "delete: owner|owner: " + ANN),
        ANN_BECOMES_ANNA);
    assertThat(east.values(NURSES, "owner")).containsExactly(ANNA);
  }

  @Test
  void anOwnerMayTakeANameThatAnotherOwnerHasHad() {
    east.save(modify(NURSES, "add: owner|owner: " + ANN + "|owner: " + BOB), ANN_BECOMES_ANNA);
    east.save(rename(ANNA, "uid=ann", null), rename(BOB, "uid=anna", null));
    assertThat(east.values(NURSES, "owner")).containsExactlyInAnyOrder(ANN, ANNA);
  }

  @Test
  void aPollIsToldOfAManagersRenameDeleteAndUndelete() {
    long ann = east.entry(ANN).id();
    east.save(modify(CAT, "add: manager|manager: " + ANN));
    long bystander = east.entry(BOB).usnChanged();
    east.save(ANN_BECOMES_ANNA);
    assertThat(east.entry(CAT).usnChanged()).isEqualTo(east.directory.appliedUsn());
    east.save(delete(ANNA));
    assertThat(east.entry(CAT).usnChanged()).isEqualTo(east.directory.appliedUsn());
    assertThat(east.undelete(ANNA, ann).join().saved()).isTrue();
    assertThat(east.entry(CAT).usnChanged()).isEqualTo(east.directory.appliedUsn());
    assertThat(east.entry(BOB).usnChanged()).isEqualTo(bystander);
  }

  @Test
  void aClientCannotWriteTheStoredForm() {
    String stored = "ratchet-entry=" + east.entry(BOB).id();
    assertThat(east.code(modify(CAT, "add: manager|manager: " + stored))).isEqualTo(21);
    assertThat(east.code(modify(NURSES, "add: member|member: " + stored))).isEqualTo(21);
  }

  @Test
  void anOrphanInheritsNoNameFromTheOrphanThatBeatIt() {
    east.save(unit("ou=a,o=h"), unit("ou=b,o=h"));
    exchange();
    east.save(person("uid=eve,ou=a,o=h"), delete("ou=b,o=h"));
    west.save(person("uid=eve,ou=b,o=h"), delete("ou=a,o=h"));
    exchange();
    east.save(delete("uid=eve," + LOST));
    assertThat(east.entry(LOST)).isNotNull();
    assertThat(east.entry("uid=eve," + LOST)).isNull();
  }

  @Test
  void anOrphanOfCrossedMovesKeepsItsPlaceWhenItIsRenamed() {
    east.save(rename(ICU, "ou=icu", "ou=lab,o=h"));
    west.core.pass(1_000);
    west.save(rename("ou=lab,o=h", "ou=lab", ICU));
    exchange();
    east.core.pass(60_000);
    east.save(rename("ou=icu," + LOST, "ou=care", null));
    assertThat(east.entry("uid=cat,ou=lab,ou=care," + LOST)).isNotNull();
  }

  /** Each is checked before the one ahead of it is applied. */
  private void pipeline(String... writes) throws InterruptedException {
    east.core.hold();
    List<CompletableFuture<WriteResult>> results = new ArrayList<>();
    for (String write : writes) {
      long checks = east.core.checks();
      results.add(east.start(write));
      east.core.awaitCheck(checks + 1);
    }
    east.core.release();
    assertThat(results).allMatch(result -> result.join().saved());
  }
}
