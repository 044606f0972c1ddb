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

import dev.ratchet.directory.verify.EntryDigests;
import dev.ratchet.model.Format;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Types;
import dev.ratchet.state.StateCodec;
import dev.ratchet.state.change.Op;
import dev.ratchet.state.change.Removals;
import dev.ratchet.write.fixture.TwoStores;
import dev.ratchet.write.fixture.WritableStore;
import dev.ratchet.write.request.Mod;
import dev.ratchet.write.request.ParsedWrite;
import dev.ratchet.write.request.WriteGuard;
import dev.ratchet.write.request.WriteOptions;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What two servers show once each has taken writes that the other had not seen. */
class MergingTest extends TwoStores {
  private static final String DAN = "uid=dan,ou=icu,o=h";
  private static final String ADD_DAN = modify(NURSES, "add: member|member: " + DAN);

  @Test
  void addsAndDeletesOfValuesAllHold() {
    save(east, modify(BOB, "add: mail|mail: gone@h|mail: stays@h"));
    heal();
    save(east, modify(BOB, "add: mail|mail: east@h"), modify(BOB, "delete: mail|mail: GONE@h"));
    save(west, modify(BOB, "add: mail|mail: west@h"));
    assertThat(healed(BOB, "mail")).containsExactly("stays@h", "east@h", "west@h");
  }

  @Test
  void permitsThatTwoServersGiveOrRenewAllHold() {
    editPermits(east, permit(Mod.Kind.ADD, "old"));
    heal();
    editPermits(west, permit(Mod.Kind.ADD, "clone"));
    editPermits(east, permit(Mod.Kind.DELETE, "old"), permit(Mod.Kind.ADD, "renewed"));
    assertThat(healed(BOB, Types.PERMIT.name())).containsExactly("clone", "renewed");
  }

  private static Mod permit(Mod.Kind kind, String text) {
    return new Mod(kind, Types.PERMIT.attr(), List.of(text.getBytes(StandardCharsets.UTF_8)));
  }

  private void editPermits(WritableStore server, Mod... mods) {
    passOnBoth(1_000);
    var update = new ParsedWrite.Modify(Dn.of(BOB), List.of(mods));
    assertThat(server.writer.write(update, WriteOptions.NONE, WriteGuard.NONE).join().saved())
        .isTrue();
  }

  @Test
  void editsHoldHoweverManyRemovalsTheyMissed() {
    save(east, modify(BOB, "add: mail|mail: gone@h|mail: stays@h"));
    heal();
    save(west, modify(BOB, "add: mail|mail: west@h|mail: 7@0"));
    save(west, modify(BOB, "delete: mail|mail: gone@h"));
    for (int round = 0; round < 3; round++) {
      addAndRemove(Forgetting.FROM_REMOVALS + 1, round);
    }
    assertThat(healed(BOB, "mail")).containsExactly("stays@h", "west@h");

    east.core.rollCall.complete(true);
    save(east, modify(BOB, "add: mail|mail: a@h"), modify(BOB, "add: mail|mail: b@h"));
    assertThat(healed(BOB, "mail")).containsExactly("stays@h", "west@h", "a@h", "b@h");
    assertThat(StateCodec.encode(west.entry(BOB).state())).hasSizeLessThan(1000);
  }

  @Test
  void aLaterDeleteEndsAnotherSpelling() {
    save(east, modify(BOB, "add: mail|mail: Ward@h"));
    heal();
    save(west, modify(BOB, "replace: mail|mail: ward@h"));
    save(east, modify(BOB, "delete: mail|mail: Ward@h"));
    assertThat(healed(BOB, "mail")).isEmpty();

    save(west, modify(BOB, "add: mail|mail: WARD@h"));
    assertThat(healed(BOB, "mail")).containsExactly("WARD@h");
  }

  @Test
  void aLaterDeleteEndsAnotherSpellingOnceItIsCondensedOrForgotten() {
    save(east, modify(BOB, "add: mail|mail: Ward@h|mail: Case@h"));
    heal();
    save(west, modify(BOB, "add: mail|mail: x@h"), modify(BOB, "delete: mail|mail: Ward@h"));
    save(west, modify(BOB, "add: mail|mail: WARD@h"));
    save(east, modify(BOB, "delete: mail|mail: Ward@h|mail: Case@h|-|add: mail|mail: case@h"));
    addAndRemove(Forgetting.FROM_REMOVALS + 1, 0);
    save(east, modify(BOB, "replace: title|title: condenses"));
    assertThat(healed(BOB, "mail")).containsExactly("x@h", "case@h");

    east.core.rollCall.complete(true);
    save(east, modify(BOB, "add: mail|mail: a@h"), modify(BOB, "add: mail|mail: b@h"));
    assertThat(StateCodec.encode(east.entry(BOB).state())).hasSizeLessThan(1000);
    assertThat(healed(BOB, "mail")).containsExactly("x@h", "case@h", "a@h", "b@h");
  }

