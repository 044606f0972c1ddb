package dev.ratchet.reconcile.recover;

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
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.recycle.RecycleBin;
import dev.ratchet.directory.recycle.SubtreeChoice;
import dev.ratchet.directory.search.Access;
import dev.ratchet.directory.search.Cursor;
import dev.ratchet.directory.search.Scope;
import dev.ratchet.directory.verify.ConflictReport;
import dev.ratchet.reconcile.plan.UndeletePlan;
import dev.ratchet.reconcile.plan.ValuePlan;
import dev.ratchet.reconcile.write.Undeletes;
import dev.ratchet.schema.Filter;
import dev.ratchet.schema.Times;
import dev.ratchet.state.change.Edit;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.state.change.Op;
import dev.ratchet.write.fixture.WritableStore;
import dev.ratchet.write.request.Mod;
import dev.ratchet.write.request.ParsedWrite;
import dev.ratchet.write.request.WriteGuard;
import dev.ratchet.write.request.WriteOptions;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Whole recoveries. */
class RecoveryTest extends RecoveryFixture {
  private static final String ICU = "ou=icu,o=h";
  private static final String PANEL = "cn=panel,o=h";
  private static final String UID = "#'01'B";
  private static final String LOST = "cn=LostAndFound,o=h";
  private static final WriteOptions TREE = new WriteOptions(null, false, false, false, true);

  @Test
  void membersComeBackWithTheirEnds() throws Exception {
    save(
        east,
        modify(NURSES, "add: objectClass|objectClass: ratchetTimedGroup"),
        modify(
            NURSES,
            "add: member|member: %1$s|-|add: ratchetMemberEnd|ratchetMemberEnd: %2$s %1$s"
                .formatted(BOB, Times.text(east.core.timeMillis() + 3_600_000))));
    backUp();
    save(east, modify(NURSES, "delete: ratchetMemberEnd|-|delete: member|member: " + BOB));
    run(false, List.of("member"), NURSES);
    assertThat(east.values(NURSES, "member")).contains(BOB);
    east.core.pass(7_200_000);
    assertThat(east.values(NURSES, "member")).doesNotContain(BOB);
  }

  private void nurseForAnHour(String dn) throws Exception {
    asOperator(
        modify(
            NURSES,
            "add: member|member: %1$s|-|add: ratchetMemberEnd|ratchetMemberEnd: %2$s %1$s"
                .formatted(dn, Times.text(east.core.timeMillis() + 3_600_000))));
  }

  @Test
  void aUrlComesBackWithThePresentNameOfItsBase() throws Exception {
    String group = "cn=all,o=h";
    save(east, "dn: " + group + "|objectClass: groupOfURLs|memberURL: ldap:///ou=icu,o=h??one");
    backUp();
    save(
        east,
        modify(group, "delete: memberURL"),
        WritableStore.rename("ou=icu,o=h", "ou=ward", null));
    assertThat(recover(group)).hasSize(1);
    assertThat(east.values(group, "memberURL")).containsExactly("ldap:///ou=ward,o=h??one");
    assertThat(recover(group)).isEmpty();
  }

  @Test
  void anAttributeThatIsNamedWithAnOptionLeavesItsOtherValues() throws Exception {
    String titles = "replace: title|title: %s|-|replace: title;lang-de|title;lang-de: %s";
    save(east, modify(BOB, titles.formatted("Nurse", "Pfleger")));
    backUp();
    save(east, modify(BOB, titles.formatted("Matron", "Falsch")));
    assertThat(run(false, List.of("title;lang-de"), BOB))
        .containsExactly(BOB + ": set title;lang-de");
    assertThat(east.values(BOB, "title")).contains("Matron").doesNotContain("Nurse");
  }

  @Test
  void aDeletedMemberKeepsItsEnd() throws Exception {
    backUp();
    nurseForAnHour(BOB);
    save(east, delete(BOB));
    assertThat(recover(NURSES)).isEmpty();
    assertThat(east.values(NURSES, "ratchetMemberEnd")).hasSize(1);
  }

