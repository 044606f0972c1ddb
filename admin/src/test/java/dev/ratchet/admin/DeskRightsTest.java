package dev.ratchet.admin;

import static dev.ratchet.write.fixture.WritableStore.ANN;
import static dev.ratchet.write.fixture.WritableStore.BOB;
import static dev.ratchet.write.fixture.WritableStore.CAT;
import static dev.ratchet.write.fixture.WritableStore.NURSES;
import static dev.ratchet.write.fixture.WritableStore.delete;
import static dev.ratchet.write.fixture.WritableStore.person;
import static dev.ratchet.write.fixture.WritableStore.rename;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ratchet.admin.api.Desk;
import dev.ratchet.admin.desk.DeskActions;
import dev.ratchet.admin.desk.DeskView;
import dev.ratchet.admin.desk.GroupView;
import dev.ratchet.reconcile.write.OperatorWrites;
import dev.ratchet.security.Security;
import dev.ratchet.security.hashing.SiteHelp;
import dev.ratchet.security.policy.Caller;
import dev.ratchet.write.fixture.TwoStores;
import dev.ratchet.write.request.Requester;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What the page shows and offers to Bob, by his rights. */
class DeskRightsTest extends TwoStores {
  private static final String WARD = "cn=ward,o=h";
  private static final String RULE =
      "dn: cn=rule,cn=config|objectClass: ratchetAccessRule|ratchetRole: ";
  private static final String HIDING = "dn: cn=hide,cn=config|objectClass: ratchetReadRule|";

  @AutoClose private Security security;
  private Caller bob;

  @BeforeEach
  void open() {
    security = new Security(east.directory, east.writer, east.core, SiteHelp.NONE, null);
    bob = security.bind(BOB, "pw".getBytes(UTF_8), "").join().caller();
  }

  @ParameterizedTest
  @CsvSource({
    "help-desk,unlock reset,undelete",
    "personnel,disable enable,''",
    "subtree-administrator,unlock reset disable enable,''",
    "administrator,unlock reset disable enable,undelete"
  })
  void eachRoleIsOfferedItsOwnActions(String role, String live, String deleted) {
    east.save(RULE + role + "|member: " + BOB);
    String ann = id(ANN);
    assertThat(String.join(" ", view().person(ann).actions())).isEqualTo(live);

    east.save(delete(ANN));
    assertThat(String.join(" ", view().person(ann).actions())).isEqualTo(deleted);
  }

  @Test
  void theHelpDeskCannotDisableWithoutItsButton() {
    east.save(RULE + "help-desk|member: " + BOB);

    assertThatThrownBy(() -> take(ANN, "disable", "")).hasMessageContaining("no right");
  }

  @Test
  void theHelpDeskIsOfferedNothingForTheHolderOfARole() {
    east.save(RULE + "help-desk|member: " + BOB + "|member: " + ANN);

    assertThat(view().person(id(ANN)).actions()).isEmpty();
  }

  @Test
  void aResetNamesTheStateThatOnlyItsOwnPasswordHas() {
    east.save(RULE + "administrator|member: " + BOB);
    Desk.Done first = take(ANN, "reset", "");
    take(ANN, "disable", "");
    assertThat(view().person(id(ANN)).passwordState()).isEqualTo(first.passwordState());

    Desk.Done second = take(ANN, "reset", "");
    assertThat(view().person(id(ANN)).passwordState())
        .isEqualTo(second.passwordState())
        .isNotEqualTo(first.passwordState());
  }

  @Test
  void deletedNamesakesDiffer() {
    east.save(RULE + "help-desk|member: " + BOB);
    save(east, delete(ANN), person(ANN), delete(ANN));

    assertThat(view().findDeleted(ANN).entries())
        .extracting(Desk.Found::about)
        .hasSize(2)
        .doesNotHaveDuplicates();
  }

  @Test
  void anOwnerHasHisGroupsOnlyUnderARule() {
    east.save(
        "dn: cn=leads,o=h|objectClass: groupOfNames|member: " + BOB,
        "dn: " + WARD + "|objectClass: groupOfNames|member: " + ANN + "|owner: cn=leads,o=h");
    assertThat(groups().editsAny()).isFalse();

    east.save(RULE + "group-owner");
    assertThat(editable()).containsExactly(WARD);
    assertThatThrownBy(() -> take(CAT, "join", id(NURSES)))
        .hasMessage("Not done: no right to make this change.");

    east.save(
        "dn: cn=hr,cn=config|objectClass: ratchetAccessRule|ratchetRole: personnel|member: "
            + WARD);
    assertThat(editable()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"member,true", "telephoneNumber,false"})
  void anEditorHasGroupsOnlyIfHeEditsMembers(String attribute, boolean has) {
    east.save(RULE + "editor|ratchetAttribute: " + attribute + "|member: " + BOB);

    assertThat(editable().contains(NURSES)).isEqualTo(has);
    assertThat(groups().editsAny()).isEqualTo(has);
  }