  @Test
  void spellingsThatDifferInMoreThanCaseShowAsOne() {
    save(east, modify(BOB, "add: cn|cn: Jos\u00e9"));
    save(west, modify(BOB, "add: cn|cn: Jose\u0301"));
    assertThat(healed(BOB, "cn")).containsExactly("Some One", "Jos\u00e9");
  }

  @Test
  void aCertificateIsOneAttributeWithAndWithoutTheBinaryOption() {
    save(east, modify(BOB, "add: userCertificate;binary|userCertificate;binary: old"));
    save(east, modify(BOB, "replace: userCertificate|userCertificate: new"));
    assertThat(east.values(BOB, "userCertificate;binary")).containsExactly("new");
    assertThat(east.values(BOB, "userCertificate")).isEmpty();

    save(west, modify(BOB, "replace: userCertificate"));
    assertThat(healed(BOB, "userCertificate;binary")).isEmpty();

    save(east, modify(BOB, "add: userCertificate|userCertificate: a|userCertificate: b"));
    save(east, modify(BOB, "delete: userCertificate;binary|userCertificate;binary: a"));
    assertThat(healed(BOB, "userCertificate")).containsExactly("b");
    assertThat(healed(BOB, "userCertificate;binary")).isEmpty();
  }

  @Test
  void anAddWithTheBinaryOptionKeepsAnotherSitesEdits() {
    save(east, modify(BOB, "add: userCertificate|userCertificate: old"));
    heal();
    save(
        east,
        modify(
            BOB,
            "delete: userCertificate|userCertificate: old|-|add: userCertificate|userCertificate: new"));
    save(west, modify(BOB, "add: userCertificate;binary|userCertificate;binary: more"));
    assertThat(healed(BOB, "userCertificate")).containsExactlyInAnyOrder("new", "more");
  }

  @Test
  void aValueThatOneWriteRespeltOutlastsCondensing() {
    save(east, modify(BOB, "add: mail|mail: ward@h|mail: x@h"));
    save(east, modify(BOB, "delete: mail|mail: ward@h|-|add: mail|mail: Ward@h"));
    addAndRemove(500, 0);
    save(east, modify(BOB, "replace: title|title: condenses"));
    assertThat(healed(BOB, "mail")).contains("Ward@h");
  }

  @Test
  void aBuiltInClassThatWasRespeltAsItsOidCanBeDeleted() {
    save(east, modify(BOB, "add: objectClass|objectClass: uidObject"));
    save(
        east,
        modify(
            BOB,
            "delete: objectClass|objectClass: uidObject|-|add: objectClass|objectClass: 1.3.6.1.1.3.1"));
    save(east, modify(BOB, "delete: objectClass|objectClass: uidObject"));
    assertThat(healed(BOB, "objectClass")).doesNotContain("uidObject", "1.3.6.1.1.3.1");
  }

  private void addAndRemove(int count, int round) {
    String values =
        IntStream.range(0, count)
            .mapToObj(i -> "|mail: " + i + "@" + round)
            .collect(Collectors.joining());
    save(east, modify(BOB, "add: mail" + values), modify(BOB, "delete: mail" + values));
  }

  @Test
  void aReplaceRemovesEarlierValuesThatItNeverSawButNotLaterOnes() {
    save(west, modify(BOB, "add: mail|mail: earlier@h"));
    save(east, modify(BOB, "replace: mail|mail: only@h"));
    save(west, modify(BOB, "add: mail|mail: later@h"));
    assertThat(healed(BOB, "mail")).containsExactly("only@h", "later@h");
  }

  @Test
  void aReplaceOfKeysLeavesThoseThatItNeverSaw() {
    save(east, modify(BOB, "add: objectClass|objectClass: ldapPublicKey"));
    heal();
    save(west, modify(BOB, "add: sshPublicKey|sshPublicKey: west"));
    save(east, modify(BOB, "replace: sshPublicKey|sshPublicKey: east"));
    assertThat(healed(BOB, "sshPublicKey")).containsExactly("west", "east");
  }