  @Test
  void aMemberThatMovesBackToItsAttributeLosesAnEndThatTheBackupLacks() throws Exception {
    makeBobAUniqueMember();
    backUp();
    moveBobToMember();
    endBobInAnHour();
    recover(NURSES);
    east.core.pass(7_200_000);
    assertThat(east.values(NURSES, "uniqueMember")).containsExactly(BOB);
    assertThat(east.values(NURSES, "ratchetMemberEnd")).isEmpty();
  }

  @Test
  void aMemberThatMovesBackToItsAttributeKeepsTheBackupsEnd() throws Exception {
    makeBobAUniqueMember();
    endBobInAnHour();
    backUp();
    moveBobToMember();
    assertThat(recover(NURSES)).singleElement().asString().doesNotContain("!");
    assertThat(east.values(NURSES, "uniqueMember")).containsExactly(BOB);
    east.core.pass(7_200_000);
    assertThat(east.values(NURSES, "uniqueMember")).isEmpty();
  }

  private void makeBobAUniqueMember() throws Exception {
    asOperator(modify(NURSES, "add: objectClass|objectClass: extensibleObject"));
    asOperator(modify(NURSES, "add: uniqueMember|uniqueMember: " + BOB));
  }

  private void moveBobToMember() throws Exception {
    asOperator(modify(NURSES, "delete: uniqueMember|-|add: member|member: " + BOB));
  }

  private void endBobInAnHour() throws Exception {
    String end = Times.text(east.core.timeMillis() + 3_600_000);
    asOperator(modify(NURSES, "add: ratchetMemberEnd|ratchetMemberEnd: " + end + " " + BOB));
  }

  @Test
  void eachEndIsWrittenWithItsMember() throws Exception {
    save(east, person(user("dee")));
    nurseForAnHour(BOB);
    nurseForAnHour(user("dee"));
    backUp();
    asOperator(modify(NURSES, "delete: member|member: " + BOB + "|member: " + user("dee")));
    Entry group = east.entry(NURSES);
    ValuePlan plan =
        new ValuePlan(
            new BackupEntries(backup.directory).copy(group.id()),
            group,
            group.dn(),
            List.of(),
            east.directory,
            east.directory.schema(),
            new BackupPolicy(Set.of(), Set.of(), Set.of()));
    for (int step = 0; step < 2; step++) {
      List<Mod> mods = plan.nextEdit(1).update().mods();
      Entry member = east.entry(new String(mods.getFirst().values().getFirst(), UTF_8));
      assertThat(mods.getLast().values())
          .map(end -> new String(end, UTF_8))
          .singleElement()
          .asString()
          .endsWith(member.uuid().toString());
    }
  }

  @Test
  void aPasswordTakesItsKeysAlong() throws Exception {
    save(east, modify(BOB, "add: objectClass|objectClass: extensibleObject"));
    backUp();
    save(
        east,
        modify(
            BOB,
            "replace: userPassword|userPassword: stolen|-|replace: sambaNTPassword|sambaNTPassword: "
                + "A".repeat(32)));
    run(false, List.of("userPassword"), BOB);
    assertThat(east.values(BOB, "sambaNTPassword")).isEmpty();
  }

  @Test
  void aFactorThatIsNotPutBackIsNamed() throws Exception {
    save(east, modify(BOB, "add: objectClass|objectClass: extensibleObject"));
    asOperator(modify(BOB, "replace: userAccountControl|userAccountControl: 262656"));
    backUp();
    asOperator(modify(BOB, "replace: userAccountControl|userAccountControl: 512"));
    assertThat(recover(BOB)).singleElement().asString().contains("--attribute userAccountControl");
    run(false, List.of("userAccountControl"), BOB);
    assertThat(east.values(BOB, "userAccountControl")).containsExactly("262656");
    assertThat(recover(BOB)).isEmpty();
  }

