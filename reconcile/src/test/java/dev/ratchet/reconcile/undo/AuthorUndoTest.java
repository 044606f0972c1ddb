package dev.ratchet.reconcile.undo;

import static dev.ratchet.directory.write.fixture.WritableStore.ADMIN;
import static dev.ratchet.directory.write.fixture.WritableStore.ANN;
import static dev.ratchet.directory.write.fixture.WritableStore.BOB;
import static dev.ratchet.directory.write.fixture.WritableStore.CAT;
import static dev.ratchet.directory.write.fixture.WritableStore.NURSES;
import static dev.ratchet.directory.write.fixture.WritableStore.delete;
import static dev.ratchet.directory.write.fixture.WritableStore.modify;
import static dev.ratchet.directory.write.fixture.WritableStore.person;
import static dev.ratchet.directory.write.fixture.WritableStore.rename;
import static dev.ratchet.directory.write.fixture.WritableStore.unit;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.directory.change.Edit;
import dev.ratchet.directory.change.MemberKind;
import dev.ratchet.directory.change.Op;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.request.Requester;
import dev.ratchet.directory.request.WriteOptions;
import dev.ratchet.directory.search.Access;
import dev.ratchet.directory.search.Cursor;
import dev.ratchet.directory.search.Scope;
import dev.ratchet.directory.write.fixture.WritableStore;
import dev.ratchet.history.AuthorFilter;
import dev.ratchet.history.EventText;
import dev.ratchet.history.Query;
import dev.ratchet.history.ShownChange;
import dev.ratchet.history.ValueChange;
import dev.ratchet.model.Format;
import dev.ratchet.reconcile.write.OperatorWrites;
import dev.ratchet.schema.Filter;
import dev.ratchet.schema.Times;
import dev.ratchet.schema.Types;
import dev.ratchet.security.Security;
import dev.ratchet.security.hashing.SiteHelp;
import dev.ratchet.security.policy.Caller;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Whole undos of a job's changes. */
class AuthorUndoTest extends UndoFixture {
  private String nurseForAnHour(String dn) {
    return modify(
        NURSES,
        "add: member|member: %1$s|-|add: ratchetMemberEnd|ratchetMemberEnd: %2$s %1$s"
            .formatted(dn, Times.text(east.core.timeMillis() + 3_600_000)));
  }

  @Test
  void anEndThatHasYetToArriveOutlivesTheUndoOfTheGroupsFirst() {
    as(job, nurseForAnHour(JOB));
    exchange();
    save(west, nurseForAnHour(BOB));
    assertThat(undo()).hasSize(1);
    exchange();
    passOnBoth(7_200_000);
    assertThat(east.values(NURSES, "member")).doesNotContain(BOB, JOB);
  }

  @Test
  void anOwnerThatWasOlderThanItsEntryIsNotPutBack() {
    String late = "uid=late,o=h";
    as(admin, modify(NURSES, "add: owner|owner: " + late + "|owner: " + BOB), person(late));
    as(job, modify(NURSES, "delete: owner"));
    assertThat(undo()).anyMatch(line -> line.contains("left out 1 of owner"));
    assertThat(east.values(NURSES, "owner")).containsExactly(BOB);
  }

  @Test
  void aMemberWhoseEndHasPassedSinceIsNotPutBack() {
    as(admin, nurseForAnHour(BOB));
    as(job, modify(NURSES, "delete: member|member: " + BOB));
    passOnBoth(7_200_000);
    assertThat(undo())
        .singleElement()
        .asString()
        .contains("left out " + BOB + ", whose time is up");
    assertThat(east.values(NURSES, "ratchetMemberEnd")).isEmpty();
    assertThat(east.values(NURSES, "member")).doesNotContain(BOB);
  }