  @Test
  void twoSpellingsOfAValueAreShownAndDeletedAsOne() {
    save(east, modify(BOB, "add: mail|mail: Bob@h"));
    save(west, modify(BOB, "add: mail|mail: bob@H"));
    assertThat(healed(BOB, "mail")).containsExactly("Bob@h");
    save(west, modify(BOB, "delete: mail|mail: BOB@h"));
    assertThat(healed(BOB, "mail")).isEmpty();
  }

  @Test
  void passwordsAndSingleValuesNeverMerge() {
    String change =
        "delete: userPassword|userPassword: "
            + east.values(BOB, "userPassword").getFirst()
            + "|-|add: userPassword|userPassword: ";
    save(east, modify(BOB, change + "east-password|-|add: displayName|displayName: East"));
    save(west, modify(BOB, change + "west-password|-|add: displayName|displayName: West"));
    assertThat(healed(BOB, "userPassword")).hasSize(1);
    assertThat(healed(BOB, "displayName")).containsExactly("West");
  }

  @Test
  void aRenameAndAnAddedValueBothHold() {
    save(east, rename(BOB, "uid=robert", null));
    save(west, modify(BOB, "add: uid|uid: bobby"));
    assertThat(healed("uid=robert,ou=icu,o=h", "uid")).containsExactly("robert", "bobby");
  }