  @Test
  void aTokensParametersGoBackOnlyIfItHasTheBackupsSecret() throws Exception {
    asOperator(
        modify(
            "cn=schema",
            "add: attributeTypes|attributeTypes: ( 1.2.3.4 NAME 'oathOTPLength' SUP description )"));
    String token = "replace: oathSecret|oathSecret: %s|-|replace: oathOTPLength|oathOTPLength: %d";
    save(
        east,
        modify(BOB, "add: objectClass|objectClass: extensibleObject"),
        modify(BOB, token.formatted("old", 6)));
    backUp();
    save(east, modify(BOB, token.formatted("old", 7)));
    assertThat(recover(BOB)).hasSize(1);
    assertThat(east.values(BOB, "oathOTPLength")).containsExactly("6");
    save(east, modify(BOB, token.formatted("new", 8)));
    assertThat(recover(BOB)).isEmpty();
    assertThat(east.values(BOB, "oathOTPLength")).containsExactly("8");
  }

  @Test
  void aViewsNameStandsForItsState() throws Exception {
    backUp();
    asOperator(modify(BOB, "replace: userAccountControl|userAccountControl: 514"));
    asOperator(modify(BOB, "replace: accountExpires|accountExpires: 130000000000000000"));
    asOperator(modify(BOB, "replace: userPassword|userPassword: stolen-one"));
    run(false, List.of("userAccountControl", "accountExpires", "unicodePwd"), BOB);
    for (String name : List.of("nsAccountLock", "pwdEndTime", "userPassword")) {
      assertThat(east.values(BOB, name)).isEqualTo(backup.values(BOB, name));
    }
  }

  @Test
  void aDormantAccountThatIsAddedAgainStaysBarred() throws Exception {
    String dee = "uid=dee,o=h";
    asOperator(WritableStore.person(dee));
    asOperator("dn: cn=password-policy,cn=config|objectClass: ratchetPolicy|ratchetMaxIdle: 3600");
    passOnBoth(200_000_000);
    backUp();
    save(east, delete(dee));
    forget(backup.entry(dee).uuid());
    assertThat(recover(dee)).containsExactly(dee + ": added again");
    assertThat(security.bind(dee, "pw".getBytes(UTF_8), "127.0.0.1").join().code())
        .isEqualTo(ResultCode.INVALID_CREDENTIALS);
  }

  @Test
  void nothingIsAddedAgainWhileASiteIsUnheard() throws Exception {
    backUp();
    UUID bob = east.entry(BOB).uuid();
    save(east, delete(BOB));
    forget(bob);
    hearsEverySite = false;
    assertThat(recover(BOB)).singleElement().asString().contains("! not added again");
    assertThat(east.directory.get(bob)).isNull();
    hearsEverySite = true;
    assertThat(recover(BOB)).containsExactly(BOB + ": added again");
  }

  @Test
  void numbersThatNewcomersHaveTakenAreRefusedInBothRuns() throws Exception {
    save(east, account("a", 7001), account("b", 7002));
    backUp();
    save(
        east,
        delete(user("a")),
        number(user("b"), "uid", 7003),
        modify(user("b"), "replace: sn|sn: Wrong"));
    save(east, account("new1", 7001), account("new2", 7002));

    assertThat(recover(user("a"), user("b")))
        .containsExactly(
            user("a") + ": ! uidNumber 7001 is taken",
            user("b") + ": set sn ! uidNumber 7002 is taken");
  }

  @Test
  void aRingOfThousandsTurnsInOneChange() throws Exception {
    int count = 4097;
    for (int n = 0; n < count; n++) {
      east.save(group(n, 7000 + n));
    }
    backUp();
    east.core.pass(60_000);
    east.core.originate(
        IntStream.range(0, count)
            .mapToObj(n -> gid(groupDn(n), 7000 + (n + 1) % count))
            .toArray(Op[]::new));
    int changes = east.core.journal().size();

    assertThat(recover(BASE)).hasSize(count).allMatch(line -> line.endsWith(": set gidNumber"));
    assertThat(east.core.journal()).hasSize(changes + 1);
    assertThat(IntStream.range(0, count))
        .allMatch(n -> east.values(groupDn(n), "gidNumber").equals(List.of("" + (7000 + n))));
  }