  @Test
  void anAttributeThatLostItsDefinitionBeforeItWasRecordedIsNeitherStoredNorVoided() {
    String definition =
        "attributeTypes|attributeTypes: ( 1.3.6.1.4.1.32473.1 NAME 'doorPin' SUP %s )";
    as(
        admin,
        modify("cn=schema", "add: " + definition.formatted("userPassword")),
        modify(ANN, "add: objectClass|objectClass: extensibleObject"));
    as(job, modify(ANN, "replace: doorPin|doorPin: 4711"));
    as(admin, modify("cn=schema", "delete: " + definition.formatted("userPassword")));
    history.catchUp();
    List<ValueChange> stored = new ArrayList<>();
    var _ =
        history.forEach(
            new Query(east.entry(ANN).id(), new AuthorFilter(job.id(), ""), 0, Long.MAX_VALUE, ""),
            event -> stored.addAll(event.values()));
    assertThat(stored)
        .isNotEmpty()
        .allMatch(change -> change.form() == ValueChange.Form.SECRET && change.after().isEmpty());

    as(admin, modify("cn=schema", "add: " + definition.formatted("description")));
    assertThat(undo())
        .isNotEmpty()
        .allMatch(line -> line.startsWith("PROBLEM " + ANN + ": left doorPin"));
    assertThat(east.values(ANN, "doorPin")).containsExactly("4711");
  }

  @ParameterizedTest
  @ValueSource(strings = {"facsimileTelephoneNumber", "jpegPhoto", "audio", "userSMIMECertificate"})
  void valuesThatCannotBeComparedGoBack(String name) {
    as(admin, modify(ANN, "replace: %1$s|%1$s: 100|%1$s: 101".formatted(name)));
    begin();
    as(
        job,
        modify(ANN, "replace: %1$s|%1$s: 101|%1$s: 199".formatted(name)),
        modify(BOB, "add: %1$s|%1$s: 199".formatted(name)));
    assertThat(undo()).hasSize(2).allMatch(line -> line.startsWith("UNDONE"));
    assertThat(east.values(ANN, name)).containsExactlyInAnyOrder("100", "101");
    assertThat(east.values(BOB, name)).isEmpty();
    assertThat(undo()).isEmpty();
  }

  @Test
  void aFaultOnOneEntryStopsNoOther() {
    as(job, modify(ANN, "replace: sn|sn: Bad"), modify(BOB, "replace: sn|sn: Bad"));
    AtomicBoolean first = new AtomicBoolean(true);
    beforeRead =
        () -> {
          if (first.getAndSet(false)) {
            throw new IllegalStateException("unreadable");
          }
        };
    assertThat(run(false, false))
        .satisfiesExactly(
            line -> assertThat(line).startsWith("PROBLEM uid=").endsWith("unreadable"),
            line -> assertThat(line).startsWith("UNDONE uid="));
  }

  @Test
  void everyRunListsTheVoidedAccounts() {
    as(job, modify(ANN, "replace: userPassword|userPassword: stolen-one"));
    assertThat(undo()).singleElement().asString().startsWith("UNDONE").contains("voided");
    assertThat(undo()).singleElement().asString().startsWith("LEFT").contains("voided");
  }

  @ParameterizedTest
  @ValueSource(ints = {Format.FOURTH, Format.FIFTH})
  void aPasswordThatTheJobAddedGoesThoughItsOwnerHasChangedHers(int format) {
    east.core.format = format;
    undoAnAddBesideTheOwnersChange();
  }

  private void undoAnAddBesideTheOwnersChange() {
    as(job, modify(ANN, "add: userPassword|userPassword: stolen-one"));
    as(
        security.bind(ANN, "pw".getBytes(UTF_8), "127.0.0.1").join().caller(),
        modify(
            ANN,
            "delete: userPassword|userPassword: pw|-|add: userPassword|userPassword: her-new-secret"));
    assertThat(signsIn(ANN, "stolen-one")).isTrue();
    assertThat(undo()).anyMatch(line -> line.contains("voided userPassword"));
    assertThat(undo()).allMatch(line -> line.startsWith("LEFT"));
    assertThat(signsIn(ANN, "stolen-one")).isFalse();
    assertThat(signsIn(ANN, "her-new-secret")).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {Format.FOURTH, Format.FIFTH})
  void anOlderPasswordStaysOnceSomeoneHasDeletedTheJobs(int format) {
    east.core.format = format;
    as(job, modify(ANN, "add: userPassword|userPassword: stolen-one"));
    as(admin, modify(ANN, "delete: userPassword|userPassword: stolen-one"));
    assertThat(undo()).allMatch(line -> line.startsWith("LEFT"));
    assertThat(signsIn(ANN, "pw")).isTrue();
  }

