package dev.ratchet.admin;

import static dev.ratchet.write.fixture.WritableStore.ANN;
import static dev.ratchet.write.fixture.WritableStore.BOB;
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
import dev.ratchet.admin.api.Desk;
import dev.ratchet.admin.desk.DeskActions;
import dev.ratchet.admin.desk.DeskView;
import dev.ratchet.platform.Json;
import dev.ratchet.reconcile.write.OperatorWrites;
import dev.ratchet.schema.Types;
import dev.ratchet.security.Security;
import dev.ratchet.security.access.ReadTrail;
import dev.ratchet.security.hashing.SiteHelp;
import dev.ratchet.security.policy.Caller;
import dev.ratchet.write.fixture.TwoStores;
import dev.ratchet.write.request.ParsedWrite;
import dev.ratchet.write.request.Requester;
import dev.ratchet.write.request.WriteOptions;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DeskActionsTest extends TwoStores {
  private static final String WARD = "ou=ward,ou=icu,o=h";
  private static final String EVE = "uid=eve,ou=night," + WARD;

  @AutoClose private Security security;
  private String ann;

  @BeforeEach
  void open() {
    security = new Security(east.directory, east.writer, east.core, SiteHelp.NONE, null);
    ann = Long.toString(east.entry(ANN).id());
  }

  @Test
  void ofTwoResetsFromOnePageOnlyTheFirstShowsAPassword() {
    Desk.Action reset = action("reset");
    String password = take(reset).password();

    assertThatThrownBy(() -> take(reset)).hasMessageContaining("has changed");
    assertThat(security.bind(ANN, password.getBytes(UTF_8), "").join().code())
        .isEqualTo(ResultCode.SUCCESS);
  }

  @Test
  void anAccountThatIsFoundInTwoWaysIsAuditedOnce() {
    List<Long> counts = new ArrayList<>();
    ReadTrail trail = new ReadTrail((_, _, _, _, entries) -> counts.add(entries), List::of);
    trail.tests(Types.USER_PASSWORD, null, false);

    new DeskView(
            east.directory, security, security.readAccess(security.operator()).leavingAllIn(trail))
        .findAccounts("ann");

    assertThat(trail.report("search", "o=h", ResultCode.SUCCESS, "")).isTrue();
    assertThat(counts).containsExactly(1L);
  }

  @Test
  void aResetOutlastsAnEditOfAnotherAttribute() throws Exception {
    Desk.Action reset = action("reset");
    long checks = east.core.checks();
    east.core.hold();
    try (var threads = Executors.newCachedThreadPool()) {
      threads.execute(() -> east.save(modify(ANN, "replace: title|title: new")));
      east.core.awaitCheck(checks + 1);
      var done = threads.submit(() -> take(reset));
      east.core.awaitCheck(checks + 2);
      east.core.release();

      assertThat(done.get().password()).isNotEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"enable", "unlock"})
  void aBarThatIsSetWhileTheLiftWaitsStays(String kind) throws Exception {
    boolean enables = kind.equals("enable");
    if (enables) {
      take(action("disable"));
    }
    ParsedWrite bar =
        east.parse(
            modify(
                ANN,
                enables
                    ? "replace: nsAccountLock|nsAccountLock: TRUE"
                    : "replace: pwdAccountLockedTime|pwdAccountLockedTime: 000001010000Z"));
    Desk.Action lift = action(kind);
    long checks = east.core.checks();
    east.core.hold();
    try (var threads = Executors.newCachedThreadPool()) {
      threads.execute(() -> security.write(security.operator(), bar, WriteOptions.NONE).join());
      east.core.awaitCheck(checks + 1);
      var done = threads.submit(() -> take(lift));
      east.core.awaitCheck(checks + 2);
      east.core.release();

      assertThatThrownBy(done::get).hasMessageContaining("has changed");
    }
    assertThat(security.bind(ANN, "pw".getBytes(UTF_8), "").join().code())
        .isEqualTo(ResultCode.INVALID_CREDENTIALS);
  }

  @Test
  void aRequestMayLeaveOutTheState() {
    byte[] body = "{\"id\":\"1\",\"kind\":\"unlock\",\"group\":\"\"}".getBytes(UTF_8);

    assertThat(Json.read(Desk.Action.class, body).state()).isEmpty();
  }

  @Test
  void enablingAnAccountThatIsNotDisabledWritesNothing() {
    long before = east.directory.appliedUsn();

    assertThat(take(action("enable")).message()).isEqualTo("It was not disabled.");
    assertThat(east.directory.appliedUsn()).isEqualTo(before);
  }

  @Test
  void anEnableLiftsNoDisableThatThePageDidNotShow() {
    Desk.Action enable = action("enable");
    take(action("disable"));

    assertThatThrownBy(() -> take(enable)).hasMessageContaining("has changed");
    assertThat(take(action("enable")).message()).isEqualTo("Enabled.");
  }

  @Test
  void norAPermanentLockOfAnAccountThatItShowedAsDisabled() throws Exception {
    take(action("disable"));
    Desk.Action enable = action("enable");
    lockForGood();

    assertThatThrownBy(() -> take(enable)).hasMessageContaining("has changed");
    assertThat(take(action("enable")).message()).isEqualTo("Enabled.");
  }

  @Test
  void norDoesAnUnlock() throws Exception {
    Desk.Action unlock = action("unlock");
    lockForGood();

    assertThatThrownBy(() -> take(unlock)).hasMessageContaining("has changed");
    assertThat(take(action("unlock")).message()).isEqualTo("Unlocked.");
  }

  private void lockForGood() throws Exception {
    String lock = modify(ANN, "add: pwdAccountLockedTime|pwdAccountLockedTime: 000001010000Z");
    assertThat(
            security.write(security.operator(), east.parse(lock), WriteOptions.NONE).join().saved())
        .isTrue();
  }

  @Test
  void herAliasDoesNotKeepHerFromBeingUndeleted() {
    east.save(
        "dn: uid=ann,o=h|objectClass: alias|objectClass: extensibleObject|aliasedObjectName: "
            + ANN,
        delete(ANN));

    assertThat(take(action("undelete")).message()).isEqualTo("Undeleted.");
  }

  @Test
  void nobodyIsUndeletedWhoseUidIsTaken() {
    east.save(delete(ANN), modify(BOB, "add: uid|uid: ann"));

    assertThatThrownBy(() -> take(action("undelete"))).hasMessageContaining("uid");
  }

  @Test
  void aPersonWhoseUnitsAreDeletedIsFoundButNotUndeleted() {
    east.save(unit(WARD), unit("ou=night," + WARD), person(EVE));
    String eve = Long.toString(east.entry(EVE).id());
    east.save(delete(EVE), delete("ou=night," + WARD), delete(WARD));
    DeskView view = view(security.operator());

    assertThat(view.findDeleted("eve").entries()).extracting(Desk.Found::dn).containsExactly(EVE);
    assertThat(view.person(eve).obstacles()).singleElement().asString().contains("its unit");
    assertThatThrownBy(() -> take(new Desk.Action(eve, "undelete", "", "")))
        .hasMessageContaining("its unit");
  }

  @ParameterizedTest
  @CsvSource({"icu,lab,1", "lab,lab,0", "icu,ward,0"})
  void butOnlyByThoseWhoMayReadHerAndLookAfterHer(String served, String hidden, int found) {
    east.save(unit(WARD), unit("ou=night," + WARD), person(EVE));
    east.save(
        "dn: cn=desk,cn=config|objectClass: ratchetAccessRule|ratchetRole: help-desk|member: %s|ratchetScope: ou=%s,o=h"
            .formatted(BOB, served),
        "dn: cn=hide,cn=config|objectClass: ratchetReadRule|ratchetScope: "
            + (hidden.equals("ward") ? WARD : "ou=lab,o=h"));
    east.save(delete(EVE), delete("ou=night," + WARD), delete(WARD));
    Caller bob = security.bind(BOB, "pw".getBytes(UTF_8), "").join().caller();

    assertThat(view(bob).findDeleted("eve").entries()).hasSize(found);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "groupOfUniqueNames|uniqueMember: ANN#'01'B|uniqueMember: ANN#'1'B|uniqueMember: BOB#'01'B",
        "posixGroup|gidNumber: 7000|memberUid: annie|memberUid: bob"
      })
  void aGroupThatHoldsHerByAnyValueIsListedAndLeft(String members) {
    String ward = "cn=ward,o=h";
    east.save(modify(ANN, "add: uid|uid: annie"));
    east.save("dn: " + ward + "|objectClass: " + members.replace("ANN", ANN).replace("BOB", BOB));
    east.save(rename("ou=icu,o=h", "ou=care", null));
    String bob = Long.toString(east.entry("uid=bob,ou=care,o=h").id());
    assertThat(groups(ann)).containsExactly(NURSES, ward);

    take(new Desk.Action(ann, "leave", Long.toString(east.entry(ward).id()), ""));

    assertThat(groups(ann)).containsExactly(NURSES);
    assertThat(groups(bob)).containsExactly(ward);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "|objectClass: posixGroup|gidNumber: 7000|memberUid: ann"})
  void aDynamicGroupIsListedAndCannotBeLeft(String more) {
    String ward = "cn=ward,o=h";
    east.save("dn: " + ward + "|objectClass: groupOfURLs|memberURL: ldap:///" + ANN + more);
    Desk.Action leave = new Desk.Action(ann, "leave", Long.toString(east.entry(ward).id()), "");

    assertThatThrownBy(() -> take(leave)).hasMessageContaining("memberURL");
    assertThat(groups(ann)).containsExactly(NURSES, ward);
  }

  private List<String> groups(String id) {
    return view(security.operator()).person(id).groups().stream().map(Desk.Found::dn).toList();
  }

  @Test
  void eitherApostropheFindsAName() {
    east.save(modify(ANN, "replace: sn|sn: O’Neill"));

    assertThat(view(security.operator()).findAccounts("o'neill").entries()).hasSize(1);
  }

  private Desk.Action action(String kind) {
    return new Desk.Action(ann, kind, "", view(security.operator()).person(ann).state());
  }

  private Desk.Done take(Desk.Action action) {
    var writes = new OperatorWrites(security, security.operator(), Requester.STEADFAST);
    return new DeskActions(view(security.operator()), writes).take(action);
  }

  private DeskView view(Caller caller) {
    return new DeskView(east.directory, security, security.readAccess(caller));
  }
}