  @Test
  void aRingIsRefusedWholeIfOneOfItsNumbersIsAName() throws Exception {
    save(east, group(0, 7000), group(1, 7001));
    backUp();
    save(
        east,
        number(groupDn(0), "gid", 7009),
        number(groupDn(1), "gid", 7000),
        number(groupDn(0), "gid", 7001),
        rename(groupDn(1), "gidNumber=7000", null).replace("deleteoldrdn: 1", "deleteoldrdn: 0"));

    assertThat(recover(BASE)).containsExactly(groupDn(0) + ": ! gidNumber 7000 is taken");
    assertThat(east.values(groupDn(0), "gidNumber")).containsExactly("7001");
    assertThat(east.values("gidNumber=7000,o=h", "gidNumber")).containsExactly("7000");
  }

  @Test
  void aRingThatAClientEntersMeanwhileIsLeftAsItIs() throws Exception {
    save(east, group(0, 7000), group(1, 7001));
    backUp();
    save(
        east,
        number(groupDn(0), "gid", 7009),
        number(groupDn(1), "gid", 7000),
        number(groupDn(0), "gid", 7001));
    beforeRenumbering = () -> save(east, number(groupDn(0), "gid", 7009), group(2, 7001));

    assertThat(run(false, List.of(), BASE))
        .hasSize(2)
        .allMatch(line -> line.contains("7001 is taken"));
    assertThat(ConflictReport.numberClashes(east.directory)).isEmpty();
  }

  /** Two sites can give out one number during a cut. */
  @Test
  void aRingIsRefusedWholeIfAnOutsiderSharesOneOfItsNumbers() throws Exception {
    save(east, group(0, 7000), group(1, 7001));
    backUp();
    save(east, group(2, 7009));
    east.core.pass(60_000);
    east.core.originate(gid(groupDn(0), 7001), gid(groupDn(1), 7000), gid(groupDn(2), 7000));

    assertThat(recover(BASE))
        .hasSize(2)
        .allMatch(line -> line.matches(".*: ! gidNumber 700. is taken"));
  }

  @Test
  void aNumberIsFreedByAnEntryThatLosesItsClass() throws Exception {
    save(east, account("a", 7001));
    backUp();
    save(east, delete(user("a")));
    save(
        east,
        modify(
            BOB,
            "add: objectClass|objectClass: posixAccount|-|add: uidNumber|uidNumber: 7001|-|add: gidNumber|gidNumber: 5|-|add: homeDirectory|homeDirectory: /"));

    assertThat(recover(BASE)).hasSize(2).contains(user("a") + ": undeleted");
  }

  @ParameterizedTest
  @MethodSource("withAndWithoutTheBin")
  void anOrphanComesBackAsOne(boolean binHasIt) throws Exception {
    String ward = "ou=ward,o=h";
    save(east, unit(ward));
    exchange();
    save(west, person("uid=eve," + ward));
    save(east, delete(ward));
    exchange();
    String eve = "uid=eve," + LOST;
    UUID uuid = east.entry(eve).uuid();
    backUp();
    save(east, delete(eve));
    if (!binHasIt) {
      forget(uuid);
    }

    assertThat(recover(eve)).containsExactly(eve + (binHasIt ? ": undeleted" : ": added again"));
    exchange();
    assertThat(west.entry(eve).uuid()).isEqualTo(uuid);
  }

  static List<Boolean> withAndWithoutTheBin() {
    return List.of(true, false);
  }