  private void writeWithinOneSecond() {
    passOnBoth(1000 - east.core.timeMillis() % 1000);
    millisBetweenWrites = 10;
  }

  @Test
  void aResetToTwoPasswordsInTheJobsSecondIsKeptAndReportedUnderFormat4() {
    east.core.format = Format.FOURTH;
    writeWithinOneSecond();
    as(job, modify(ANN, "replace: userPassword|userPassword: stolen-one"));
    as(
        admin,
        modify(
            ANN, "replace: userPassword|userPassword: first-secret|userPassword: second-secret"));
    assertThat(undo()).anyMatch(line -> line.matches("PROBLEM.*may be the author's.*"));
    assertThat(signsIn(ANN, "first-secret")).isTrue();
    assertThat(signsIn(ANN, "second-secret")).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {Format.FOURTH, Format.FIFTH})
  void theJobsPasswordGoesThoughTheOtherWasDeletedInItsSecond(int format) {
    east.core.format = format;
    writeWithinOneSecond();
    as(job, modify(ANN, "add: userPassword|userPassword: stolen-one"));
    as(admin, modify(ANN, "delete: userPassword|userPassword: pw"));
    assertThat(undo()).anyMatch(line -> line.contains("voided userPassword"));
    assertThat(signsIn(ANN, "stolen-one")).isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {Format.FOURTH, Format.FIFTH})
  void aPasswordThatWasChangedInTheJobsSecondOutlivesTwoRuns(int format) {
    east.core.format = format;
    writeWithinOneSecond();
    undoAnAddBesideTheOwnersChange();
  }

  @Test
  void aDeletedSecretThatWasTheSecondFactorIsAProblem() {
    String seed = "ds-auth-totp-shared-secret";
    as(
        admin,
        modify(
            "cn=schema",
            "add: attributeTypes|attributeTypes: ( 1.2.3.4 NAME '" + seed + "' SUP description )"),
        modify(ANN, "add: objectClass|objectClass: extensibleObject"),
        modify(ANN, "add: %1$s|%1$s: JBSWY3DP".formatted(seed)));
    as(job, modify(ANN, "replace: " + seed));
    assertThat(undo()).singleElement().asString().startsWith("PROBLEM").contains(seed);
  }

  @Test
  void aLaterResetIsKept() {
    as(job, modify(ANN, "replace: userPassword|userPassword: stolen-one"));
    as(admin, modify(ANN, "replace: userPassword|userPassword: her-new-secret"));
    assertThat(undo()).singleElement().asString().contains("kept the change of userPassword");
    assertThat(signsIn(ANN, "her-new-secret")).isTrue();
  }

  @Test
  void aResetDoesNotKeepAPermanentLockLifted() {
    as(admin, modify(BOB, "add: pwdAccountLockedTime|pwdAccountLockedTime: 000001010000Z"));
    as(job, modify(BOB, "delete: pwdAccountLockedTime"));
    as(admin, modify(BOB, "replace: userPassword|userPassword: his-new-secret"));
    assertThat(undo()).containsExactly("UNDONE " + BOB + ": set pwdAccountLockedTime");
    assertThat(signsIn(BOB, "his-new-secret")).isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {"|ratchetMaxIdle: 3601", "|ratchetMaxIdle: 0", ""})
  void theDormantStayBarredWhenTheirLimitGoesBack(String limit) {
    String policy = "cn=policy,cn=config";
    String dee = "uid=dee,o=h";
    as(
        admin,
        person(dee),
        "dn: " + policy + "|objectClass: ratchetPolicy|ratchetMaxIdle: 3600|member: " + dee);
    passOnBoth(200_000_000);
    assertThat(signsIn(dee, "pw")).isFalse();
    begin();
    as(job, modify(policy, "replace: ratchetMaxIdle" + limit));
    assertThat(undo()).singleElement().asString().startsWith("UNDONE");
    assertThat(undo()).isEmpty();
    assertThat(signsIn(dee, "pw")).isFalse();
  }