  @Test
  void anEntryKeepsItsNamingValueAgainstAReplace() {
    save(east, rename(BOB, "uid=robert", null));
    save(west, modify(BOB, "replace: uid|uid: bob|uid: bobby"));
    assertThat(healed("uid=robert,ou=icu,o=h", "uid")).containsExactly("bob", "bobby", "robert");
    east.directory.tidy();
    assertThat(east.directory.holding(Types.UID, "robert".getBytes(StandardCharsets.UTF_8), 9))
        .hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRenameThatLosesLeavesAValueAsItsOwnEditsDid(boolean deleted) {
    save(east, modify(BOB, "add: uid|uid: robert"));
    if (deleted) {
      save(east, modify(BOB, "delete: uid|uid: robert"));
    }
    save(west, rename(BOB, "uid=robert", null));
    save(east, rename(BOB, "uid=bob", "ou=lab,o=h"));
    assertThat(healed("uid=bob,ou=lab,o=h", "uid"))
        .containsExactlyInAnyOrderElementsOf(deleted ? List.of("bob") : List.of("bob", "robert"));
  }

  @Test
  void aRenameThatLosesLeavesNoValueBehind() {
    save(east, rename(BOB, "uid=robert", null), rename(ANN, "uid=anna", null));
    save(west, rename(BOB, "uid=rob", null), rename(ANN, "uid=ann", "ou=lab,o=h"));
    assertThat(healed("uid=rob,ou=icu,o=h", "uid")).containsExactly("rob");
    assertThat(healed("uid=ann,ou=lab,o=h", "uid")).containsExactly("ann");
    save(east, "dn: uid=rob,ou=icu,o=h|changetype: modrdn|newrdn: uid=bert|deleteoldrdn: 0");
    assertThat(healed("uid=bert,ou=icu,o=h", "uid")).containsExactly("rob", "bert");
  }

  @Test
  void aMemberThatCameBeforeItsEntryEndsWithIt() {
    save(west, ADD_DAN);
    save(east, person(DAN));
    assertThat(healed(DAN, "memberOf")).containsExactly(NURSES);
    save(east, delete(DAN), person(DAN));
    assertThat(healed(DAN, "memberOf")).isEmpty();
    assertThat(healed(NURSES, "member")).containsExactly(ANN);
  }

  @Test
  void aMemberEndsWithADeleteThatNeverSawIt() {
    save(east, person(DAN));
    save(west, ADD_DAN);
    save(east, delete(DAN), person(DAN));
    assertThat(healed(DAN, "memberOf")).isEmpty();
    assertThat(healed(NURSES, "member")).containsExactly(ANN);
  }

  @Test
  void aMemberThatIsWrittenAfterADeleteWaitsForTheNextEntry() {
    east.save(person(DAN), delete(DAN), "dn: cn=new,o=h|objectClass: groupOfNames|member: " + DAN);
    east.save(ADD_DAN, person(DAN));
    assertThat(healed(DAN, "memberOf")).containsExactlyInAnyOrder(NURSES, "cn=new,o=h");
  }

  @Test
  void aMemberThatCameBeforeItsEntryFollowsItAndItsParent() {
    String eve = "uid=eve,ou=icu,o=h";
    save(east, ADD_DAN, modify(NURSES, "add: member|member: " + eve), person(DAN), person(eve));
    save(east, rename(DAN, "uid=daniel", null), rename("ou=icu,o=h", "ou=care", null));
    save(east, unit("ou=icu,o=h"), person(DAN), person(eve));
    assertThat(healed(NURSES, "member"))
        .containsExactlyInAnyOrder(
            "uid=ann,ou=care,o=h", "uid=daniel,ou=care,o=h", "uid=eve,ou=care,o=h");
  }

  @Test
  void aMemberFollowsTheRenameOfAnAncestorThatNeverSawIt() {
    renameAnAncestorOfUnseenMembersAndReuseTheirNames();
    assertThat(healed(NURSES, "member"))
        .containsExactly(
            "uid=ann,ou=care,o=h", "uid=dan,ou=care,o=h", "uid=eve,ou=night,ou=care,o=h");
  }

  @Test
  void aTextStaysEndedIfTheSecondFormatVacatedTheNamesBelowAnAncestor() {
    east.core.format = Format.SECOND;
    save(east, ADD_DAN);
    passOnBoth(1_000);
    long below = Removals.hash(",ou=icu,o=h".getBytes(UTF_8));
    east.core.originate(new Op.Vacate(east.entry("ou=icu,o=h").id(), below));
    east.core.format = Format.NEWEST;
    save(east, person(DAN));
    assertThat(healed(NURSES, "member")).containsExactly(ANN);
    save(east, ADD_DAN);
    assertThat(healed(NURSES, "member")).containsExactly(ANN, DAN);
  }

  private void renameAnAncestorOfUnseenMembersAndReuseTheirNames() {
    String deep = "uid=eve,ou=night,ou=icu,o=h";
    save(east, person(DAN), unit("ou=night,ou=icu,o=h"), person(deep));
    save(west, ADD_DAN, modify(NURSES, "add: member|member: " + deep));
    save(east, rename("ou=icu,o=h", "ou=care", null), unit("ou=icu,o=h"), person(DAN));
    save(east, unit("ou=night,ou=icu,o=h"), person(deep));

    assertThat(healed(DAN, "memberOf")).isEmpty();
    assertThat(healed(deep, "memberOf")).isEmpty();
  }

  @Test
  void aMemberWhoseEntryIsStillOnItsWayFollowsItsAncestor() {
    save(west, person(DAN));
    save(east, ADD_DAN, rename("ou=icu,o=h", "ou=care", null), unit("ou=icu,o=h"), person(DAN));

    assertThat(healed("uid=dan,ou=care,o=h", "memberOf")).containsExactly(NURSES);
    assertThat(healed(DAN, "memberOf")).isEmpty();
  }

  @Test
  void aMemberThatNamesNoEntrySurvivesARenameAndItsReversalWithinOneMillisecond() {
    east.save(
        ADD_DAN, rename("ou=icu,o=h", "ou=care", null), rename("ou=care,o=h", "ou=icu", null));
    east.save(modify(NURSES, "add: member|member: uid=eve,ou=icu,o=h"));

    assertThat(healed(NURSES, "member")).containsExactlyInAnyOrder(ANN, DAN, "uid=eve,ou=icu,o=h");
  }

  @Test
  void aRenameDoesNotBringBackAMemberThatWasRemovedElsewhere() {
    save(east, ADD_DAN, person(DAN));
    heal();
    save(west, modify(NURSES, "delete: member|member: " + DAN));
    save(east, rename(DAN, "uid=daniel", null));
    assertThat(healed(NURSES, "member")).containsExactly(ANN);
  }

  @Test
  void managersAndOwnersFollowRenamesOfTheEntryAndOfItsAncestors() {
    save(east, modify(CAT, "add: manager|manager: UID=Ann,ou=icu,o=h"));
    save(east, modify(NURSES, "add: owner|owner: " + ANN + "|owner: " + BOB + "|owner: " + CAT));
    save(east, rename(ANN, "uid=anna", null), rename("ou=icu,o=h", "ou=care", null));

    assertThat(healed(CAT, "manager")).containsExactly("uid=anna,ou=care,o=h");
    assertThat(healed(NURSES, "owner"))
        .containsExactlyInAnyOrder("uid=anna,ou=care,o=h", "uid=bob,ou=care,o=h", CAT);
    assertThat(healed(CAT, "subschemaSubentry")).containsExactly("cn=schema");
  }

  @Test
  void aManagerWhoIsSetElsewhereBeatsALaterRenameOfTheOldOne() {
    save(east, modify(CAT, "add: manager|manager: " + ANN));
    heal();
    save(west, modify(CAT, "replace: manager|manager: " + BOB));
    save(east, rename(ANN, "uid=anna", null));

    assertThat(healed(CAT, "manager")).containsExactly(BOB);
  }

  @Test
  void anOwnerSurvivesARenameAndItsReversalBesideAnEarlierAdd() {
    save(west, modify(NURSES, "add: owner|owner: " + BOB));
    save(east, modify(NURSES, "add: owner|owner: " + ANN), rename(ANN, "uid=anna", null));
    save(east, rename("uid=anna,ou=icu,o=h", "uid=ann", null));

    assertThat(healed(NURSES, "owner")).containsExactlyInAnyOrder(ANN, BOB);
  }

  @Test
  void anOwnerEndsWithItsEntryAndReturnsWithItUnlessReplaced() {
    long ann = east.entry(ANN).id();
    save(east, modify(NURSES, "add: owner|owner: " + ANN + "|owner: " + BOB));
    save(
        east,
        modify(CAT, "add: manager|manager: " + ANN),
        modify(BOB, "add: manager|manager: " + ANN));
    save(east, delete(ANN));
    assertThat(healed(NURSES, "owner")).containsExactly(BOB);
    assertThat(healed(BOB, "manager")).isEmpty();

    save(east, modify(CAT, "replace: manager|manager: " + BOB));
    assertThat(east.undelete(ANN, ann).join().saved()).isTrue();
    assertThat(healed(NURSES, "owner")).containsExactlyInAnyOrder(ANN, BOB);
    assertThat(healed(BOB, "manager")).containsExactly(ANN);
    assertThat(healed(CAT, "manager")).containsExactly(BOB);
    assertThat(healed(ANN, "ratchetFormerReference")).isEmpty();
  }

  @Test
  void aMoveCannotPassTheDepthLimitButTwoMovesLeaveUsableNames() {
    String a = chain("a", 60);
    String b = chain("b", 60);
    chain("c", 60);
    // Too many children to walk, so that the height is found from the parents.
    for (int i = 0; i < 300; i++) {
      east.save(unit("ou=wide" + i + ",ou=b,o=h"));
    }
    heal();
    save(east, rename("ou=b,o=h", "ou=b", a));
    String bMoved = b.replace("o=h", a);
    assertThat(east.code(rename("ou=c,o=h", "ou=c", bMoved))).isEqualTo(53);
    save(west, rename("ou=c,o=h", "ou=c", b));
    assertThat(west.code(rename("ou=b,o=h", "ou=b", a))).isEqualTo(53);
    String deepest = "ou=x,".repeat(59) + "ou=c," + bMoved;
    assertThat(healed(deepest, "ou")).containsExactly("x");
    assertThat(east.code(unit("ou=y," + deepest))).isEqualTo(34);
    east.save(rename("ou=c," + bMoved, "ou=c", "o=h"));
  }

  @Test
  void anEntryStopsGrowingButCanShrinkAndBeLocked() {
    String megabytes = "x".repeat(9 << 20);
    save(east, modify(BOB, "add: jpegPhoto|jpegPhoto: east" + megabytes));
    assertThat(east.code(modify(BOB, "add: audio|audio: " + megabytes))).isEqualTo(11);
    save(west, modify(BOB, "add: jpegPhoto|jpegPhoto: west" + megabytes));
    assertThat(healed(BOB, "jpegPhoto").size()).isEqualTo(2);
    assertThat(east.code(modify(BOB, "add: mail|mail: bob@h"))).isEqualTo(11);
    east.save(
        modify(BOB, "replace: userPassword|userPassword: another-one"),
        modify(BOB, "add: nsAccountLock|nsAccountLock: TRUE"),
        modify(BOB, "replace: jpegPhoto|jpegPhoto: " + megabytes),
        modify(BOB, "add: mail|mail: bob@h"));
    assertThat(east.code(modify(NURSES, "add: member|member: cn=" + "x".repeat(8000))))
        .isEqualTo(11);
  }

  private String chain(String top, int levels) {
    String dn = "o=h";
    for (int i = 0; i < levels; i++) {
      dn = "ou=" + (i == 0 ? top : "x") + "," + dn;
      east.save(unit(dn));
    }
    return dn;
  }

  private void heal() {
    exchange();
    assertThat(digest(east)).isEqualTo(digest(west));
  }

  private List<String> healed(String dn, String attribute) {
    heal();
    List<String> values = east.values(dn, attribute);
    assertThat(west.values(dn, attribute)).isEqualTo(values);
    return values;
  }

  private static List<Long> digest(WritableStore server) {
    List<Long> hashes = new ArrayList<>();
    EntryDigests.scan(server.directory, 0, Long.MAX_VALUE, (_, hash) -> hashes.add(hash));
    return hashes;
  }
}