  @Test
  void anEntryWhoseLaterNameIsTakenGetsTheBackups() throws Exception {
    backUp();
    String lee = "uid=lee," + ICU;
    save(
        east,
        modify(ANN, "add: nsAccountLock|nsAccountLock: TRUE"),
        rename(ANN, "uid=lee", null),
        delete(lee),
        person(lee));

    assertThat(recover(ANN)).containsExactly(ANN + ": undeleted, and set uid");
    exchange();
    assertThat(west.values(ANN, "uid")).containsExactly("ann");
    assertThat(west.values(ANN, "nsAccountLock")).containsExactly("TRUE");
    assertThat(west.values(NURSES, "member")).containsExactly(ANN);
    assertThat(west.entry(lee).conflicted()).isFalse();
  }

  @Test
  void anEntryLeavesTheBinForAUnitThatWasMadeAgainByHand() throws Exception {
    backUp();
    save(east, modify(ANN, "add: nsAccountLock|nsAccountLock: TRUE"));
    assertThat(east.start(delete(ICU), TREE).join().saved()).isTrue();
    assertThat(recover(ANN))
        .containsExactly(ANN + ": ! its parent is deleted; bring back the parent first");
    save(east, unit(ICU));

    assertThat(recover(ANN)).containsExactly(ANN + ": undeleted");
    assertThat(east.values(ANN, "nsAccountLock")).containsExactly("TRUE");
  }

  @ParameterizedTest
  @MethodSource("withAndWithoutTheBin")
  void aLoserThatComesBackElsewhereIsStillALoser(boolean binHasIt) throws Exception {
    String twin = "uid=twin," + ICU;
    save(west, person(twin));
    save(east, person(twin));
    exchange();
    String loser =
        east.directory.get(west.directory.published().tree().conflicted()[0]).dn().toString();
    backUp();
    assertThat(east.start(delete(ICU), TREE).join().saved()).isTrue();
    save(east, unit(ICU));
    if (!binHasIt) {
      forget(backup.entry(loser).uuid());
    }

    assertThat(recover(loser))
        .containsExactly(loser + (binHasIt ? ": undeleted" : ": added again"));
    exchange();
    assertThat(west.entry(twin)).isNull();
    assertThat(west.entry(loser).conflicted()).isTrue();
  }

  @Test
  void namesThatDifferOnlyInCaseComeBackAsTwoWhereTheirRuleSaysSo() throws Exception {
    String type = "( 1.3.6.1.4.1.32473.9 NAME 'principal' EQUALITY caseExactMatch SUP name )";
    save(east, modify("cn=schema", "add: attributeTypes|attributeTypes: " + type));
    List<String> twins = List.of("principal=Ann," + ICU, "principal=ann," + ICU);
    twins.forEach(
        dn -> save(east, "dn: " + dn + "|objectClass: device|objectClass: extensibleObject|cn: x"));
    backUp();
    long icu = east.entry(ICU).id();
    assertThat(east.start(delete(ICU), TREE).join().saved()).isTrue();

    assertThat(new SubtreeChoice(east.directory, icu, null).choice().items())
        .map(item -> item.dn().toString())
        .containsAll(twins);
    assertThat(new Undeletes(east.directory).list(twins.getFirst(), "", 10).entries()).hasSize(1);
    assertThat(recover(BASE)).containsAll(twins.stream().map(dn -> dn + ": undeleted").toList());
  }

  @Test
  void theSamePlannerForeseesWhatAnUndeleteWouldRefuse() throws Exception {
    String below = "uid=below," + ANN;
    save(east, person(below), number(ANN, "uid", 7001));
    backUp();
    assertThat(east.start(delete(ICU), TREE).join().saved()).isTrue();
    save(east, account("new", 7001));

    assertThat(
            UndeletePlan.of(new Undeletes(east.directory).plan(ICU, true, ""), east.directory)
                .entries())
        .map(entry -> entry.dn() + ": " + entry.problem())
        .containsExactlyInAnyOrder(
            ICU + ": ",
            BOB + ": ",
            ANN + ": uidNumber 7001 is taken",
            below + ": its parent is deleted; bring back the parent first");
  }