  @Test
  void aDisableThatWasLiftedBeforeTheJobStaysLifted() {
    save(
        east,
        modify(
            BOB,
            "add: objectClass|objectClass: extensibleObject|-|replace: userAccountControl|userAccountControl: 514"));
    as(admin, modify(BOB, "replace: nsAccountLock"));
    begin();
    as(job, modify(BOB, "replace: userAccountControl|userAccountControl: 66048"));
    assertThat(undo()).hasSize(1);
    assertThat(east.values(BOB, "userAccountControl")).containsExactly("512");
    assertThat(undo()).isEmpty();
  }

  @Test
  void aRemovedMemberReturnsWithItsEnd() {
    as(admin, nurseForAnHour(BOB));
    List<String> ends = east.values(NURSES, "ratchetMemberEnd");
    as(job, modify(NURSES, "delete: member|member: " + BOB));
    assertThat(undo()).hasSize(1);
    assertThat(east.values(NURSES, "ratchetMemberEnd")).isEqualTo(ends);
    assertThat(undo()).isEmpty();
    passOnBoth(7_200_000);
    assertThat(east.values(NURSES, "member")).doesNotContain(BOB);
  }

  @Test
  void aUrlReturnsWithTheNameOfItsBase() {
    String group = "cn=all,o=h";
    String url = "ldap:///ou=lab,o=h??one";
    as(admin, "dn: " + group + "|objectClass: groupOfURLs|memberURL: " + url);
    as(
        job,
        WritableStore.rename("ou=lab,o=h", "ou=ward", null),
        modify(group, "replace: memberURL|memberURL: ldap:///o=h"));
    assertThat(undo()).hasSize(2);
    assertThat(east.values(group, "memberURL")).containsExactly(url);
    assertThat(undo()).isEmpty();
  }

  @Test
  void aRenewalIsTakenBack() throws InterruptedException {
    as(admin, nurseForAnHour(BOB));
    passOnBoth(7_200_000);
    while (!east.values(NURSES, "ratchetMemberEnd").isEmpty()) {
      Thread.sleep(5);
    }
    as(job, nurseForAnHour(BOB));
    assertThat(undo()).hasSize(1);
    assertThat(east.values(NURSES, "member")).doesNotContain(BOB);
    assertThat(undo()).isEmpty();
  }

  /** A server leaves the announcement of another's end to that one for half a second. */
  @Test
  void soIsOneThatCameBeforeTheEndWasAnnounced() {
    millisBetweenWrites = 0;
    passOnBoth(1000 - east.core.timeMillis() % 1000);
    asAdminInWest(nurseForAnHour(BOB));
    exchange();
    passOnBoth(3_600_100);
    assertThat(east.values(NURSES, "member")).doesNotContain(BOB);
    as(job, nurseForAnHour(BOB));
    assertThat(undo()).hasSize(1);
    assertThat(east.values(NURSES, "member")).doesNotContain(BOB);
    assertThat(undo()).isEmpty();
  }