  @Test
  void anOwnerGetsNoAccountsPageAndNoActionOnOne() {
    own("groupOfNames|member: " + ANN);

    assertThat(view().findAccounts(ANN).entries()).hasSize(1);
    assertThatThrownBy(() -> view().person(id(ANN))).hasMessageContaining("no such account");
    for (String kind : List.of("reset", "unlock", "disable", "enable")) {
      assertThatThrownBy(() -> take(ANN, kind, "")).hasMessageContaining("no such account");
    }
  }

  @Test
  void aHiddenPersonIsNeitherListedNorFoundNorRemoved() {
    own("groupOfNames|member: " + ANN + "|member: " + CAT);
    east.save(HIDING + "ratchetScope: ou=lab,o=h");

    assertThat(members()).extracting(Desk.Member::value).containsExactly(ANN);
    assertThat(view().findCandidates("cat").entries()).isEmpty();
    assertThatThrownBy(() -> take(CAT, "leave", id(WARD))).hasMessageContaining("no such account");
    assertThatThrownBy(() -> actions().remove(new Desk.Removal(id(WARD), "member", CAT)))
        .hasMessageStartingWith("Not done");
    assertThat(east.values(WARD, "member")).contains(CAT);
  }

  @Test
  void hiddenMembersAreNotListed() {
    own("groupOfNames|member: " + ANN);
    east.save(HIDING + "ratchetAttribute: member");

    assertThat(members()).isEmpty();
    assertThat(editable()).isEmpty();
  }

  @Test
  void aHiddenUidIsNeitherMatchedNorWritten() {
    own("posixGroup|objectClass: extensibleObject|gidNumber: 7000|memberUid: ann");
    east.save(HIDING + "ratchetAttribute: uid");

    assertThat(members()).containsExactly(new Desk.Member("", "ann", "memberUid", "ann"));
    assertThatThrownBy(() -> take(CAT, "join", id(WARD))).hasMessageContaining("hidden");
  }

  @Test
  void aMemberUidFromBeforeARenameIsListedAndRemoved() {
    own("posixGroup|objectClass: extensibleObject|gidNumber: 7000|memberUid: ann|memberUid: cat");
    east.save(rename(ANN, "uid=anna", null));
    assertThat(members()).extracting(Desk.Member::id).containsExactlyInAnyOrder("", id(CAT));

    actions().remove(new Desk.Removal(id(WARD), "memberUid", "ann"));

    assertThat(east.values(WARD, "memberUid")).containsExactly("cat");
  }

  @Test
  void anExtensibleGroupIsJoinedInTheWayOfItsOwnClass() {
    own("posixGroup|objectClass: extensibleObject|gidNumber: 7000");

    take(CAT, "join", id(WARD));

    assertThat(east.values(WARD, "memberUid")).containsExactly("cat");
  }

  @Test
  void aLargeGroupIsEditedWithoutBeingListed() {
    own(
        "posixGroup|objectClass: extensibleObject|gidNumber: 7000|memberUid: cat"
            + IntStream.range(0, 5000)
                .mapToObj(i -> "|memberUid: u" + i)
                .collect(Collectors.joining()));
    Desk.Group group = groups().group(id(WARD), "");
    assertThat(group.tooLarge()).isTrue();
    assertThat(group.members()).isEmpty();

    take(CAT, "leave", id(WARD));

    assertThat(east.values(WARD, "memberUid")).hasSize(5000).doesNotContain("cat");
  }

  private void own(String group) {
    east.save(RULE + "group-owner", "dn: " + WARD + "|owner: " + BOB + "|objectClass: " + group);
  }

  private List<Desk.Member> members() {
    return groups().group(id(WARD), "").members();
  }

  private List<String> editable() {
    return groups().findEditable("").entries().stream().map(Desk.Found::dn).toList();
  }

  private Desk.Done take(String dn, String kind, String group) {
    return actions().take(new Desk.Action(id(dn), kind, group));
  }

  private String id(String dn) {
    return Long.toString(east.entry(dn).id());
  }

  private DeskActions actions() {
    return new DeskActions(view(), new OperatorWrites(security, bob, Requester.STEADFAST));
  }

  private GroupView groups() {
    return new GroupView(view());
  }

  private DeskView view() {
    return new DeskView(east.directory, security, security.readAccess(bob));
  }
}