  @Test
  void anEntryThatATreeDeleteHasOnlyHiddenIsNotAddedAgain() throws Exception {
    backUp();
    save(east, rename(CAT, "uid=cat", ICU));
    east.core.originate(new Op.HideTree(east.entry(ICU).id(), EntryId.BASE, 0));

    assertThatThrownBy(() -> recover(CAT)).hasMessageContaining("tree delete is still under way");
    assertThatThrownBy(() -> new Undeletes(east.directory).plan(ICU, true, ""))
        .hasMessageContaining("tree delete is still under way");
    Entry cat = backup.entry(CAT);
    var again =
        new ParsedWrite.Add(
            cat.dn(),
            east.parse(person(CAT)).mods(),
            new ParsedWrite.Original(cat.uuid(), cat.id(), false));
    assertThat(east.writer.write(again, WriteOptions.NONE, WriteGuard.NONE).join().code())
        .isEqualTo(ResultCode.BUSY);
  }

  @Test
  void aGroupThatWasEmptyInTheBackupIsAddedAgain() throws Exception {
    save(east, delete(ANN));
    backUp();
    save(east, delete(NURSES));
    forget(backup.entry(NURSES).uuid());

    assertThat(recover(NURSES)).containsExactly(NURSES + ": added again");
  }

  @Test
  void anEntryThatWasAddedAgainIsUndeletedTheNextTime() throws Exception {
    backUp();
    save(east, delete(BOB));
    forget(backup.entry(BOB).uuid());
    assertThat(recover(BOB)).containsExactly(BOB + ": added again");
    save(east, delete(BOB));
    assertThat(recover(BOB)).containsExactly(BOB + ": undeleted");
  }

  @Test
  void aDryRunForeseesTheValuesThatShowAgainWithTheirEntries() throws Exception {
    save(east, modify(CAT, "add: manager|manager: " + ANN));
    backUp();
    save(east, modify(NURSES, "add: member|member: " + BOB));
    assertThat(east.start(delete(ICU), TREE).join().saved()).isTrue();

    assertThat(recover(BASE))
        .containsExactly(
            NURSES + ": set member", ICU + ": undeleted", ANN + ": undeleted", BOB + ": undeleted");
    assertThat(east.values(CAT, "manager")).containsExactly(ANN);
  }

  @Test
  void aMemberWithAUidIsFoundByItsEntryAndNoNamesakeGetsIt() throws Exception {
    save(east, panel(ANN, BOB, user("early"), user("never")));
    backUp();
    save(east, rename(ANN, "uid=wed", null), person(ANN), person(user("early")));
    assertThat(recover(PANEL)).isEmpty();

    save(
        east,
        delete(BOB),
        person(BOB),
        modify(PANEL, "replace: uniqueMember|uniqueMember: " + CAT));
    assertThat(recover(PANEL)).singleElement().asString().contains("are deleted", "are newer");
    assertThat(east.values(PANEL, "uniqueMember"))
        .containsExactlyInAnyOrder("uid=wed," + ICU + UID, user("never") + UID);
  }

  @Test
  void aDryRunForeseesThatSuchAMemberShowsAgain() throws Exception {
    save(east, panel(ANN, CAT));
    backUp();
    save(east, delete(ANN));
    assertThat(recover(BASE)).containsExactly(ANN + ": undeleted");
    assertThat(east.values(PANEL, "uniqueMember")).containsExactlyInAnyOrder(ANN + UID, CAT + UID);
  }

  private static String panel(String... members) {
    return "dn: "
        + PANEL
        + "|objectClass: groupOfUniqueNames|uniqueMember: "
        + String.join(UID + "|uniqueMember: ", members)
        + UID;
  }

  @Test
  void aDryRunForeseesTheSchemasRefusal() throws Exception {
    backUp();
    save(
        east,
        modify(
            BOB,
            "add: objectClass|objectClass: ipHost|-|add: ipHostNumber|ipHostNumber: 10.0.0.1"));
    assertThat(run(true, List.of("objectClass"), BOB))
        .isEqualTo(run(false, List.of("objectClass"), BOB))
        .singleElement()
        .asString()
        .contains("ipHostNumber");
  }