  @Test
  void aDeletedMemberKeepsItsEnd() {
    as(job, nurseForAnHour(BOB));
    as(admin, delete(BOB));
    assertThat(undo()).singleElement().asString().contains("kept the end");
    assertThat(east.values(NURSES, "ratchetMemberEnd")).hasSize(1);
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
  void whatTheJobDidForOthersIsUndoneToo() throws Exception {
    save(east, modify("cn=jobs,cn=config", "add: member|member: " + BOB));
    as(security.proxied(job, "dn:" + BOB), modify(BOB, "replace: sn|sn: Bad"), delete(ANN));
    as(
        security.bind(BOB, "pw".getBytes(UTF_8), "127.0.0.1").join().caller(),
        modify(BOB, "replace: cn|cn: Own"));
    history.catchUp();
    List<ShownChange> shown = new ArrayList<>();
    var _ =
        history.forEach(
            new Query(east.entry(BOB).id(), new AuthorFilter(job.id(), ""), 0, Long.MAX_VALUE, ""),
            event -> shown.add(new EventText(east.directory).show(event)));
    assertThat(shown)
        .map(change -> List.of(change.author(), change.proxy()))
        .containsExactly(List.of(BOB, JOB));
    assertThat(undo()).hasSize(2);
    assertThat(east.entry(ANN)).isNotNull();
    assertThat(east.values(BOB, "sn")).containsExactly("One");
    assertThat(east.values(BOB, "cn")).containsExactly("Own");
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

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void twoUndosFromDifferentTimesEndAsTheEarlierAlone(boolean laterFirst) {
    List<String> before = shown(east);
    String early = since;
    as(job, modify(ANN, "replace: cn|cn: Bad"), modify(NURSES, "add: member|member: " + BOB));
    begin();
    as(job, modify(ANN, "replace: cn|cn: Worse"));
    if (laterFirst) {
      as(job, modify(NURSES, "delete: member|member: " + BOB));
    }

    for (String time : laterFirst ? List.of(since, early) : List.of(early, since)) {
      since = time;
      assertThat(undo()).noneMatch(line -> line.startsWith("PROBLEM"));
    }

    assertThat(shown(east)).isEqualTo(before);
  }

  @Test
  void aCorrectionByDeleteAndAddHasTheLastWord() {
    as(job, modify(ANN, "replace: sn|sn: Bad"));
    as(admin, modify(ANN, "delete: sn|sn: Bad|-|add: sn|sn: Good"));

    assertThat(undo()).singleElement().asString().contains("kept the change of sn");
    assertThat(east.values(ANN, "sn")).containsExactly("Good");
  }

  @Test
  void activeDirectorysAttributesGoBackWithTheStateThatTheyShow() {
    List<String> views = List.of("userAccountControl", "accountExpires", "pwdLastSet");
    List<List<String>> before = views.stream().map(name -> east.values(ANN, name)).toList();
    as(
        job,
        modify(ANN, "replace: userAccountControl|userAccountControl: 66050"),
        modify(ANN, "replace: accountExpires|accountExpires: 130000000000000000"),
        modify(ANN, "replace: pwdLastSet|pwdLastSet: 0"));

    assertThat(undo()).noneMatch(line -> line.startsWith("PROBLEM"));
    assertThat(east.values(ANN, "userAccountControl")).containsExactly("514");
    assertThat(run(false, true)).allMatch(line -> line.startsWith("UNDONE"));
    assertThat(views.stream().map(name -> east.values(ANN, name))).isEqualTo(before);
  }

  @Test
  void uniqueValuesGoBackThoughTheJobPassedThemRound() {
    String dee = "uid=dee," + ICU;
    as(
        admin,
        "dn: cn=mail,cn=config|objectClass: ratchetUniqueRule|ratchetAttribute: mail",
        mail(ANN, "ann"),
        mail(BOB, "bob"),
        person(dee),
        mail(dee, "dee"));
    begin();
    as(job, mail(ANN, "spare"), mail(BOB, "ANN"), mail(ANN, "bob"), delete(dee), mail(CAT, "dee"));

    assertThat(undo()).allMatch(line -> line.startsWith("UNDONE"));
    assertThat(Stream.of(ANN, BOB, CAT, dee).map(dn -> east.values(dn, "mail")))
        .containsExactly(List.of("ann@h"), List.of("bob@h"), List.of("çat@h"), List.of("dee@h"));
  }

  @Test
  void aUniqueValueThatSomeoneHasTakenHoldsUpNothingElse() {
    as(
        admin,
        "dn: cn=mail,cn=config|objectClass: ratchetUniqueRule|ratchetAttribute: mail",
        mail(ANN, "ann"));
    begin();
    as(job, mail(ANN, "bad"), modify(ANN, "replace: userPassword|userPassword: stolen-one"));
    as(admin, mail(BOB, "ann"));

    assertThat(undo())
        .containsExactly(
            "PROBLEM " + ANN + ": left mail, since another entry has its old value",
            "UNDONE " + ANN + ": voided userPassword");
  }

  private static String mail(String dn, String name) {
    return modify(dn, "replace: mail|mail: " + name + "@h");
  }

  @Test
  void aLockThatTheJobLiftedComesBack() {
    save(east, modify(CAT, "add: pwdAccountLockedTime|pwdAccountLockedTime: 000001010000Z"));
    begin();
    as(job, modify(CAT, "delete: pwdAccountLockedTime"));

    assertThat(undo()).containsExactly("UNDONE " + CAT + ": set pwdAccountLockedTime");
    assertThat(east.values(CAT, "pwdAccountLockedTime")).containsExactly("000001010000Z");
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
    assertThat(undo()).containsExactly("PROBLEM " + ANN + ": " + UndoWrites.UNKNOWN_CHANGE);
  }

  @Test
  void anAddedEntryThatSomeoneUsesStaysWithoutItsPassword() {
    String dee = "uid=dee," + ICU;
    as(job, person(dee));
    as(admin, modify(NURSES, "add: member|member: " + dee));
    assertThat(undo()).hasSize(2).contains("UNDONE " + dee + ": voided userPassword");
    assertThat(east.values(dee, "sn")).isNotEmpty();
  }

  @Test
  void noPasswordComesBackAndBarsGoOnlyWhenTold() {
    save(
        east,
        modify(CAT, "add: nsAccountLock|nsAccountLock: TRUE"),
        modify(BOB, "add: objectClass|objectClass: simpleSecurityObject"));
    begin();
    String reset = "replace: userPassword|userPassword: stolen-one";
    as(
        job,
        modify(ANN, reset),
        modify(BOB, reset),
        modify(ANN, "add: nsAccountLock|nsAccountLock: TRUE"),
        modify(CAT, "delete: nsAccountLock"));
    assertThat(undo())
        .contains(
            "UNDONE " + ANN + ": voided userPassword", "UNDONE " + BOB + ": voided userPassword")
        .anyMatch(line -> line.contains("--lift-bars"));
    assertThat(east.values(ANN, "userPassword")).isEmpty();
    assertThat(List.of("pw", "stolen-one", "{VOID}"))
        .noneMatch(password ->
            security
                .bind(BOB, password.getBytes(UTF_8), "127.0.0.1")
                .join()
                .code()
                .equals(ResultCode.SUCCESS));
    assertThat(List.of(ANN, CAT))
        .allMatch(dn -> east.values(dn, "nsAccountLock").equals(List.of("TRUE")));
    assertThat(run(false, true)).contains("UNDONE " + ANN + ": set nsAccountLock");
  }

  @Test
  void aUnitThatWasReplacedByANamesakeComesBack() {
    List<String> before = shown(east);
    as(
        job,
        unit("ou=new,o=h"),
        rename(ANN, "uid=ann", "ou=new,o=h"),
        delete(BOB),
        delete(ICU),
        rename("ou=new,o=h", "ou=icu", null));
    assertThat(undo()).hasSize(4);
    assertThat(shown(east)).isEqualTo(before);
  }

  @Test
  void aNameThatSomeoneHasTakenIsReported() {
    as(job, delete(BOB));
    as(admin, person(BOB));
    assertThat(undo())
        .containsExactly("PROBLEM " + BOB + ": not undeleted: another entry has this name");
  }

  /** In the last, a delete and an undelete wait for each other by a number. */
  static IntStream seeds() {
    return IntStream.concat(IntStream.range(0, Integer.getInteger("seeds", 12)), IntStream.of(62));
  }

  /**
   * Few names and numbers, so that they change hands often. Every other run is cut short once, and
   * every third undoes the later changes first.
   */
  @ParameterizedTest
  @MethodSource("seeds")
  void afterRandomChangesAllIsAsItWas(int seed) {
    Random random = new Random(seed);
    changeAtRandom(admin, random, 30);
    begin();
    List<String> before = shown(east);
    changeAtRandom(job, random, 50);
    if (seed % 3 == 0) {
      String early = since;
      begin();
      changeAtRandom(job, random, 25);
      assertThat(undo()).noneMatch(line -> line.startsWith("PROBLEM"));
      since = early;
    }
    heardEverySite = seed % 4 != 3;
    if (seed % 2 == 1) {
      int[] lines = {random.nextInt(12)};
      var _ =
          catchThrowable(() -> start(false, false).run(_ -> assertThat(lines[0]--).isPositive()));
    }
    if (!heardEverySite) {
      assertThat(undo())
          .noneMatch(line -> line.endsWith(": deleted"))
          .filteredOn(line -> line.startsWith("PROBLEM"))
          .allMatch(line ->
              line.contains(": not deleted: a site that is out of reach")
                  // An entry that is not deleted keeps its name and number from the one that had
                  // them.
                  || line.matches(
                      ".*: (uidNumber \\d+ is taken|another entry has this name|its parent is deleted)"));
      heardEverySite = true;
    }
    // A manager that was deleted before the job began cannot be written again.
    Predicate<String> ofDeletedManager = line -> line.contains("left out 1 of manager");
    assertThat(undo()).allMatch(ofDeletedManager.or(line -> line.startsWith("UNDONE")));
    assertThat(shown(east)).isEqualTo(before);
    assertThat(undo()).allMatch(ofDeletedManager);
    exchange();
    assertThat(shown(west)).isEqualTo(before);
  }

  private void changeAtRandom(Caller caller, Random random, int count) {
    for (int i = 0; i < count; i++) {
      List<String> all =
          entries(east)
              .map(Entry::toString)
              .filter(dn -> !dn.equals(JOB) && !dn.equals(ADMIN))
              .toList();
      String one = all.get(random.nextInt(all.size()));
      String other = all.get(random.nextInt(all.size()));
      String name = "uid=n" + random.nextInt(3);
      int number = 7000 + random.nextInt(12);
      var _ =
          write(
              caller,
              switch (one.equals("o=h") ? 0 : random.nextInt(14)) {
                case 0, 1, 2 ->
                    person(name + "," + one)
                        + "|objectClass: posixAccount|gidNumber: 5|homeDirectory: /|uidNumber: "
                        + number;
                case 3 -> delete(one);
                case 4, 5 -> rename(one, name, other);
                case 6 ->
                    rename(one, name, null)
                        .replace("deleteoldrdn: 1", "deleteoldrdn: " + random.nextInt(2));
                case 7, 8 -> modify(one, "replace: uidNumber|uidNumber: " + number);
                case 9 -> modify(one, "replace: manager|manager: " + other);
                case 10 ->
                    modify(
                        one,
                        List.of("add", "delete", "replace").get(random.nextInt(3))
                            + ": description|description: d"
                            + random.nextInt(3));
                case 11 -> modify(NURSES, "delete: member|member: " + one);
                default -> modify(NURSES, "add: member|member: " + one);
              });
    }
  }

  private static Stream<Entry> entries(WritableStore server) {
    Cursor cursor =
        server.directory.search(
            server.entry("o=h"), Scope.SUBTREE, Filter.Constant.TRUE, Access.ALL);
    List<Entry> all = new ArrayList<>();
    while (!cursor.done()) {
      all.add(cursor.next());
    }
    return all.stream().filter(Objects::nonNull);
  }

  private static List<String> shown(WritableStore server) {
    return entries(server)
        .map(entry ->
            entry
                + " "
                + entry.uuid()
                + Stream.of("uid", "ou", "cn", "uidNumber", "manager", "description", "member")
                    .map(name -> server.values(entry, name).stream().sorted().toList())
                    .toList())
        .sorted()
        .toList();
  }
}