  @Test
  void aDryRunForeseesThatARuleKeepsItsLastScope() throws Exception {
    String rule = "cn=desk,cn=config";
    save(
        east,
        "dn: " + rule + "|objectClass: ratchetAccessRule|ratchetRole: help-desk|member: " + CAT);
    backUp();
    save(east, modify(rule, "add: ratchetScope|ratchetScope: " + ICU));
    assertThat(recover(rule)).singleElement().asString().contains("! without a ratchetScope");
    assertThat(east.start(delete(ICU), TREE).join().saved()).isTrue();
    assertThat(recover(ICU, rule)).anyMatch(line -> line.contains("! without a ratchetScope"));
  }

  @Test
  void aDryRunForeseesThatAnEntryWouldGrowTooLarge() throws Exception {
    String half = "x".repeat(9 << 20);
    save(east, modify(BOB, "add: jpegPhoto|jpegPhoto: " + half));
    backUp();
    save(
        east, modify(BOB, "delete: jpegPhoto"), modify(BOB, "add: userPKCS12|userPKCS12: " + half));
    assertThat(recover(BOB)).singleElement().asString().contains("! an entry holds at most 16 MiB");
  }

  @Test
  void aDryRunForeseesTheSchemaThatItRecovers() throws Exception {
    String type = "attributeTypes|attributeTypes: ( 1.3.6.1.4.1.32473.7 NAME 'badge' SUP name )";
    String holder =
        "objectClasses|objectClasses: ( 1.3.6.1.4.1.32473.8 NAME 'badged' AUXILIARY MAY badge )";
    String badge = "add: objectClass|objectClass: badged|-|add: badge|badge: 7";
    save(
        east,
        modify("cn=schema", "add: " + type + "|-|add: " + holder),
        modify(BOB, badge),
        modify(CAT, badge));
    backUp();
    save(
        east,
        modify(BOB, badge.replace("add:", "delete:")),
        modify("cn=schema", "delete: " + holder + "|-|delete: " + type));
    assertThat(recover("cn=schema", BOB, CAT))
        .containsExactly(
            "cn=schema: set attributeTypes, objectClasses", BOB + ": set badge, objectClass");
  }

  @Test
  void aDryRunForeseesThatADefinitionInUseStays() throws Exception {
    backUp();
    save(
        east,
        modify(
            "cn=schema",
            "add: attributeTypes|attributeTypes: ( 1.3.6.1.4.1.32473.7 NAME 'sponsor' SUP distinguishedName )"),
        modify(
            BOB, "add: objectClass|objectClass: extensibleObject|-|add: sponsor|sponsor: " + ANN));
    assertThat(recover("cn=schema"))
        .singleElement()
        .asString()
        .contains("! values of sponsor name other entries");
  }

  /** The last two have an orphan whose parent comes back, and one that lost its name to another. */
  static IntStream seeds() {
    return IntStream.concat(
        IntStream.range(0, Integer.getInteger("seeds", 12)), IntStream.of(167, 181));
  }

  /** Few names and numbers, so that they change hands often. */
  @ParameterizedTest
  @MethodSource("seeds")
  void afterRandomChangesBothRunsAgreeAndASecondChangesNothing(int seed) throws Exception {
    Random random = new Random(seed);
    boolean withCuts = seed % 2 == 1;
    changeAtRandom(random, withCuts);
    backUp();
    changeAtRandom(random, withCuts);
    long sharing = entriesThatShareANumber();

    long problems = recover(BASE).stream().filter(line -> line.contains("!")).count();
    assertThat(entriesThatShareANumber()).isLessThanOrEqualTo(sharing);
    assertThat(withCuts || ConflictReport.displaced(east.directory) == 0).isTrue();
    assertThat(entriesOf(backup))
        .filteredOn(entry -> east.directory.get(entry.uuid()) == null)
        .hasSizeLessThanOrEqualTo((int) problems);
    assertThat(recover(BASE)).allMatch(line -> line.contains(": !"));
    exchange();
    assertThat(shownBy(west)).isEqualTo(shownBy(east));
  }

  private static List<String> shownBy(WritableStore store) {
    return entriesOf(store).stream()
        .map(entry ->
            entry.dn()
                + " "
                + Stream.of("uid", "uidNumber", "manager", "memberOf")
                    .map(name -> store.values(entry, name))
                    .toList())
        .sorted()
        .toList();
  }

  private long entriesThatShareANumber() {
    return ConflictReport.numberClashes(east.directory)
        .mapToLong(clash -> clash.entries().size())
        .sum();
  }

  private void changeAtRandom(Random random, boolean withCuts) {
    for (int spell = 0; spell < 4; spell++) {
      changeAtRandom(east, random, 10);
      changeAtRandom(west, random, withCuts ? 5 : 0);
      exchange();
    }
  }

  private static List<Entry> entriesOf(WritableStore store) {
    List<Entry> all = new ArrayList<>();
    Cursor cursor =
        store.directory.search(store.entry(BASE), Scope.SUBTREE, Filter.Constant.TRUE, Access.ALL);
    while (!cursor.done()) {
      if (cursor.next() instanceof Entry entry && !entry.dn().toString().equals(LOST)) {
        all.add(entry);
      }
    }
    return all;
  }

  private void changeAtRandom(WritableStore store, Random random, int count) {
    for (int i = 0; i < count; i++) {
      List<Entry> all = entriesOf(store);
      Entry entry = all.get(random.nextInt(all.size()));
      String one = entry.dn().toString();
      String other = all.get(random.nextInt(all.size())).dn().toString();
      String name = "n" + random.nextInt(4);
      int number = 7000 + random.nextInt(8);
      passOnBoth(1000);
      String write =
          switch (one.equals(BASE) || one.equals(WritableStore.ADMIN) ? 0 : random.nextInt(10)) {
            case 0, 1, 2 -> account(name, number).replace(user(name), "uid=" + name + "," + one);
            case 3, 4 -> delete(one);
            case 5 -> rename(one, "uid=" + name, other);
            case 6, 7 -> number(one, "uid", number);
            case 8 -> modify(one, "replace: manager|manager: " + other);
            default -> modify(NURSES, "add: member|member: " + one);
          };
      boolean saved =
          store.start(write, write.endsWith("delete") ? TREE : WriteOptions.NONE).join().saved();
      if (saved && store.equals(east) && write.endsWith("delete") && random.nextInt(3) == 0) {
        forget(entry.uuid());
      }
    }
  }

  /** As if the bin no longer reached the entry. */
  private void forget(UUID uuid) {
    east.core.pass(1000);
    east.core.originate(
        new Op.Delete(new RecycleBin(east.directory).withUuid(uuid.toString()).id()));
  }

  private Op gid(String dn, int number) {
    Edit edit = new Edit.Replace("gidNumber", List.of(Integer.toString(number).getBytes(UTF_8)));
    return new Op.Modify(east.entry(dn).id(), List.of(edit));
  }

  private static String number(String dn, String kind, int number) {
    return modify(dn, "replace: %1$sNumber|%1$sNumber: %2$d".formatted(kind, number));
  }

  private static String account(String uid, int number) {
    return person(user(uid))
        + "|objectClass: posixAccount|gidNumber: 5|homeDirectory: /|uidNumber: "
        + number;
  }

  private static String user(String uid) {
    return "uid=" + uid + ",o=h";
  }

  private static String group(int n, int number) {
    return "dn: " + groupDn(n) + "|objectClass: posixGroup|gidNumber: " + number;
  }

  private static String groupDn(int n) {
    return "cn=g" + n + ",o=h";
  }
}
